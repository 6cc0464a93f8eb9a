package io.fenceline.engine.graph;

/** Gives each slot the first argument's value of the key that its second argument names. */
final class LookupState extends DerivedState {
  LookupState(NodeSpec spec) {
    super(spec);
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[] values = arguments[0].getRow(bar);
    double[] codes = arguments[1].getRow(bar);
    // A key-bound value that is also global is null.
    int[] slotsByCode = values.length == 1 ? new int[0] : context.keyCodes.getSlotsByCode();
    for (int index = 0; index < codes.length; index++) {
      double code = codes[index];
      int slot = code < slotsByCode.length ? slotsByCode[(int) code] : KeyCodes.NO_SLOT;
      result[index] = slot == KeyCodes.NO_SLOT ? Double.NaN : values[slot];
    }
  }
}
