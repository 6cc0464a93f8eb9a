package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The slots that one computation covers. Kernels work on dense arrays, so the values of a few slots
 * are gathered into scratch rows, which stay valid until the next selection. Not thread-safe.
 */
final class Selection implements Workspace {
  private final List<double[]> denseRows = new ArrayList<>();
  private final List<double[]> sparseRows = new ArrayList<>();
  private int usedRowCount;
  private int[] slots = {};
  private int count;
  private double[] nullRow = {};
  private double[] zeroRow = {};
  private final List<double[]> powerOfTwoRows = new ArrayList<>();

  Selection(int width) {
    setWidth(width);
  }

  /** Sets the number of slots in a row. */
  void setWidth(int width) {
    // A cache line holds 8 values, so gathering more slots costs as much as a vectorized loop.
    slots = new int[Math.min(width / 2, 4 + width / 8)];
    denseRows.clear();
    sparseRows.clear();
    nullRow = createRow(width, Double.NaN);
    zeroRow = createRow(width, 0);
    powerOfTwoRows.clear();
  }

  static double[] createRow(int width, double value) {
    double[] row = new double[width];
    Arrays.fill(row, value);
    return row;
  }

  int getWidth() {
    return nullRow.length;
  }

  /** Returns the number of slots above which all slots are computed. */
  int getMaxSparseCount() {
    return slots.length;
  }

  double[] getNullRow() {
    return nullRow;
  }

  double[] getZeroRow() {
    return zeroRow;
  }

  double[] getPowerOfTwoRow(int exponent) {
    while (powerOfTwoRows.size() <= exponent) {
      powerOfTwoRows.add(createRow(getWidth(), 1 << powerOfTwoRows.size()));
    }
    return powerOfTwoRows.get(exponent);
  }

  void selectAll() {
    usedRowCount = 0;
    count = getWidth();
  }

  void selectSlots(SlotSet selected) {
    selectAll();
    if (!selected.isFull()) {
      count = selected.getCount();
      for (int index = 0; index < count; index++) {
        slots[index] = selected.getSlot(index);
      }
    }
  }

  boolean isDense() {
    return count == getWidth();
  }

  @Override
  public int getCount() {
    return count;
  }

  int getSlot(int index) {
    return isDense() ? index : slots[index];
  }

  @Override
  public double[] allocateRow() {
    List<double[]> rows = isDense() ? denseRows : sparseRows;
    if (usedRowCount == rows.size()) {
      rows.add(new double[isDense() ? getWidth() : getMaxSparseCount()]);
    }
    return rows.get(usedRowCount++);
  }

  int getUsedRowCount() {
    return usedRowCount;
  }

  /**
   * Reuses the scratch rows that were allocated since {@link #getUsedRowCount} was {@code
   * rowCount}.
   */
  void releaseRows(int rowCount) {
    usedRowCount = rowCount;
  }

  /** Returns the selected values of {@code row}, for reading only. A global value is repeated. */
  double[] gatherRow(double[] row) {
    if (isDense() && row.length == count) {
      return row;
    }
    double[] values = allocateRow();
    if (row.length == 1) {
      Arrays.fill(values, 0, count, row[0]);
    } else {
      gatherValues(row, slots, values, count);
    }
    return values;
  }

  static void gatherValues(double[] row, int[] slots, double[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = row[slots[index]];
    }
  }

  void scatterRow(double[] values, double[] row) {
    if (isDense()) {
      System.arraycopy(values, 0, row, 0, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      row[slots[index]] = values[index];
    }
  }
}
