package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import java.util.function.IntUnaryOperator;

/** Derives the event times that a window can read from a plan's lookback and maximum ages. */
final class EventTimeBounds {
  private EventTimeBounds() {}

  static long findEarliestEventTime(Plan plan, Input input, long window) {
    return findEarliestEventTime(
        plan, input, plan.getSchedule().getLastBarOfWindow(window), plan::getHistory);
  }

  static long findEarliestReadTime(Plan plan, Input input, long window) {
    long[] firstBars = FirstReadBars.findFirstBars(plan, window);
    long lastBar = plan.getSchedule().getLastBarOfWindow(window);
    return findEarliestEventTime(
        plan,
        input,
        lastBar,
        id -> firstBars[id] > lastBar ? 0 : Math.toIntExact(lastBar - firstBars[id]));
  }

  /** {@code histories} gives each node's greatest age in bars, or -1 if it is not read. */
  static long findEarliestEventTime(
      Plan plan, Input input, long lastBar, IntUnaryOperator histories) {
    Schedule schedule = plan.getSchedule();
    long earliest = schedule.getBarEnd(lastBar);
    for (int id = 0; id < plan.getNodes().size(); id++) {
      if (plan.getNodes().get(id) instanceof Node.Aggregate aggregate
          && histories.applyAsInt(id) >= 0) {
        long bar = Math.max(schedule.getFirstBar(), lastBar - histories.applyAsInt(id));
        long start =
            aggregate.maxAge() == 0
                ? schedule.getBarStart(bar)
                : Schedule.subtractSaturating(schedule.getBarEnd(bar), aggregate.maxAge());
        Upstream upstream = aggregate.input().upstream();
        if (aggregate.maxAge() > 0 && upstream != null) {
          start = Math.max(start, findNewestWindowBound(schedule, bar, upstream.getSchedule()));
        }
        earliest =
            Math.min(earliest, findBound(aggregate.value(), aggregate.input(), input, start));
        if (aggregate.where() != null) {
          earliest =
              Math.min(earliest, findBound(aggregate.where(), aggregate.input(), input, start));
        }
      }
    }
    return earliest;
  }

  /**
   * On a flow, {@code latest} reads nothing before the newest window at the bar's first release.
   */
  private static long findNewestWindowBound(Schedule reader, long bar, Schedule upstream) {
    long barEnd = reader.getBarEnd(bar);
    long window =
        Math.min(
            upstream.findWindowAtOrBefore(barEnd),
            upstream.findLastSealedWindow(barEnd + reader.getDelay()));
    return window < upstream.getFirstWindow() ? Long.MIN_VALUE : upstream.getWindowEnd(window) - 1;
  }

  /**
   * Bounds what {@code expression} reads of {@code target}, on records of {@code current} after
   * {@code start}.
   */
  private static long findBound(
      RecordExpression expression, Input current, Input target, long start) {
    long ownBound = current.equals(target) ? start : Long.MAX_VALUE;
    return switch (expression) {
      case RecordExpression.Elementwise call ->
          call.arguments().stream()
              .mapToLong(argument -> findBound(argument, current, target, start))
              .reduce(ownBound, Math::min);
      case RecordExpression.Previous(var value, long maxAge) ->
          findBound(value, current, target, Schedule.subtractSaturating(start, maxAge));
      case RecordExpression.AsOf(var joined, var value, long maxAge) ->
          Math.min(
              ownBound,
              findBound(value, joined, target, Schedule.subtractSaturating(start, maxAge)));
      default -> ownBound;
    };
  }
}
