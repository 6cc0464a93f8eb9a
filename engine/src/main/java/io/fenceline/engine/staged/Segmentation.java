package io.fenceline.engine.staged;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.BitSet;

/**
 * Finds the expressions with short lookbacks. Over many bars, a stage computes them in segments, so
 * that their series fit the level 2 cache. A segment repeats only that lookback.
 */
final class Segmentation {
  /** A series then takes 64 KiB. */
  static final int USUAL_LENGTH = 1024;

  private static final int MIN_SEGMENT_COUNT = 3;

  private final Plan plan;
  private final int length;

  /** By node id, about how many bars before a segment it reads. */
  private final long[] overlaps;

  /** The nodes that also read the bars after a segment, as far as they retain its bars. */
  private final BitSet adjustedIds = new BitSet();

  Segmentation(Plan plan, int length) {
    this.length = length;
    this.plan = plan;
    overlaps = new long[plan.getNodes().size()];
    for (int id = 0; id < overlaps.length; id++) {
      Node node = plan.getNodes().get(id);
      boolean staysInSegment =
          node instanceof Node.TimeSeries call
              && call.options().getScope() == Scope.SESSION
              && hasShortSessions(plan.getSchedule());
      overlaps[id] =
          (node.readsOtherKeys() ? length : staysInSegment ? 0 : plan.getReach(id))
              + node.arguments().stream().mapToLong(argument -> overlaps[argument]).max().orElse(0);
      adjustedIds.set(
          id,
          node instanceof Node.AdjustmentFactor
              || node.arguments().stream().anyMatch(adjustedIds::get));
    }
  }

  boolean isSegmented(int nodeId, BarAxis axis, int retention) {
    return !plan.getNodes().get(nodeId).arguments().isEmpty()
        && !plan.getTyping(nodeId).global()
        && overlaps[nodeId] + (adjustedIds.get(nodeId) ? retention : 0) <= length / 4
        && axis.getCount() > 0
        && axis.bars[axis.getCount() - 1] - axis.bars[0] >= (long) MIN_SEGMENT_COUNT * length
        && axis.bars[axis.getCount() - 1] - axis.bars[0] <= (long) axis.getCount() * length;
  }

  /** Returns the end of the segment from {@code start}, at the start of a session if it can. */
  long findSegmentEnd(long start) {
    Schedule schedule = plan.getSchedule();
    if (!hasShortSessions(schedule)) {
      return start + length;
    }
    // Whole sessions repeat no bars, so their segments can be shorter.
    long end = start + Math.max(length / 2, schedule.getMaxBarsPerSession());
    return end <= schedule.getLastBar() ? end - schedule.getBarOfSession(end) : end;
  }

  private boolean hasShortSessions(Schedule schedule) {
    return schedule.getMaxBarsPerSession() >= length / 4
        && schedule.getMaxBarsPerSession() <= length;
  }
}
