package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.Scope;
import java.util.Arrays;

/**
 * Finds the first bar of each node on which a window or a later one depends. Unlike {@link
 * Plan#getHistory}, which sizes buffers, it reads no session after that window.
 */
final class FirstReadBars {
  private FirstReadBars() {}

  /** Returns the bars by node id. In a flow with states, {@code window} must be the first. */
  static long[] findFirstBars(Plan plan, long window) {
    Schedule schedule = plan.getSchedule();
    long lastBar = schedule.getLastBarOfWindow(window);
    long[] bars = new long[plan.getNodes().size()];
    Arrays.fill(bars, Long.MAX_VALUE);
    plan.streamRootIds().forEach(id -> bars[id] = lastBar);
    plan.getOutputs().forEach(output -> bars[output.node()] = lastBar - plan.getOutputRetention());
    plan.getStateIds().forEach(id -> bars[id] = plan.getStartBar());
    for (int id = bars.length - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (bars[id] != Long.MAX_VALUE) {
        long bar =
            node instanceof Node.State
                ? plan.getStartBar()
                : findArgumentBar(
                    plan, id, Math.clamp(bars[id], schedule.getFirstBar(), schedule.getLastBar()));
        node.arguments().forEach(argument -> bars[argument] = Math.min(bars[argument], bar));
      }
    }
    return bars;
  }

  /** Returns the first bar of its arguments that a node reads from {@code bar} on. */
  private static long findArgumentBar(Plan plan, int nodeId, long bar) {
    Schedule schedule = plan.getSchedule();
    Node node = plan.getNodes().get(nodeId);
    int reach = node.getOperatorReach();
    if (node.isByTimeOfDay()) {
      int session = schedule.getSession(bar) - reach;
      return session < 0
          ? schedule.getFirstBar()
          : schedule.getFirstBarOfSession(session)
              + Math.min(schedule.getBarOfSession(bar), schedule.getBarCount(session));
    }
    if (node.countsSessions()) {
      return bar - schedule.getBarOfSession(bar) - 1 - reach;
    }
    if (node instanceof Node.TimeSeries call && call.options().getScope() == Scope.SESSION) {
      return bar - Math.min(reach, schedule.getBarOfSession(bar));
    }
    return Math.max(bar - reach, FlagTerms.findFirstKeptBar(plan, node));
  }
}
