package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.SimpleReduction;
import io.fenceline.flow.operator.Scope;

/**
 * The minimum or maximum of a session so far. Each value follows from the one before, so a revision
 * ends at the first value that it leaves unchanged, which is usually that of its own bar.
 */
final class RunningExtremeState extends ReductionState {
  private final boolean isMaximum;

  RunningExtremeState(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    super(spec, kernel, lookback, 0);
    isMaximum = kernel == SimpleReduction.MAX;
  }

  /** With a shorter retention, most revisions would have to start from the session's first bar. */
  static boolean isApplicable(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    int sessionLength = spec.context().schedule.getMaxBarsPerSession();
    return (kernel == SimpleReduction.MIN || kernel == SimpleReduction.MAX)
        && lookback.scope() == Scope.SESSION
        && lookback.minCount() == 1
        && Math.min(lookback.barCount(), spec.retention()) >= sessionLength;
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    arguments[0].changes.forEachBar((slots, bar) -> {
      long last = Math.min(findLastReachedBar(bar), previousStep);
      long sessionStart = findFirstBarInScope(bar, lookback);
      long start = bar;
      while (start > sessionStart && (start <= firstBar || !isNeeded(start - 1))) {
        start--;
      }
      for (int index = 0; index < slots.getCount() && last >= firstBar; index++) {
        int slot = slots.getSlot(index);
        reviseSlot(
            slot,
            start == sessionStart ? Double.NaN : getRow(start - 1)[slot],
            start,
            Math.max(bar, firstBar),
            last);
      }
    });
  }

  /** Continues from {@code extreme} at {@code start}, and revises the bars [first, last]. */
  private void reviseSlot(int slot, double extreme, long start, long first, long last) {
    for (long bar = start; bar <= last; bar++) {
      double value = arguments[0].getRow(bar)[slot];
      if (Double.isNaN(extreme) || (isMaximum ? value > extreme : value < extreme)) {
        extreme = value + 0.0;
      }
      if (bar >= first && isNeeded(bar) && !reviseCell(bar, slot, extreme)) {
        return;
      }
    }
  }
}
