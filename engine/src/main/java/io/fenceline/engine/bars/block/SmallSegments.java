package io.fenceline.engine.bars.block;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.plan.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Combines uncompacted feed batches before a scan. A scan visits every segment for each key, and in
 * a batch that costs several cache misses for one or two rows.
 */
final class SmallSegments {
  private static final int MAX_SMALL_ROW_COUNT = 4096;
  private static final int MAX_SMALL_BYTE_COUNT = 128 << 10;
  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int FAN_IN = 128;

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
      for (List<Segment> group :
          sameSchema.stream().gather(Gatherers.windowFixed(FAN_IN)).toList()) {
        RecordBatch rows = collectRows(group, afterTime, throughTime);
        if (rows.rowCount() > 0) {
          EncodedSegment encoded = SegmentWriter.write(rows);
          result.add(Segment.open(encoded.bytes(), encoded.statistics()));
        }
      }
    }
    return result;
  }

  private static boolean isSmall(Segment segment) {
    return segment.getStatistics().rowCount() <= MAX_SMALL_ROW_COUNT
        && segment.getMemory().byteSize() <= MAX_SMALL_BYTE_COUNT;
  }

  private static RecordBatch collectRows(List<Segment> group, long afterTime, long throughTime) {
    var builder = new RecordBatchBuilder(group.getFirst().getSchema());
    for (Segment segment : group) {
      RecordBatch batch = segment.readBatch();
      int runStart = 0;
      for (int row = 0; row <= batch.rowCount(); row++) {
        long time = row < batch.rowCount() ? batch.eventTimes()[row] : afterTime;
        if (time <= afterTime || time > throughTime) {
          if (row > runStart) {
            builder.addRows(batch, runStart, row);
          }
          runStart = row + 1;
        }
      }
    }
    return builder.build();
  }
}
