package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ManifestRangesTest {
  private static final long SEGMENT_COUNT = 1_000_000;
  private static final int MAX_SEGMENT_COUNT = 10_000;
  private static final DatasetInfo DATASET =
      new DatasetInfo(
          "ticks",
          ContentHash.ZERO,
          0,
          Schema.of(),
          0,
          false,
          ContentHash.ZERO,
          new DatasetStatistics(SEGMENT_COUNT, 0, 0, 0, 0, 1, 1, null),
          null,
          null);

  private long listedCount;

  @Test
  void stopsListingARangeThatWouldExhaustTheHeap() {
    var ranges = new ManifestRanges(this::readManifest, MAX_SEGMENT_COUNT);

    assertThatThrownBy(
            () -> ranges.getRange(ContentHash.ZERO, 0, SEGMENT_COUNT * Times.SECOND, _ -> true))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContainingAll("'ticks'", "10000 segments", "--worker-heap");
    assertThat(listedCount).isLessThan(2 * MAX_SEGMENT_COUNT);
    assertThat(
            ranges
                .getRange(ContentHash.ZERO, 0, 5_000 * Times.SECOND, _ -> true)
                .manifest()
                .segments())
        .hasSizeBetween(5_000, MAX_SEGMENT_COUNT);
  }

  /** Each segment has one row, whose event time in seconds is its ordinal. */
  private Manifest readManifest(ReadManifest request) {
    long end = Math.min(SEGMENT_COUNT, request.fromOrdinal() + 1_000);
    List<SegmentRef> segments =
        LongStream.range(request.fromOrdinal(), end)
            .filter(ordinal -> ordinal * Times.SECOND <= request.filter().throughEventTime())
            .mapToObj(ManifestRangesTest::createSegment)
            .toList();
    listedCount += segments.size();
    return new Manifest(DATASET, 0, segments, List.of(), request.fromOrdinal(), end);
  }

  private static SegmentRef createSegment(long ordinal) {
    long time = ordinal * Times.SECOND;
    return new SegmentRef(
        new BlobRef(
            new BlobId(GroupId.CATALOG, "ticks", 1, ordinal), ContentHash.ZERO, 1, List.of()),
        new SegmentStatistics(1, 1, time, time, time, time, ordinal, ordinal));
  }
}
