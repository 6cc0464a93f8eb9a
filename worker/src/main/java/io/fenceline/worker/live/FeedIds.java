package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RecordExpression;
import java.util.Set;
import java.util.TreeSet;

/**
 * Groups the streams that share aggregators. A group's steps are computed together, so streams that
 * could delay or fail the others get groups of their own.
 */
final class FeedIds {
  /** A longer lookback may have to download old segments for a revision. */
  private static final long SHORT_LOOKBACK = 32 * Times.MINUTE;

  private FeedIds() {}

  static ContentHash computeFeedId(Plan plan, boolean isShared) {
    Schedule schedule = plan.getSchedule();
    Set<String> traits = new TreeSet<>();
    plan.getInputs().forEach(input -> traits.add(input.datasetId().toString()));
    // Each group reads the whole feed, so durations within a factor of 2 share one.
    traits.add("bar " + Long.highestOneBit(schedule.getBarDuration()));
    traits.add("calendar " + schedule.getCalendarVersion());
    traits.add("long " + (plan.getLookbackBars() > SHORT_LOOKBACK / schedule.getBarDuration()));
    if (!isShared) {
      traits.add("flow " + plan.getFlowId());
    }
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      addStringColumns(aggregate.value(), traits);
      if (aggregate.where() != null) {
        addStringColumns(aggregate.where(), traits);
        if (aggregate.maxAge() > 0) {
          traits.add("searches back");
        }
      }
    }
    return ContentHash.of(String.join("\n", traits));
  }

  /** An aggregator keeps the distinct values of such a column, which may be too many. */
  private static void addStringColumns(RecordExpression expression, Set<String> traits) {
    switch (expression) {
      case RecordExpression.Column(String name, ValueType type) when type == ValueType.STRING ->
          traits.add("string " + name);
      case RecordExpression.Elementwise call ->
          call.arguments().forEach(argument -> addStringColumns(argument, traits));
      case RecordExpression.Previous join -> addStringColumns(join.value(), traits);
      case RecordExpression.AsOf join -> addStringColumns(join.value(), traits);
      default -> {}
    }
  }
}
