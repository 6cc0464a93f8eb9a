package io.fenceline.flow.plan;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import java.util.BitSet;

/**
 * Finds the nodes that are needed only at the times of day at which windows end. With a window of
 * ten bars, a node under {@code scope = "time_of_day"} is then evaluated at a tenth of its retained
 * bars.
 */
public final class BarDemand {
  private BarDemand() {}

  /**
   * Returns the ids of the nodes that are needed only at the bars of {@link #findWindowBarNumbers}.
   */
  public static BitSet findPeriodicNodes(Plan plan) {
    var periodic = new BitSet();
    Schedule schedule = plan.getSchedule();
    boolean skipsBars =
        schedule.getCalendar() != null
            && schedule.getMaxBarsPerWindow() > 1
            && plan.getOutputRetention() == 0;
    periodic.set(0, plan.getNodes().size(), skipsBars);
    for (int id = plan.getNodes().size() - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      // These derive each bar from the source or from their other bars.
      if (node.arguments().isEmpty()
          || node instanceof Node.Release
          || node instanceof Node.AdjustmentFactor
          || RowStorage.isConsecutiveLag(node)) {
        periodic.clear(id);
      }
      boolean readsSameTimeOfDay = plan.getReach(id) == 0 || node.isByTimeOfDay();
      if (!periodic.get(id) || !readsSameTimeOfDay) {
        node.arguments().forEach(periodic::clear);
      }
    }
    return periodic;
  }

  /** Returns the numbers in their sessions of the last bars of all windows. */
  public static BitSet findWindowBarNumbers(Schedule schedule) {
    var numbers = new BitSet();
    int barsPerWindow = schedule.getMaxBarsPerWindow();
    for (int count = barsPerWindow;
        count <= schedule.getMaxBarsPerSession();
        count += barsPerWindow) {
      numbers.set(count - 1);
    }
    for (int session = 0;
        session < requireNonNull(schedule.getCalendar()).getSessionCount();
        session++) {
      numbers.set(schedule.getBarCount(session) - 1);
    }
    return numbers;
  }
}
