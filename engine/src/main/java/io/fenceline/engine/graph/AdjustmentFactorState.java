package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;

/** Multiplies the non-null values of the later bars, from the newest to the oldest. */
final class AdjustmentFactorState extends NodeState {
  private final SlotSet affected = new SlotSet(selection);

  AdjustmentFactorState(NodeSpec spec) {
    super(spec);
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    affected.clear();
    arguments[0].changes.forEachBar((slots, _) -> affected.addSlots(slots));
    addSlotsWithRatios(previousStep + 1, step);
    computeFactors(firstBar, previousStep, step, /* recordsChanges= */ true);
  }

  @Override
  void loadBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      Rows.fillValues(getRow(bar), 1);
    }
    affected.clear();
    addSlotsWithRatios(firstBar + 1, step);
    computeFactors(firstBar, step, step, /* recordsChanges= */ false);
  }

  private void addSlotsWithRatios(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      double[] ratios = arguments[0].getRow(bar);
      double[] nulls = selection.getNullRow();
      for (int slot = Rows.findDifference(ratios, nulls, 0);
          slot < ratios.length;
          slot = Rows.findDifference(ratios, nulls, slot + 1)) {
        affected.addSlot(slot);
      }
    }
  }

  /** Writes the {@link #affected} slots of the bars [firstBar, lastBar]. */
  private void computeFactors(long firstBar, long lastBar, long step, boolean recordsChanges) {
    for (int index = 0; index < affected.getCount(); index++) {
      int slot = affected.getSlot(index);
      double factor = 1;
      for (long bar = step; bar >= firstBar; bar--) {
        if (!recordsChanges) {
          getRow(bar)[slot] = factor;
        } else if (bar <= lastBar) {
          reviseCell(bar, slot, factor);
        }
        double ratio = arguments[0].getRow(bar)[slot];
        factor = Double.isNaN(ratio) ? factor : Nulls.toFiniteOrNull(factor * ratio);
      }
    }
  }
}
