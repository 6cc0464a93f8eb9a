package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Estimates the long strings of blocks, such as the versions of a model. Those are revisions of one
 * record, so their known times decide which blocks have them.
 */
public final class LongStrings {
  /** A scan holds a string in its dictionary, in the block and twice while it encodes that. */
  private static final int SCAN_COPY_COUNT = 4;

  private static final long MIN_ROW_BYTE_COUNT = 4 << 10;

  private LongStrings() {}

  /**
   * Estimates the bytes of the long strings that become known in the steps of {@code group}. It
   * counts whole rows, so it may only divide work, and never refuse it.
   */
  public static long estimateByteCount(BarBlockGroup group) {
    if (!areRead(group.aggregates(), group.extent().segments())) {
      return 0;
    }
    BarRange range = group.createRange();
    return estimateByteCount(
        group.extent().segments(), range.getAsOfTime(-1), range.getLastAsOfTime());
  }

  /**
   * Estimates the heap of a scan's long strings from the dictionaries of the columns that it reads.
   */
  static long estimateScanByteCount(BarBlockGroup group, SegmentLoader loader) {
    if (!areRead(group.aggregates(), group.extent().segments())) {
      return 0;
    }
    BarRange range = group.createRange();
    double byteCount = 0;
    for (Map.Entry<SegmentRef, SegmentUsage> entry : SegmentUsage.listUsages(group).entrySet()) {
      SegmentRef segment = entry.getKey();
      if (hasLongRows(segment)) {
        byteCount +=
            countDictionaryBytes(loader.load(segment), entry.getValue())
                * computeKnownFraction(
                    segment.statistics(), range.getAsOfTime(-1), range.getLastAsOfTime());
      }
    }
    return (long) (SCAN_COPY_COUNT * byteCount);
  }

  private static long countDictionaryBytes(Segment segment, SegmentUsage usage) {
    return usage.columnNames().stream()
        .map(segment::findColumn)
        .filter(Objects::nonNull)
        .mapToLong(column -> column.getDictionary().memory().byteSize())
        .sum();
  }

  static boolean areRead(List<Node.Aggregate> aggregates, Map<String, List<SegmentRef>> segments) {
    return aggregates.stream().anyMatch(each -> each.getResultType() == ValueType.STRING)
        && segments.getOrDefault(aggregates.getFirst().input().name(), List.of()).stream()
            .anyMatch(LongStrings::hasLongRows);
  }

  /** Each half of a range repeats the strings of the horizon, so those limit what halving gains. */
  static boolean needsShorterRange(
      BarRange range, Map<String, List<SegmentRef>> segments, long targetByteCount) {
    long lastReleaseTime = range.getAsOfTime(range.getBarCount() - 1);
    return estimateByteCount(segments, range.getAsOfTime(-1), lastReleaseTime)
        > Math.max(
            targetByteCount / SCAN_COPY_COUNT,
            estimateByteCount(segments, lastReleaseTime, range.getLastAsOfTime()));
  }

  /** Assumes that a segment's bytes are spread evenly over its known times. */
  private static long estimateByteCount(
      Map<String, List<SegmentRef>> segments, long afterTime, long throughTime) {
    return (long)
        segments.values().stream()
            .flatMap(List::stream)
            .filter(LongStrings::hasLongRows)
            .mapToDouble(segment ->
                segment.blob().byteCount()
                    * computeKnownFraction(segment.statistics(), afterTime, throughTime))
            .sum();
  }

  private static double computeKnownFraction(
      SegmentStatistics statistics, long afterTime, long throughTime) {
    if (statistics.maxKnownTime() <= afterTime || statistics.minKnownTime() > throughTime) {
      return 0;
    }
    double first = (double) statistics.minKnownTime();
    double last = (double) statistics.maxKnownTime();
    double overlap = Math.min(last, (double) throughTime) - Math.max(first, (double) afterTime);
    return (overlap + 1) / (last - first + 1);
  }

  private static boolean hasLongRows(SegmentRef segment) {
    return segment.blob().byteCount() >= MIN_ROW_BYTE_COUNT * segment.statistics().rowCount();
  }
}
