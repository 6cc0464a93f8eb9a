package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Input;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a scan reads of a segment besides its keys and revisions.
 *
 * @param readsIds whether it may merge the segment with others, by record id and ordinal
 * @param releaseTime if the segment lies in one bar, and the scan needs its times only to find late
 *     rows, that bar's as-of time; otherwise empty
 */
public record SegmentUsage(Set<String> columnNames, boolean readsIds, OptionalLong releaseTime) {
  /** Returns the usage of each of the group's segments. */
  public static Map<SegmentRef, SegmentUsage> listUsages(BarBlockGroup group) {
    BarRange range = group.createRange();
    var inputUsage = new InputUsage(group.aggregates());
    Map<SegmentRef, SegmentUsage> usages = new HashMap<>();
    for (Input input : inputUsage.getReaches().keySet()) {
      List<SegmentRef> segments = requireNonNull(group.extent().segments().get(input.name()));
      boolean readsIds = canOverlap(segments);
      for (SegmentRef segment : segments) {
        OptionalLong releaseTime =
            readsIds || inputUsage.readsEventTimes()
                ? OptionalLong.empty()
                : findFirstReleaseTime(segment.statistics(), range);
        var usage = new SegmentUsage(inputUsage.getColumnNames(input), readsIds, releaseTime);
        usages.merge(segment, usage, SegmentUsage::combine);
      }
    }
    return usages;
  }

  /** Tells whether the scan reads event times, and known times outside the revision index. */
  public boolean readsTimes(SegmentStatistics statistics, long maxCodedDelay) {
    long maxDelay = Segment.findMaxUnindexedDelay(statistics, maxCodedDelay);
    return releaseTime.isEmpty()
        || statistics.maxEventTime()
            > Schedule.subtractSaturating(releaseTime.getAsLong(), maxDelay);
  }

  private static OptionalLong findFirstReleaseTime(SegmentStatistics statistics, BarRange range) {
    int bar = 0;
    while (bar < range.getBarCount() && range.getBarEnd(bar) < statistics.maxEventTime()) {
      bar++;
    }
    return bar < range.getBarCount() && statistics.minEventTime() > range.getBarEnd(bar - 1)
        ? OptionalLong.of(range.getAsOfTime(bar))
        : OptionalLong.empty();
  }

  private SegmentUsage combine(SegmentUsage other) {
    Set<String> names = new HashSet<>(columnNames);
    names.addAll(other.columnNames);
    return new SegmentUsage(names, readsIds || other.readsIds, OptionalLong.empty());
  }

  /** Small segments that are combined can enclose one that overlaps none of them. */
  private static boolean canOverlap(List<SegmentRef> segments) {
    List<SegmentStatistics> sorted =
        segments.stream()
            .map(SegmentRef::statistics)
            .sorted(Comparator.comparingLong(SegmentStatistics::minEventTime))
            .toList();
    return SmallSegments.canCombine(sorted)
        || IntStream.range(1, sorted.size())
            .anyMatch(
                index -> sorted.get(index).minEventTime() <= sorted.get(index - 1).maxEventTime());
  }
}
