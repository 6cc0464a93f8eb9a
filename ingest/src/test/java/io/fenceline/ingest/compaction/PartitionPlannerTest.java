package io.fenceline.ingest.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.SliceDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionPlannerTest {
  private static final PartitionPlanner PLANNER = new PartitionPlanner(8_000);
  private static final int BATCH_ROW_COUNT = 500;

  @Test
  void separatesLateRowsFromTheRest() {
    List<Segment> merged =
        mergeSegments(createBatches(20, row -> row % 50 == 7 ? -1_000_000 : row));

    assertThat(merged)
        .extracting(each -> each.getStatistics().minEventTime())
        .hasSize(3)
        .startsWith(-1_000_000L, 0L);
    assertThat(merged.getFirst().getStatistics().rowCount()).isEqualTo(200);
  }

  @Test
  void separatesLateRowsThoughTheRestIsBelowTheFinalSize() {
    assertThat(PLANNER.planPartitions(createBatches(6, row -> row % 50 == 7 ? -1_000_000 : row)))
        .extracting(PartitionPlanner.Partition::lateLevel)
        .containsExactly(SegmentStatistics.LATE_ROWS, 0);
  }

  @Test
  void dividesLateRowsIntoDisjointBuckets() {
    List<PartitionPlanner.Partition> buckets =
        PartitionPlanner.planLateBuckets(createBatches(200, row -> row * 7_919 % 100_003));

    assertThat(buckets)
        .hasSize(4)
        .allMatch(bucket -> bucket.lateLevel() == SegmentStatistics.LATE_BUCKET);
    assertThat(buckets.stream().mapToLong(bucket -> SegmentSlice.countRows(bucket.slices())).sum())
        .isEqualTo(100_000);
    assertThat(
            buckets.stream()
                .map(bucket ->
                    encodeBatch(SliceDecoder.decodeSlices(Schema.of(), bucket.slices()))
                        .getStatistics())
                .flatMap(bounds -> Stream.of(bounds.minEventTime(), bounds.maxEventTime()))
                .toList())
        .isSorted();
  }

  @Test
  void keepsLateRowsInASegmentThatWillBeMergedAgain() {
    assertThat(mergeSegments(createBatches(4, row -> row % 50 == 7 ? -1_000_000 : row))).hasSize(1);
  }

  @Test
  void boundsPartitionsOfOneEventTime() {
    assertThat(mergeSegments(createBatches(80, _ -> Long.MAX_VALUE)))
        .extracting(each -> each.getStatistics().rowCount())
        .containsExactly(16_000, 16_000, 8_000);
  }

  /** Such segments share no ordinals, so only their size shows that they need no more merging. */
  @Test
  void producesSegmentsThatThePolicyLeavesAloneFromRowsInTimeOrder() {
    var policy = new CompactionPolicy(PLANNER.getMinFinalRowCount());
    var blob =
        new BlobRef(new BlobId(GroupId.CATALOG, "test", 1, 0), ContentHash.ZERO, 0, List.of());
    for (int batchCount = 2; batchCount < 70; batchCount++) {
      List<SegmentRef> merged =
          mergeSegments(createBatches(batchCount, row -> row)).stream()
              .map(segment -> new SegmentRef(blob, segment.getStatistics()))
              .toList();

      assertThat(merged.stream().mapToInt(each -> each.statistics().rowCount()).sum())
          .isEqualTo(batchCount * BATCH_ROW_COUNT);
      assertThat(policy.selectSegments(merged, Long.MAX_VALUE, true)).isEmpty();
    }
  }

  private static List<Segment> mergeSegments(List<Segment> segments) {
    return PLANNER.planPartitions(segments).stream()
        .map(each -> encodeBatch(SliceDecoder.decodeSlices(Schema.of(), each.slices())))
        .toList();
  }

  private static List<Segment> createBatches(int batchCount, LongUnaryOperator eventTimes) {
    List<Segment> segments = new ArrayList<>();
    for (long firstRow = 0; segments.size() < batchCount; firstRow += BATCH_ROW_COUNT) {
      var builder = new RecordBatchBuilder(Schema.of());
      for (long row = firstRow; row < firstRow + BATCH_ROW_COUNT; row++) {
        builder
            .addRow("key" + row % 13, eventTimes.applyAsLong(row), row, 0, false)
            .setOrdinal(row);
      }
      segments.add(encodeBatch(builder.build()));
    }
    return segments;
  }

  private static Segment encodeBatch(RecordBatch batch) {
    EncodedSegment encoded = SegmentWriter.write(batch);
    return Segment.open(encoded.bytes(), encoded.statistics());
  }
}
