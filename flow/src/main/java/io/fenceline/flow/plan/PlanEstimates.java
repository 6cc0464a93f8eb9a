package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;

/** Rough memory and CPU models for admission and task sizing. No result depends on them. */
final class PlanEstimates {
  private static final int OUTPUT_VALUE_NANOS = 10;

  private PlanEstimates() {}

  static long estimateMemoryBytes(Plan plan, long keyCount) {
    long cellCount = 0;
    for (int id = 0; id < plan.getNodes().size(); id++) {
      cellCount += (plan.getHistory(id) + 1L) * getWidth(plan, id, keyCount);
    }
    return cellCount * Double.BYTES;
  }

  static long estimateWindowCost(Plan plan, long keyCount) {
    long barNanos = 0;
    for (int id = 0; id < plan.getNodes().size(); id++) {
      barNanos +=
          switch (plan.getNodes().get(id)) {
            case Node.CrossSection call -> 10L * call.arguments().size() * keyCount;
            case Node.Panel call -> 10L * call.arguments().size() * keyCount;
            case Node.TimeSeries call ->
                5L * call.arguments().size() * getWidth(plan, id, keyCount);
            default -> 2 * getWidth(plan, id, keyCount);
          };
    }
    long rowCount = plan.isSummary() ? 1 : keyCount;
    return barNanos * getBarsPerWindow(plan.getSchedule())
        + rowCount * plan.getOutputs().size() * OUTPUT_VALUE_NANOS;
  }

  private static long getWidth(Plan plan, int nodeId, long keyCount) {
    return plan.getTyping(nodeId).global() ? 1 : keyCount;
  }

  private static long getBarsPerWindow(Schedule schedule) {
    long barCount = schedule.getWindowDuration() / schedule.getBarDuration();
    return schedule.getCalendar() == null
        ? barCount
        : Math.min(barCount, schedule.getMaxBarsPerSession());
  }
}
