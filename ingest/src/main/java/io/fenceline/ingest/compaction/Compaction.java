package io.fenceline.ingest.compaction;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.sort.EventTimePartitioner;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.DatasetInfo;
import java.util.List;
import java.util.function.Supplier;

/**
 * Rewrites a dataset's small segments as large ones, partitioned by event time.
 *
 * <p>Invariant: the replacement is committed only if its decoded bytes hold the same versions, with
 * the same ordinals and known times, as the originals.
 */
final class Compaction {

  private final IngestContext context;
  private final DatasetInfo dataset;
  private final StagingSession session;
  private final VersionChecksum originalChecksum;
  private final VersionChecksum replacementChecksum;

  Compaction(IngestContext context, DatasetInfo dataset, StagingSession session) {
    this.context = context;
    this.dataset = dataset;
    this.session = session;
    originalChecksum = new VersionChecksum(dataset.schema());
    replacementChecksum = new VersionChecksum(dataset.schema());
  }

  /** Runs on the calling thread alone, so that it takes at most one core from live appends. */
  void replaceSegments(List<SegmentRef> originals) {
    try (var directory = context.workspace().createDirectory();
        var partitioner = new EventTimePartitioner(dataset.schema(), directory.path())) {
      readSegments(originals, partitioner);
      for (Supplier<RecordBatch> partition :
          partitioner.listPartitions(EventTimePartitioner.DEFAULT_PARTITION_ROW_COUNT, true)) {
        StagingSession.encodeSegments(partition.get(), this::stageSegment);
      }
    }
    if (replacementChecksum.getValue() != originalChecksum.getValue()) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "Compaction of '%s' was abandoned: the new segments have checksum %d, the originals %d"
              .formatted(
                  dataset.name(), replacementChecksum.getValue(), originalChecksum.getValue()));
    }
    session.commitSegments(segments ->
        new CatalogCommand.CommitCompaction(
            session.getLease(), dataset.datasetId(), originals, segments));
  }

  private void readSegments(List<SegmentRef> segments, EventTimePartitioner partitioner) {
    int runRowCount = FeedApi.getMaxBatchRowCount(dataset.schema()) / 4;
    var builder = new RecordBatchBuilder(dataset.schema());
    for (SegmentRef segment : segments) {
      RecordBatch batch = context.loadSegment(segment).readBatch();
      originalChecksum.addBatch(batch);
      if (batch.rowCount() >= runRowCount && batch.schema().equals(dataset.schema())) {
        partitioner.addBatch(batch);
      } else {
        builder.addBatch(batch);
      }
      if (builder.getRowCount() >= runRowCount) {
        partitioner.addBatch(builder.build());
        builder = new RecordBatchBuilder(dataset.schema());
      }
    }
    if (builder.getRowCount() > 0) {
      partitioner.addBatch(builder.build());
    }
  }

  private void stageSegment(EncodedSegment segment) {
    replacementChecksum.addBatch(Segment.open(segment.bytes(), segment.statistics()).readBatch());
    session.stageSegment(segment);
  }
}
