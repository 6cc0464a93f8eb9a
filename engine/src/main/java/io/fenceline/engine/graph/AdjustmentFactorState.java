package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import java.util.function.ObjLongConsumer;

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
    if (!affected.isEmpty()) {
      selection.selectSlots(affected);
      computeFactors(
          firstBar,
          step,
          (factors, bar) -> {
            if (bar <= previousStep) {
              reviseRow(bar, factors);
            }
          });
    }
  }

  @Override
  void loadBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      Rows.fillValues(getRow(bar), 1);
    }
    affected.clear();
    addSlotsWithRatios(firstBar + 1, step);
    selection.selectSlots(affected);
    computeFactors(firstBar, step, (factors, bar) -> selection.scatterRow(factors, getRow(bar)));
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

  private void computeFactors(long firstBar, long step, ObjLongConsumer<double[]> consumer) {
    double[] factors = selection.allocateFilledRow(1);
    for (long bar = step; bar >= firstBar; bar--) {
      consumer.accept(factors, bar);
      double[] ratios = arguments[0].getRow(bar);
      for (int index = 0; index < selection.getCount(); index++) {
        double ratio = ratios[selection.getSlot(index)];
        if (!Double.isNaN(ratio)) {
          factors[index] = Nulls.toFiniteOrNull(factors[index] * ratio);
        }
      }
    }
  }
}
