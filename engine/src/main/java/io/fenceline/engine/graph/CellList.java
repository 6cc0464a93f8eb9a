package io.fenceline.engine.graph;

import java.util.Arrays;

/**
 * Cells of several bars, which an element-wise kernel computes in one call. A split changes one
 * cell in each of hundreds of bars, and a call for each would cost far more than its arithmetic.
 * Not thread-safe.
 */
final class CellList {
  private long[] bars = {};
  private int[] slots = {};
  private int count;

  /** Empties the list, and makes room for {@code capacity} cells. */
  void clear(int capacity) {
    if (slots.length < capacity) {
      bars = new long[capacity];
      slots = new int[capacity];
    }
    count = 0;
  }

  int getCount() {
    return count;
  }

  long getBar(int index) {
    return bars[index];
  }

  int getSlot(int index) {
    return slots[index];
  }

  void addCell(long bar, int slot) {
    bars[count] = bar;
    slots[count++] = slot;
  }

  /** Adds a set that is not full. */
  void addCells(long bar, SlotSet added) {
    added.copySlots(slots, count);
    Arrays.fill(bars, count, count + added.getCount(), bar);
    count += added.getCount();
  }

  void gatherValues(NodeState node, double[] values) {
    // The only slot of a global node is 0.
    int slotMask = node.selection.getWidth() == 1 ? 0 : -1;
    for (int index = 0; index < count; ) {
      long bar = bars[index];
      double[] row = node.getRow(bar);
      for (; index < count && bars[index] == bar; index++) {
        values[index] = row[slots[index] & slotMask];
      }
    }
  }

  /** Writes those of {@code values} that differ from {@code oldValues} to {@code node}. */
  void reviseCells(NodeState node, double[] oldValues, double[] values) {
    for (int index = 0; index < count; ) {
      long bar = bars[index];
      double[] row = node.getRow(bar);
      SlotSet changed = node.changes.openBar(bar);
      for (; index < count && bars[index] == bar; index++) {
        if (Double.doubleToLongBits(oldValues[index]) != Double.doubleToLongBits(values[index])) {
          row[slots[index]] = values[index];
          changed.addSlot(slots[index]);
        }
      }
    }
  }
}
