package io.fenceline.engine.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The slots that one computation covers. Kernels work on dense arrays, so the values of a few slots
 * are gathered into scratch rows, which stay valid until the next selection. Not thread-safe.
 */
final class Selection {
  /** Above this fraction of the slots, vectorized loops over all of them replace gathering. */
  private static final double DENSE_FRACTION = 0.25;

  private final List<double[]> scratchRows = new ArrayList<>();
  private int usedRowCount;
  private int[] slots = {};
  private int count;

  void setWidth(int width) {
    if (slots.length != width) {
      slots = new int[width];
      scratchRows.clear();
    }
  }

  void selectAll() {
    usedRowCount = 0;
    count = slots.length;
  }

  /** Selects at least the slots in {@code selected}. */
  void selectSlots(BitSet selected) {
    selectAll();
    if (selected.cardinality() < DENSE_FRACTION * slots.length) {
      count = 0;
      for (int slot = selected.nextSetBit(0); slot >= 0; slot = selected.nextSetBit(slot + 1)) {
        slots[count++] = slot;
      }
    }
  }

  int getCount() {
    return count;
  }

  int getSlot(int index) {
    return count == slots.length ? index : slots[index];
  }

  double[] allocateRow() {
    if (usedRowCount == scratchRows.size()) {
      scratchRows.add(new double[slots.length]);
    }
    return scratchRows.get(usedRowCount++);
  }

  double[][] allocateRows(int rowCount) {
    double[][] rows = new double[rowCount][];
    Arrays.setAll(rows, _ -> allocateRow());
    return rows;
  }

  /** Runs {@code computation}, and then reuses the scratch rows that it allocated. */
  void runWithScratch(Runnable computation) {
    int rowCount = usedRowCount;
    computation.run();
    usedRowCount = rowCount;
  }

  /** Returns the selected values of {@code row}, for reading only. */
  double[] gatherRow(double[] row) {
    if (count == slots.length) {
      return row;
    }
    double[] values = allocateRow();
    for (int index = 0; index < count; index++) {
      values[index] = row[slots[index]];
    }
    return values;
  }

  void scatterRow(double[] values, double[] row) {
    if (count == slots.length) {
      System.arraycopy(values, 0, row, 0, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      row[slots[index]] = values[index];
    }
  }
}
