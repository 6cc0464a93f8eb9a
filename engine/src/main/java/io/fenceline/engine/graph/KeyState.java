package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;

/**
 * The code of each slot's key. A spare slot is null, so a key that appears later revises all
 * retained bars.
 */
final class KeyState extends NodeState {
  private int keyCount;

  KeyState(NodeSpec spec) {
    super(spec);
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    double[] codes = context.keyCodes.getCodesBySlot();
    for (long bar = firstBar; keyCount < codes.length && bar <= previousStep; bar++) {
      for (int slot = keyCount; slot < codes.length; slot++) {
        reviseCell(bar, slot, codes[slot]);
      }
    }
  }

  @Override
  void loadBars(long firstBar, long step) {
    keyCount = context.keys.getKeyCount();
  }

  @Override
  void appendBar(long bar) {
    double[] row = getRow(bar);
    System.arraycopy(context.keyCodes.getCodesBySlot(), 0, row, 0, keyCount);
    Rows.fillValues(row, keyCount, row.length, Double.NaN);
  }
}
