package io.fenceline.engine.bars.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.fold.RecordAggregator;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a sequence of steps. Streams with equal series share one computation.
 *
 * @param owner null if any flow may share it, and otherwise the only flow that reads it
 */
public record Series(Node.Aggregate aggregate, Schedule schedule, @Nullable ContentHash owner) {
  /** What determines the bars and as-of times of a schedule. */
  private record Steps(@Nullable Calendar calendar, long barStep, long delay) {}

  /** Series with equal keys can be folded together. */
  private record ScanKey(
      Steps steps, boolean isMergeable, @Nullable Set<String> keys, @Nullable ContentHash owner) {}

  /** Series that read the same rows. */
  private record Scan(ScanKey key, Map<Input, Long> reaches, int horizon, List<Series> series) {
    boolean readsRowsOf(Scan other) {
      return key.equals(other.key)
          && horizon >= other.horizon
          && other.reaches.entrySet().stream()
              .allMatch(reach -> reaches.getOrDefault(reach.getKey(), -1L) >= reach.getValue());
    }
  }

  /** Returns a series that agrees with the plan's aggregate on the keys of its input. */
  public static Series of(Plan plan, int aggregateIndex, boolean isShared) {
    Node.Aggregate aggregate = plan.getAggregates().get(aggregateIndex);
    return isShared
        ? new Series(SharedAggregates.widenToAllKeys(aggregate), plan.getSchedule(), null)
        : new Series(aggregate, plan.getSchedule(), plan.getFlowId());
  }

  /**
   * Partitions the series into those that one scan folds. A group's first series reads all inputs
   * of the others, and at least as far back, so their rows are loaded once.
   */
  public static List<List<Series>> groupByScan(Map<Series, Demand> demands) {
    List<Scan> scans = new ArrayList<>();
    for (Scan scan : listScans(demands)) {
      scans.stream()
          .filter(wider -> wider.readsRowsOf(scan))
          .findFirst()
          .ifPresentOrElse(wider -> wider.series.addAll(scan.series), () -> scans.add(scan));
    }
    return scans.stream().map(Scan::series).toList();
  }

  /** A scan precedes those that read a subset of its rows. */
  private static List<Scan> listScans(Map<Series, Demand> demands) {
    Map<List<Object>, Scan> scans = new LinkedHashMap<>();
    demands.forEach((series, demand) -> {
      var key =
          new ScanKey(
              series.getSteps(),
              RecordAggregator.isMergeable(series.aggregate),
              demand.keys(),
              series.owner);
      Map<Input, Long> reaches = series.findReaches();
      scans.merge(
          List.of(key, List.copyOf(reaches.entrySet())),
          new Scan(key, reaches, demand.horizon(), new ArrayList<>(List.of(series))),
          (old, _) -> {
            old.series.add(series);
            return new Scan(key, reaches, Math.max(old.horizon, demand.horizon()), old.series);
          });
    });
    return scans.values().stream()
        .sorted(
            Comparator.comparingInt((Scan scan) -> scan.reaches.size())
                .thenComparingDouble(
                    scan -> scan.reaches.values().stream().mapToDouble(Long::doubleValue).sum())
                .reversed())
        .toList();
  }

  /** Returns how long before a bar's start each input is read, in nanoseconds. */
  public Map<Input, Long> findReaches() {
    return new InputUsage(List.of(aggregate)).getReaches();
  }

  /** Returns that for one dataset, or -1 if it is not read. */
  public long findReach(String datasetName) {
    return findReaches().entrySet().stream()
        .filter(reach -> reach.getKey().name().equals(datasetName))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(-1);
  }

  /** Returns the first as-of time of any series after {@code time}, or the maximum. */
  public static long findNextAsOfTime(Collection<Series> allSeries, long time) {
    long asOfTime = Long.MAX_VALUE;
    for (Series series : allSeries) {
      asOfTime = Math.min(asOfTime, series.getAsOfTime(series.findNextStep(time)));
    }
    return asOfTime;
  }

  /** Returns the first step whose as-of time is after {@code time}. */
  public long findNextStep(long time) {
    return findNextStep(schedule, time);
  }

  public static long findNextStep(Schedule schedule, long time) {
    return Math.max(
        schedule.getFirstBar(),
        schedule.findBar(
            BarRange.addSaturating(Schedule.subtractSaturating(time, schedule.getDelay()), 1)));
  }

  /** Returns the maximum for a step after the schedule's last bar. */
  public long getAsOfTime(long step) {
    return step > schedule.getLastBar()
        ? Long.MAX_VALUE
        : BarRange.addSaturating(schedule.getBarEnd(step), schedule.getDelay());
  }

  /** Returns the start of {@code bar}, or of the nearest bar that the schedule has. */
  public long getBarStart(long bar) {
    return schedule.getBarStart(Math.clamp(bar, schedule.getFirstBar(), schedule.getLastBar()));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Series series
        && aggregate.equals(series.aggregate)
        && getSteps().equals(series.getSteps())
        && Objects.equals(owner, series.owner);
  }

  @Override
  public int hashCode() {
    return Objects.hash(aggregate, schedule.getBarStep(), schedule.getDelay(), owner);
  }

  private Steps getSteps() {
    return new Steps(schedule.getCalendar(), schedule.getBarStep(), schedule.getDelay());
  }
}
