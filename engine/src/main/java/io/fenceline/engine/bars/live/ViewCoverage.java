package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Input;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What some series read of a dataset.
 *
 * @param expiryTime the exclusive lower bound of the event times
 * @param keys null for all keys
 */
record ViewCoverage(long expiryTime, Set<String> columnNames, @Nullable Set<String> keys) {
  /** Returns, by dataset name, what each series reads from its first bar on. */
  static Map<String, ViewCoverage> indexCoverages(
      Map<Series, Demand> demands, ToLongFunction<Series> firstBars) {
    Map<String, ViewCoverage> coverages = new HashMap<>();
    demands.forEach((series, demand) -> {
      var usage = new InputUsage(List.of(series.aggregate()));
      long startTime = series.getBarStart(firstBars.applyAsLong(series));
      for (Map.Entry<Input, Long> reach : usage.getReaches().entrySet()) {
        var coverage =
            new ViewCoverage(
                Schedule.subtractSaturating(startTime, reach.getValue()),
                usage.getColumnNames(reach.getKey()),
                demand.keys());
        coverages.merge(reach.getKey().name(), coverage, ViewCoverage::merge);
      }
    });
    return coverages;
  }

  private ViewCoverage merge(ViewCoverage other) {
    return new ViewCoverage(
        Math.min(expiryTime, other.expiryTime),
        unite(columnNames, other.columnNames),
        keys == null || other.keys == null ? null : unite(keys, other.keys));
  }

  private static Set<String> unite(Set<String> left, Set<String> right) {
    Set<String> union = new HashSet<>(left);
    union.addAll(right);
    return union;
  }
}
