package io.fenceline.ingest.feed;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.keys.CheckedKeys;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.BatchHashes;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.protocol.catalog.CatalogCommand.CheckedRows;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogQuery.GetAppendResult;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores and commits feed batches. It needs no state about producers, so any gateway can take any
 * attempt. Thread-safe.
 */
public final class FeedAppender {
  /**
   * {@code readSchema} is the dataset's schema that decided the names and types of the columns.
   * {@code checkedCommit} is null if the batch was compared with no dataset.
   */
  public record DecodedBatch(
      RecordBatch batch,
      Schema readSchema,
      @Nullable CheckedCommit checkedCommit,
      CheckedKeys keys) {
    public DecodedBatch(RecordBatch batch, Schema readSchema) {
      this(batch, readSchema, null, CheckedKeys.createEmpty());
    }
  }

  private final IngestContext context;

  /** The leases that the catalog has confirmed, and under which no batch has failed since. */
  private final Set<ProducerLease> issuedLeases =
      Collections.newSetFromMap(
          Caffeine.newBuilder().maximumSize(10_000).<ProducerLease, Boolean>build().asMap());

  public FeedAppender(IngestContext context) {
    this.context = context;
  }

  /**
   * Returns once the batch is durable. A repeat of a committed batch gets its first result.
   *
   * @param checkpoint a source's position after this batch, committed atomically with it
   */
  public AppendResult appendBatch(
      ProducerLease producer, long sequence, DecodedBatch batch, @Nullable String checkpoint) {
    return appendSegment(producer, sequence, batch, checkpoint, null);
  }

  /**
   * As {@link #appendBatch}, for a request that {@code decoder} reads against the dataset's current
   * schema. Another producer can change that schema, so a repeat is recognized by {@code
   * requestHash}, even if it now decodes to other bytes or not at all. A change before the commit
   * makes it decode again. Batches with earlier sequences may still be in flight: they are checked
   * as those of another writer are.
   */
  public AppendResult appendRequest(
      ProducerLease producer,
      long sequence,
      ContentHash requestHash,
      Supplier<DecodedBatch> decoder) {
    while (true) {
      DecodedBatch decoded;
      try {
        decoded = decoder.get();
      } catch (FencelineException e) {
        return findResult(producer, sequence, e)
            .filter(result -> Objects.equals(requestHash, result.requestHash()))
            .orElseThrow(() -> e);
      }
      try {
        return appendSegment(producer, sequence, decoded, null, requestHash);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT
            || context.getSchema(producer.dataset()).equals(decoded.readSchema())) {
          throw e;
        }
      }
    }
  }

  private AppendResult appendSegment(
      ProducerLease producer,
      long sequence,
      DecodedBatch decoded,
      @Nullable String checkpoint,
      @Nullable ContentHash requestHash) {
    RecordBatch batch = decoded.batch();
    Schema schema = SourceMetadata.getValueSchema(batch.schema());
    EncodedSegment segment =
        RecordNumbering.encodeBatch(
            batch,
            producer.dataset(),
            () -> context.findRepeats(producer.dataset(), producer.producerId()));
    Lease lease =
        CatalogClient.getProducerLease(
            producer.dataset(), producer.producerId(), producer.fenceToken());
    BlobWriter writer = BlobWriter.forSharedPart(context.blobs(), lease, sequence);
    BiFunction<List<StagedBlob>, CheckedRows, AppendResult> append =
        (blobs, checkedRows) ->
            decoded
                .keys()
                .commitRows(keySetVersion ->
                    context
                        .catalog()
                        .call(
                            new AppendBatch(
                                producer.dataset(),
                                producer.producerId(),
                                producer.fenceToken(),
                                sequence,
                                schema,
                                new StagedSegment(
                                    blobs.getFirst(),
                                    segment.statistics(),
                                    segment.keySketch(),
                                    segment.hasRecordIds(),
                                    segment.maxRecordId()),
                                checkpoint,
                                requestHash,
                                decoded.readSchema().hasColumns(schema)
                                    ? null
                                    : decoded.readSchema(),
                                checkedRows,
                                keySetVersion)));
    CheckedCommit checkedCommit = decoded.checkedCommit();
    // A row that its commit numbers revises nothing.
    Function<List<StagedBlob>, AppendResult> commit =
        blobs ->
            checkedCommit == null
                    || segment.statistics().recordIdOffset() == SegmentStatistics.UNSTAMPED
                ? append.apply(blobs, CheckedRows.createUnconditional(BatchHashes.of(batch)))
                : checkedCommit.commitBatch(
                    context,
                    producer.producerId(),
                    sequence,
                    batch,
                    checkedRows -> append.apply(blobs, checkedRows));
    try {
      checkLeaseWasIssued(producer);
      StagedBlob blob = writer.stageBlob(segment.bytes());
      AppendResult result = writer.commitBlobs(List.of(blob), commit);
      context.addToCounter("feed_row_count", batch.rowCount());
      return result;
    } catch (FencelineException e) {
      issuedLeases.remove(producer);
      // The stores can refuse a repeat, for its old token or retired blob, that was committed.
      return findResult(producer, sequence, e)
          .orElseThrow(() -> e)
          .requireSameBatch(
              producer.producerId(), sequence, ContentHash.of(segment.bytes()), requestHash);
    }
  }

  /** Stores write before they check a token, and cannot collect the blobs of an unissued one. */
  private void checkLeaseWasIssued(ProducerLease producer) {
    if (issuedLeases.contains(producer)) {
      return;
    }
    Optional<Long> currentToken =
        context
            .catalog()
            .find(new CatalogQuery.GetProducer(producer.dataset(), producer.producerId()))
            .map(info -> info.lease().fenceToken());
    if (!currentToken.equals(Optional.of(producer.fenceToken()))) {
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN,
          "Producer '%s' of dataset '%s' does not hold fenceToken=%d; %s"
              .formatted(
                  producer.producerId(),
                  producer.dataset(),
                  producer.fenceToken(),
                  currentToken
                      .map("its last session got fenceToken=%d"::formatted)
                      .orElse("open it first")));
    }
    issuedLeases.add(producer);
  }

  /** Returns the first result of {@code sequence}, unless the producer will retry anyway. */
  private Optional<AppendResult> findResult(
      ProducerLease producer, long sequence, FencelineException failure) {
    return failure.getErrorCode().isRetryable()
        ? Optional.empty()
        : context
            .catalog()
            .find(new GetAppendResult(producer.dataset(), producer.producerId(), sequence));
  }
}
