package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The versions of an input that one window reads through its {@link Node.Release}s, each of which
 * evaluates a bar at that bar's own as-of time. Immutable.
 */
public final class FirstReleaseReads {
  /** A release is read from {@code firstBar} on, and reads each node up to its history, or -1. */
  private record Lookback(long firstBar, int[] histories) {}

  private final Plan plan;
  private final Input input;
  private final long lastBar;
  private final List<Lookback> lookbacks = new ArrayList<>();

  public FirstReleaseReads(Plan plan, Input input, long window) {
    this.plan = plan;
    this.input = input;
    lastBar = plan.getSchedule().getLastBarOfWindow(window);
    for (int id = 0; id < plan.getNodes().size(); id++) {
      if (plan.getNodes().get(id) instanceof Node.Release release) {
        lookbacks.add(
            new Lookback(
                Math.max(plan.getSchedule().getFirstBar(), lastBar - plan.getHistory(id)),
                computeHistories(plan, release.argument())));
      }
    }
  }

  /** Returns whether a release reads a version that is current in [knownTime, supersededTime). */
  public boolean readsVersion(long eventTime, long knownTime, long supersededTime) {
    Schedule schedule = plan.getSchedule();
    long firstVisibleBar =
        schedule.findBar(
            Math.max(eventTime, Schedule.subtractSaturating(knownTime, schedule.getDelay())));
    for (Lookback lookback : lookbacks) {
      // A later bar has a later as-of time and a later lookback, so the first bar decides.
      long bar = Math.max(firstVisibleBar, lookback.firstBar());
      if (bar <= lastBar
          && schedule.getBarEnd(bar) + schedule.getDelay() < supersededTime
          && eventTime
              > EventTimeBounds.findEarliestEventTime(
                  plan, input, bar, id -> lookback.histories()[id])) {
        return true;
      }
    }
    return false;
  }

  private static int[] computeHistories(Plan plan, int rootId) {
    int[] histories = new int[plan.getNodes().size()];
    Arrays.fill(histories, -1);
    histories[rootId] = 0;
    for (int id = rootId; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (histories[id] >= 0 && !(node instanceof Node.Release)) {
        for (int argument : node.arguments()) {
          histories[argument] = Math.max(histories[argument], histories[id] + plan.getReach(id));
        }
      }
    }
    return histories;
  }
}
