package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The slots that one computation covers: all, a tile of consecutive ones, or a sparse set. Kernels
 * work on arrays from index 0, so the values of a tile or a set are copied into scratch rows, which
 * stay valid until the next selection. Not thread-safe.
 */
final class Selection implements Workspace {
  /** The scratch rows of one reduction over a tile fit the level 2 cache. */
  static final int TILE_WIDTH = 678;

  private final List<double[]> pooledRows = new ArrayList<>();
  private final List<double[]> denseRows = new ArrayList<>();
  private final List<double[]> tileRows = new ArrayList<>();
  private final List<double[]> sparseRows = new ArrayList<>();
  private final Int2ObjectMap<double[]> constantRows = new Int2ObjectOpenHashMap<>();
  private double[] nullRow = {};
  private int[] slots = {};

  private List<double[]> scratchRows = denseRows;
  private int scratchWidth;
  private int usedRowCount;
  private boolean isSparse;
  private int firstSlot;
  private int count;

  Selection(int width) {
    setWidth(width);
  }

  /** Sets the number of slots in a row. */
  void setWidth(int width) {
    // A cache line holds 8 values, so gathering more slots costs as much as a vectorized loop.
    slots = new int[Math.min(width / 2, 4 + width / 8)];
    pooledRows.clear();
    denseRows.clear();
    sparseRows.clear();
    constantRows.clear();
    nullRow = acquireRow(width, Double.NaN);
  }

  int getWidth() {
    return nullRow.length;
  }

  /** Returns a row of undefined values for all slots, which is valid until {@link #releaseRows}. */
  double[] acquireRow() {
    return acquireRow(getWidth());
  }

  private double[] acquireRow(int width) {
    pooledRows.add(RowPool.SHARED.acquireRow(width));
    return pooledRows.getLast();
  }

  private double[] acquireRow(int width, double value) {
    double[] row = acquireRow(width);
    Arrays.fill(row, value);
    return row;
  }

  /** Returns all rows to the pool. The selection cannot be used afterwards. */
  void releaseRows() {
    RowPool.SHARED.releaseRows(pooledRows);
    pooledRows.clear();
  }

  /** Returns the number of slots above which all slots are computed. */
  int getMaxSparseCount() {
    return slots.length;
  }

  double[] getNullRow() {
    return nullRow;
  }

  @Override
  public double[] getConstantRow(int value) {
    double[] row = constantRows.get(value);
    if (row == null) {
      row = acquireRow(getWidth(), value);
      constantRows.put(value, row);
    }
    return row;
  }

  void selectAll() {
    startSelection(denseRows, getWidth(), 0, getWidth());
  }

  /** Selects up to {@link #TILE_WIDTH} slots from {@code start} on. */
  void selectTile(int start) {
    if (getWidth() <= TILE_WIDTH) {
      selectAll();
    } else {
      startSelection(tileRows, TILE_WIDTH, start, Math.min(TILE_WIDTH, getWidth() - start));
    }
  }

  void selectSlots(SlotSet selected) {
    if (selected.isFull()) {
      selectAll();
    } else {
      startSelection(sparseRows, slots.length, 0, selected.getCount());
      selected.copySlots(slots);
      isSparse = true;
    }
  }

  private void startSelection(List<double[]> rows, int rowWidth, int start, int slotCount) {
    scratchRows = rows;
    scratchWidth = rowWidth;
    usedRowCount = 0;
    isSparse = false;
    firstSlot = start;
    count = slotCount;
  }

  boolean isDense() {
    return count == getWidth();
  }

  boolean isSparse() {
    return isSparse;
  }

  @Override
  public int getCount() {
    return count;
  }

  int getSlot(int index) {
    return isSparse ? slots[index] : firstSlot + index;
  }

  @Override
  public double[] allocateRow() {
    if (usedRowCount == scratchRows.size()) {
      scratchRows.add(acquireRow(scratchWidth));
    }
    return scratchRows.get(usedRowCount++);
  }

  int getUsedRowCount() {
    return usedRowCount;
  }

  /** Reuses the scratch rows allocated since {@link #getUsedRowCount} was {@code rowCount}. */
  void setUsedRowCount(int rowCount) {
    usedRowCount = rowCount;
  }

  /** Returns the selected values of {@code row}, for reading only. A global value is repeated. */
  double[] gatherRow(double[] row) {
    if (isDense() && row.length == count) {
      return row;
    }
    if (row.length == 1) {
      return allocateFilledRow(row[0]);
    }
    double[] values = allocateRow();
    if (isSparse) {
      Rows.gatherValues(row, slots, values, count);
    } else {
      System.arraycopy(row, firstSlot, values, 0, count);
    }
    return values;
  }

  void scatterRow(double[] values, double[] row) {
    if (isSparse) {
      Rows.scatterValues(values, slots, 0, row, count);
    } else {
      System.arraycopy(values, 0, row, firstSlot, count);
    }
  }
}
