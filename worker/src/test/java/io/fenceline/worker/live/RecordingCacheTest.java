package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordingCacheTest {
  private static final long FRONTIER = Times.HOUR;

  /** Compaction could move a version below the ordinal into a segment that a later read omits. */
  @Test
  void endsTheSettledPrefixWhereNoLaterSegmentHasAnEarlierOrdinal() {
    List<SegmentRef> segments = new ArrayList<>();
    LongStream.range(0, 1500).forEach(ordinal -> segments.add(createSegment(ordinal, ordinal, 0)));
    segments.add(createSegment(1501, 1502, 0));
    segments.add(createSegment(1500, 1503, FRONTIER));

    assertThat(RecordingCache.listSettledPrefix(createManifest(segments)))
        .isEqualTo(segments.subList(0, 1500));
  }

  @Test
  void readsAShortManifestWhole() {
    assertThat(RecordingCache.listSettledPrefix(createManifest(List.of(createSegment(0, 0, 0)))))
        .isEmpty();
  }

  private static SegmentRef createSegment(long minOrdinal, long maxOrdinal, long knownTime) {
    return new SegmentRef(
        new BlobRef(new BlobId(GroupId.CATALOG, "trades", 1, 0), ContentHash.ZERO, 1, List.of()),
        new SegmentStatistics(1, 1, 0, 0, knownTime, knownTime, minOrdinal, maxOrdinal));
  }

  private static Manifest createManifest(List<SegmentRef> segments) {
    var dataset =
        new DatasetInfo(
            "trades",
            ContentHash.ZERO,
            1,
            Schema.of(),
            FRONTIER,
            true,
            ContentHash.ZERO,
            DatasetStatistics.EMPTY,
            null);
    return new Manifest(dataset, 0, segments, List.of());
  }
}
