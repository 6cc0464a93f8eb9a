package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.Lookback;

/** {@code ffill}. A revised cell changes only the bars up to the key's next observation. */
final class ForwardFillState extends ReductionState {
  ForwardFillState(NodeSpec spec, ForwardFillKernel kernel, Lookback lookback) {
    super(spec, kernel, lookback, 0);
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    arguments[0].changes.forEachBar((slots, bar) -> {
      long start = Math.max(bar, firstBar);
      long last = Math.min(findLastReachedBar(bar), previousStep);
      for (int index = 0; index < slots.getCount() && start <= last; index++) {
        fillSlot(slots.getSlot(index), start, last);
      }
    });
  }

  private void fillSlot(int slot, long start, long last) {
    long oldestBar = findFirstBarInScope(start, lookback);
    long source = start;
    while (source > oldestBar && Double.isNaN(getArgument(source, slot))) {
      source--;
    }
    double value = Nulls.toFiniteOrNull(getArgument(source, slot));
    for (long bar = start;
        bar <= last && (bar == start || Double.isNaN(getArgument(bar, slot)));
        bar++) {
      if (isNeeded(bar)) {
        reviseCell(bar, slot, bar - source < lookback.barCount() ? value : Double.NaN);
      }
    }
  }

  private double getArgument(long bar, int slot) {
    return arguments[0].getRow(bar)[slot];
  }
}
