package io.fenceline.engine.bars.block;

import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.SliceDecoder;
import io.fenceline.flow.plan.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Combines uncompacted feed batches, and compaction's segments of late rows, before a scan. A scan
 * visits every segment for each key, and in these that costs several cache misses for a few rows.
 */
final class SmallSegments {
  private static final int MAX_SMALL_ROW_COUNT = 32_768;
  private static final int MAX_SMALL_ROWS_PER_KEY = 8;

  /** Combining copies every column, while a scan reads only those that it needs. */
  private static final int MAX_SMALL_BYTES_PER_ROW = 40;

  private static final int ALWAYS_SMALL_BYTE_COUNT = 128 << 10;
  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int FAN_IN = 128;
  private static final int COMBINED_ROW_COUNT = 1 << 19;

  /** Visiting every segment for this few keys costs less than combining the rows of all keys. */
  private static final int MAX_NARROW_KEY_COUNT = 512;

  private SmallSegments() {}

  /** Returns segments with the same rows in the event times (afterTime, throughTime]. */
  static List<Segment> combine(
      List<Segment> segments, Input input, long afterTime, long throughTime) {
    List<Segment> small = segments.stream().filter(SmallSegments::isSmall).toList();
    boolean isNarrow = input.keys() != null && input.keys().size() <= MAX_NARROW_KEY_COUNT;
    if (isNarrow || small.size() < MIN_SEGMENT_COUNT) {
      return segments;
    }
    List<Segment> result = new ArrayList<>(segments);
    result.removeIf(SmallSegments::isSmall);
    for (List<Segment> sameSchema :
        small.stream().collect(Collectors.groupingBy(Segment::getSchema)).values()) {
      sameSchema.stream()
          .gather(Gatherers.windowFixed(FAN_IN))
          .map(group -> SegmentSlice.selectRows(group, afterTime, throughTime))
          .flatMap(slices -> SegmentSlice.groupSlices(slices, COMBINED_ROW_COUNT).stream())
          .forEachOrdered(slices -> result.add(encodeSlices(slices)));
    }
    return result;
  }

  /** Returns false if {@link #combine} is certain to leave these segments as they are. */
  static boolean canCombine(List<SegmentStatistics> segments) {
    return segments.stream().filter(SmallSegments::hasFewRows).count() >= MIN_SEGMENT_COUNT;
  }

  static Segment encodeSlices(List<SegmentSlice> slices) {
    Schema schema = slices.getFirst().segment().getSchema();
    EncodedSegment encoded = SegmentWriter.write(SliceDecoder.decodeSlices(schema, slices));
    return Segment.open(encoded.bytes(), encoded.statistics());
  }

  private static boolean isSmall(Segment segment) {
    SegmentStatistics statistics = segment.getStatistics();
    return hasFewRows(statistics)
        && statistics.index() == null
        && segment.getMemory().byteSize()
            <= Math.max(ALWAYS_SMALL_BYTE_COUNT, MAX_SMALL_BYTES_PER_ROW * statistics.rowCount());
  }

  private static boolean hasFewRows(SegmentStatistics statistics) {
    return statistics.rowCount() <= MAX_SMALL_ROW_COUNT
        && statistics.rowCount() <= MAX_SMALL_ROWS_PER_KEY * statistics.keyCount();
  }
}
