package io.fenceline.engine.graph;

import io.fenceline.engine.bars.BarSource;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Maps the slots of a source's keys to their codes as strings, and back. Not thread-safe. */
final class KeyCodes {
  static final int NO_SLOT = -1;

  private final BarSource source;
  private final KeySlots keys;
  private double[] codesBySlot = {};
  private int[] slotsByCode = {};

  KeyCodes(BarSource source, KeySlots keys) {
    this.source = source;
    this.keys = keys;
  }

  /** Returns an element for each key, for reading only. */
  double[] getCodesBySlot() {
    addNewKeys();
    return codesBySlot;
  }

  /** Returns a slot or {@link #NO_SLOT} for each code. No key has a greater code. */
  int[] getSlotsByCode() {
    addNewKeys();
    return slotsByCode;
  }

  private void addNewKeys() {
    int oldKeyCount = codesBySlot.length;
    if (oldKeyCount == keys.getKeyCount()) {
      return;
    }
    codesBySlot = Arrays.copyOf(codesBySlot, keys.getKeyCount());
    for (int slot = oldKeyCount; slot < codesBySlot.length; slot++) {
      codesBySlot[slot] = source.internString(source.getKey(slot));
      int code = (int) codesBySlot[slot];
      int oldLength = slotsByCode.length;
      slotsByCode = IntArrays.grow(slotsByCode, code + 1);
      Arrays.fill(slotsByCode, oldLength, slotsByCode.length, NO_SLOT);
      slotsByCode[code] = slot;
    }
  }
}
