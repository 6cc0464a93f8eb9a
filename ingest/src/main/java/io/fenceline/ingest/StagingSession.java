package io.fenceline.ingest;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Urgency;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages segments under one catalog lease, which it renews until closed. Closing releases the
 * lease, after which the stores collect whatever was not committed. Thread-safe.
 */
public final class StagingSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingSession.class);

  private final IngestContext context;
  private final Lease lease;
  private final LeaseKeeper.Registration registration;
  private final BlobWriter writer;
  private final Map<Long, StagedSegment> segmentsByPart = new ConcurrentSkipListMap<>();

  /** Starts a session of bulk data under a new import lease. */
  public StagingSession(IngestContext context) {
    this(context, context.catalog().acquireImportLease(), SpacePriority.BULK);
  }

  public StagingSession(IngestContext context, Lease lease, SpacePriority priority) {
    this.context = context;
    this.lease = lease;
    writer = BlobWriter.forLease(context.blobs(), lease, priority, Urgency.BACKGROUND);
    // A lost lease needs no action here: the next stage or commit is rejected.
    registration = context.leaseKeeper().keepLease(lease, () -> {});
  }

  public Lease getLease() {
    return lease;
  }

  /** Encodes {@code batch}, as several segments if one would exceed the size of a blob. */
  public static void encodeSegments(RecordBatch batch, Consumer<EncodedSegment> consumer) {
    EncodedSegment segment = SegmentWriter.write(batch);
    int partCount = Math.ceilDiv(segment.bytes().length, BlobRef.MAX_BYTE_COUNT);
    if (partCount == 1 || batch.rowCount() == 1) {
      consumer.accept(segment);
      return;
    }
    int partRowCount = Math.ceilDiv(batch.rowCount(), partCount);
    for (int fromRow = 0; fromRow < batch.rowCount(); fromRow += partRowCount) {
      int toRow = Math.min(batch.rowCount(), fromRow + partRowCount);
      encodeSegments(
          new RecordBatchBuilder(batch.schema()).addRows(batch, fromRow, toRow).build(), consumer);
    }
  }

  public void stageSegment(EncodedSegment segment) {
    StagedBlob blob = writer.stageBlob(segment.bytes());
    segmentsByPart.put(
        blob.blobId().part(),
        new StagedSegment(
            blob,
            segment.statistics(),
            segment.keySketch(),
            segment.hasRecordIds(),
            segment.maxRecordId()));
  }

  public long getStagedByteCount() {
    return segmentsByPart.values().stream().mapToLong(segment -> segment.blob().byteCount()).sum();
  }

  public long getMinStatedTime() {
    return segmentsByPart.values().stream()
        .mapToLong(segment -> segment.statistics().getStatedTimes().min())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Sends the commit of all staged segments. */
  public <R> R commitSegments(Function<List<StagedSegment>, CatalogRequest<R>> createCommit) {
    return writer.commitBlobs(
        segmentsByPart.values().stream().map(StagedSegment::blob).toList(),
        blobs ->
            context
                .catalog()
                .call(createCommit.apply(blobs.stream().map(this::toSegment).toList())));
  }

  /** Stages and commits {@code parts} as the attachment {@code contentHash}. */
  public void commitAttachment(
      ContentHash contentHash, String owner, List<byte[]> parts, @Nullable Long maxOwnerByteCount) {
    writer.commitBlobs(
        parts.stream().map(writer::stageBlob).toList(),
        blobs ->
            context
                .catalog()
                .call(
                    new CatalogCommand.CommitAttachment(
                        lease, contentHash, owner, blobs, maxOwnerByteCount)));
  }

  @Override
  public void close() {
    registration.close();
    try {
      context.catalog().call(new CatalogCommand.ReleaseCatalogLease(lease));
    } catch (FencelineException e) {
      LOGGER.warn(
          "Lease {} was not released and will expire: {}", lease.resource(), e.getMessage());
    }
  }

  private StagedSegment toSegment(StagedBlob blob) {
    StagedSegment staged = requireNonNull(segmentsByPart.get(blob.blobId().part()));
    return new StagedSegment(
        blob, staged.statistics(), staged.keySketch(), staged.hasRecordIds(), staged.maxRecordId());
  }
}
