package io.fenceline.ingest.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionPolicyTest {
  private static final CompactionPolicy POLICY = new CompactionPolicy(1_000_000);

  @ParameterizedTest
  @CsvSource({"1, 1", "10, 20", "1500, 200", "60000, 50"})
  void boundsSmallSegmentsAndRewrites(int batchRowCount, int batchCountPerPass) {
    List<SegmentRef> segments = new ArrayList<>();
    long rowCount = 0;
    long rewrittenRowCount = 0;
    for (int pass = 0; pass < 600; pass++) {
      for (int index = 0; index < batchCountPerPass; index++) {
        segments.add(createSegment(rowCount, batchRowCount));
        rowCount += batchRowCount;
      }
      for (var group = POLICY.selectSegments(segments, rowCount, false);
          !group.isEmpty();
          group = POLICY.selectSegments(segments, rowCount, false)) {
        long firstOrdinal = group.getFirst().statistics().minOrdinal();
        int groupRowCount = group.stream().mapToInt(each -> each.statistics().rowCount()).sum();
        assertThat(group.getLast().statistics().maxOrdinal())
            .isEqualTo(firstOrdinal + groupRowCount - 1);
        segments.removeAll(Set.copyOf(group));
        segments.add(createSegment(firstOrdinal, groupRowCount));
        rewrittenRowCount += groupRowCount;
      }
      assertThat(segments).hasSizeLessThan(40 + (int) (rowCount / 1_000_000));
    }
    assertThat(rewrittenRowCount).isLessThanOrEqualTo(4 * rowCount);
  }

  @ParameterizedTest
  @CsvSource({"2500, 20", "13500, 20", "2700, 100", "135000, 20"})
  void rewritesFastFeedOnce(int batchRowCount, int batchCountPerPass) {
    List<SegmentRef> segments = new ArrayList<>();
    long rowCount = 0;
    long rewrittenRowCount = 0;
    for (int pass = 0; pass < 200; pass++) {
      for (int index = 0; index < batchCountPerPass; index++) {
        segments.add(createSegment(rowCount, batchRowCount));
        rowCount += batchRowCount;
      }
      var group = POLICY.selectSegments(segments, rowCount, false);
      if (!POLICY.shouldDefer(
          group, segments, rowCount, (long) batchRowCount * batchCountPerPass)) {
        int groupRowCount = group.stream().mapToInt(each -> each.statistics().rowCount()).sum();
        assertThat(groupRowCount).isGreaterThan(1_000_000);
        segments.removeAll(Set.copyOf(group));
        rewrittenRowCount += groupRowCount;
      }
    }

    assertThat(rewrittenRowCount).isBetween(rowCount - 2_000_000, rowCount);
  }

  @Test
  void defersNothingOnceFeedSlowsOrFinalRunFollows() {
    var segments = List.of(createSegment(0, 5), createSegment(5, 5));

    assertThat(POLICY.shouldDefer(segments, segments, 10, 100_000)).isTrue();
    assertThat(POLICY.shouldDefer(segments, segments, 10, 100)).isFalse();
    assertThat(POLICY.shouldDefer(segments, segments, 2_000_000, 100_000)).isFalse();
  }

  @Test
  void leavesNoSmallRunBeforeAFinalOne() {
    List<SegmentRef> segments = new ArrayList<>(List.of(createSegment(0, 500_000)));
    IntStream.range(0, 20)
        .forEach(index -> segments.add(createSegment(500_000 + index * 50_000L, 50_000)));

    assertThat(POLICY.selectSegments(segments, Long.MAX_VALUE, false)).isEqualTo(segments);
  }

  /** They would be split again, without end. */
  @Test
  void neverMergesLateRowsWithTheRestOfTheirCompaction() {
    SegmentRef first = createSegment(0, 100_000);
    var late =
        new SegmentRef(first.blob(), first.statistics().withLateLevel(SegmentStatistics.LATE_ROWS));

    assertThat(
            POLICY.selectSegments(
                List.of(late, createSegment(100_000, 950_000)), Long.MAX_VALUE, true))
        .isEmpty();
  }

  @Test
  void leavesTheNewestRowsAlone() {
    var segments = List.of(createSegment(0, 5), createSegment(5, 5), createSegment(10, 5));

    assertThat(POLICY.selectSegments(segments, 10, true)).isEqualTo(segments.subList(0, 2));
  }

  private static SegmentRef createSegment(long firstOrdinal, int rowCount) {
    var blobId = new BlobId(GroupId.CATALOG, "test", 1, firstOrdinal);
    return new SegmentRef(
        new BlobRef(blobId, ContentHash.ZERO, 0, List.of()),
        new SegmentStatistics(rowCount, 1, 0, 0, 0, 0, firstOrdinal, firstOrdinal + rowCount - 1));
  }
}
