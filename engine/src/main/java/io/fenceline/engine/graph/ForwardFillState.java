package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * {@code ffill} of each key over consecutive bars. It keeps the keys' newest observations, and a
 * revised cell changes only the bars up to the key's next observation.
 */
final class ForwardFillState extends DerivedState {
  private static final long NO_BAR = Long.MIN_VALUE;

  private final Lookback lookback;

  /** The slots whose newest observation was deleted. */
  private final IntArrayList deletedSlots = new IntArrayList();

  // The newest observations through foldedBar. A bar is NaN without one.
  private double[] newestValues = {};
  private double[] newestBars = {};
  private long foldedBar = NO_BAR;

  ForwardFillState(NodeSpec spec, Lookback lookback) {
    super(spec);
    this.lookback = lookback;
  }

  @Override
  Scope getScope() {
    return lookback.scope();
  }

  @Override
  void widenRows() {
    super.widenRows();
    newestValues = selection.acquireRow();
    newestBars = selection.acquireRow();
    foldedBar = NO_BAR;
  }

  @Override
  void invalidateCaches() {
    arguments[0].changes.forEachBar(retention + lookback.barCount(), this::reviseNewest);
  }

  private void reviseNewest(SlotSet slots, long bar) {
    if (slots.isFull() && bar <= foldedBar) {
      foldedBar = NO_BAR;
    }
    for (int index = 0; index < slots.getCount() && bar <= foldedBar; index++) {
      int slot = slots.getSlot(index);
      if (!(bar < newestBars[slot]) && !tryObserve(bar, slot) && bar == newestBars[slot]) {
        newestBars[slot] = Double.NaN;
        deletedSlots.add(slot);
      }
    }
  }

  /** Returns false if the cell is null. */
  private boolean tryObserve(long bar, int slot) {
    double value = getArgument(bar, slot);
    if (!Double.isNaN(value)) {
      newestValues[slot] = value;
      newestBars[slot] = (double) bar;
    }
    return !Double.isNaN(value);
  }

  @Override
  void computeRow(long bar, double[] result) {
    long firstBar = findFirstBarInScope(bar, lookback);
    if (foldedBar == NO_BAR) {
      Rows.fillValues(newestBars, Double.NaN);
    }
    deletedSlots.forEach(slot -> {
      long source = foldedBar;
      while (source >= firstBar && !tryObserve(source, slot)) {
        source--;
      }
    });
    deletedSlots.clear();
    for (long each = Math.max(foldedBar + 1, firstBar); each <= bar; each++) {
      ForwardFillKernel.foldBar(
          arguments[0].getRow(each), each, firstBar, newestValues, newestBars, result);
    }
    foldedBar = bar;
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
