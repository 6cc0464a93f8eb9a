package io.fenceline.engine.bars.live;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;

/**
 * One aggregate's output at one step: the non-null cells of the new bar, and the revised cells of
 * earlier bars. Not modified once it is published, and then shared between threads.
 */
final class BarUpdate {
  final long step;
  final IntArrayList slots;
  final DoubleArrayList values;
  final IntArrayList revisedSlots = new IntArrayList();
  final DoubleArrayList revisedValues = new DoubleArrayList();

  /** For each revised cell, the step minus its bar. */
  final IntArrayList revisionAges = new IntArrayList();

  BarUpdate(long step, int expectedCellCount) {
    this.step = step;
    slots = new IntArrayList(expectedCellCount);
    values = new DoubleArrayList(expectedCellCount);
  }

  /** Adds a cell of the new bar, unless it is null. */
  void addCell(int slot, double value) {
    if (!Double.isNaN(value)) {
      slots.add(slot);
      values.add(value);
    }
  }

  /** Returns a function that selects some keys' cells, in time proportional to their number. */
  Function<KeySelection, BarUpdate> createSelector(int slotCount) {
    double[] row = new double[slotCount];
    Arrays.fill(row, Double.NaN);
    for (int index = 0; index < slots.size(); index++) {
      row[slots.getInt(index)] = values.getDouble(index);
    }
    return selection -> selection.slots() == null ? this : selectSlots(selection.slots(), row);
  }

  void addRevision(long bar, int slot, double value) {
    revisedSlots.add(slot);
    revisedValues.add(value);
    revisionAges.add((int) (step - bar));
  }

  private BarUpdate selectSlots(BitSet selectedSlots, double[] row) {
    var selected = new BarUpdate(step, selectedSlots.cardinality());
    for (int slot = selectedSlots.nextSetBit(0);
        slot >= 0;
        slot = selectedSlots.nextSetBit(slot + 1)) {
      selected.addCell(slot, row[slot]);
    }
    for (int index = 0; index < revisedSlots.size(); index++) {
      int slot = revisedSlots.getInt(index);
      if (selectedSlots.get(slot)) {
        selected.addRevision(
            step - revisionAges.getInt(index), slot, revisedValues.getDouble(index));
      }
    }
    return selected;
  }
}
