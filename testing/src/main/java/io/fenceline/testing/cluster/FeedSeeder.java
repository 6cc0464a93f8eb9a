package io.fenceline.testing.cluster;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Imports the segments that the compactions of a long feed leave, with a few rows in each, through
 * the stores and the catalog's commit. A compaction has two punctual segments and one of late rows.
 *
 * @param compactionInterval the known times that one compaction covers, in ns
 * @param maxDelay that of the latest row
 */
public record FeedSeeder(
    long endTime, int compactionCount, long compactionInterval, long maxDelay) {
  public static final Schema SCHEMA = Schema.of(new Schema.Column("bid", ColumnType.FLOAT64));
  public static final int SEGMENTS_PER_COMPACTION = 3;
  public static final int KEY_COUNT = 8;

  /** This fills a segment's delay histogram, so its catalog entry has the usual size. */
  private static final int SEGMENT_ROW_COUNT = 16;

  private static final int COMPACTIONS_PER_IMPORT = 600;
  private static final int CONCURRENT_BLOB_COUNT = 512;

  public void importSegments(NodeContext context, String dataset) {
    var catalog = new CatalogClient(context);
    var blobs = new BlobClient(context);
    var leases = new LeaseKeeper(context.getGroupClient());
    for (int first = 0; first < compactionCount; first += COMPACTIONS_PER_IMPORT) {
      int firstIndex = first;
      int count = Math.min(COMPACTIONS_PER_IMPORT, compactionCount - first);
      Lease lease = catalog.acquireImportLease();
      BlobWriter writer = BlobWriter.forLease(blobs, lease, SpacePriority.BULK, Urgency.BACKGROUND);
      try (var _ = leases.keepLease(lease, () -> {})) {
        List<StagedSegment> segments =
            IntStream.range(0, count * SEGMENTS_PER_COMPACTION)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(
                        CONCURRENT_BLOB_COUNT, index -> stageSegment(writer, firstIndex, index)))
                .toList();
        catalog.call(
            new CatalogCommand.CommitImport(
                lease, dataset, SCHEMA, segments, List.of(), false, null, null));
      }
    }
  }

  /** Returns all rows, with the columns symbol, event_time, known_time, record_id and bid. */
  public String formatCsv() {
    var text = new StringBuilder("symbol,event_time,known_time,record_id,bid\n");
    for (int index = 0; index < compactionCount * SEGMENTS_PER_COMPACTION; index++) {
      RecordBatch rows = createRows(0, index);
      for (int row = 0; row < rows.rowCount(); row++) {
        text.append(
            "%s,%s,%s,%d,%s\n"
                .formatted(
                    rows.getKey(row),
                    Times.toInstant(rows.eventTimes()[row]),
                    Times.toInstant(rows.knownTimes()[row]),
                    rows.recordIds()[row],
                    rows.columns().getFirst().getValue(row)));
      }
    }
    return text.toString();
  }

  private StagedSegment stageSegment(BlobWriter writer, int firstCompaction, int index) {
    EncodedSegment segment = SegmentWriter.write(createRows(firstCompaction, index));
    return new StagedSegment(
        writer.stageBlob(segment.bytes()),
        segment.statistics(),
        index == 0 ? segment.keySketch() : null,
        true,
        0);
  }

  /** The ordinals of a compaction's segments interleave, so no later compaction merges them. */
  private RecordBatch createRows(int firstCompaction, int index) {
    int part = index % SEGMENTS_PER_COMPACTION;
    long compaction = (long) firstCompaction + index / SEGMENTS_PER_COMPACTION;
    long startTime =
        endTime
            - (compactionCount - compaction) * compactionInterval
            + part % 2 * compactionInterval / 2;
    var rows = new RecordBatchBuilder(SCHEMA, SEGMENT_ROW_COUNT);
    for (int row = 0; row < SEGMENT_ROW_COUNT; row++) {
      long knownTime = startTime + (row + 1) * compactionInterval / 2 / SEGMENT_ROW_COUNT;
      double lateness = Math.pow((double) maxDelay / Times.SECOND, row / (SEGMENT_ROW_COUNT - 1.0));
      long delay = part == SEGMENTS_PER_COMPACTION - 1 ? (long) (Times.SECOND * lateness) : 0;
      long number = (compaction * SEGMENT_ROW_COUNT + row) * SEGMENTS_PER_COMPACTION + part;
      rows.addRow("K" + row % KEY_COUNT, knownTime - delay, number + 1, knownTime, false)
          .setOrdinal(number - (long) firstCompaction * SEGMENT_ROW_COUNT * SEGMENTS_PER_COMPACTION)
          .setDouble(0, number % 997 + 0.5);
    }
    return rows.build();
  }
}
