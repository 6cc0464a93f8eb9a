package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Input;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a scan reads of a segment besides its keys and times.
 *
 * @param readsIds whether it may merge the segment with others, by record id and ordinal
 */
public record SegmentUsage(Set<String> columnNames, boolean readsIds) {
  /** Returns the usage of each of the group's segments. */
  public static Map<SegmentRef, SegmentUsage> listUsages(BarBlockGroup group) {
    var inputUsage = new InputUsage(group.aggregates());
    Map<SegmentRef, SegmentUsage> usages = new HashMap<>();
    for (Input input : inputUsage.getReaches().keySet()) {
      List<SegmentRef> segments = requireNonNull(group.extent().segments().get(input.name()));
      var usage = new SegmentUsage(inputUsage.getColumnNames(input), canOverlap(segments));
      segments.forEach(segment -> usages.merge(segment, usage, SegmentUsage::combine));
    }
    return usages;
  }

  private SegmentUsage combine(SegmentUsage other) {
    Set<String> names = new HashSet<>(columnNames);
    names.addAll(other.columnNames);
    return new SegmentUsage(names, readsIds || other.readsIds);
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
