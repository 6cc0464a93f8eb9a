package io.fenceline.engine.bars.live;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One aggregate's output at one step: the non-null cells of the new bar, and the revised cells of
 * earlier bars. Not modified once it is published, and then shared between threads.
 */
final class BarUpdate {
  final long step;

  /** Ascending. */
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

  void addCell(int slot, double value) {
    slots.add(slot);
    values.add(value);
  }

  /** Returns the cells and revisions of {@code selection}. */
  BarUpdate selectKeys(KeySelection selection) {
    BitSet selectedSlots = selection.slots();
    if (selectedSlots == null) {
      return this;
    }
    var selected = new BarUpdate(step, selectedSlots.cardinality());
    selectedSlots.stream()
        .forEach(slot -> {
          int index = Arrays.binarySearch(slots.elements(), 0, slots.size(), slot);
          if (index >= 0) {
            selected.addCell(slot, values.getDouble(index));
          }
        });
    for (int index = 0; index < revisedSlots.size(); index++) {
      int slot = revisedSlots.getInt(index);
      if (selection.contains(slot)) {
        selected.addRevision(
            step - revisionAges.getInt(index), slot, revisedValues.getDouble(index));
      }
    }
    return selected;
  }

  void addRevision(long bar, int slot, double value) {
    revisedSlots.add(slot);
    revisedValues.add(value);
    revisionAges.add((int) (step - bar));
  }
}
