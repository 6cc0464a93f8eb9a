package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;
import it.unimi.dsi.fastutil.doubles.Double2ObjectMap;
import it.unimi.dsi.fastutil.doubles.Double2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The slots that one computation covers. Kernels work on dense arrays, so the values of a few slots
 * are gathered into scratch rows, which stay valid until the next selection. Not thread-safe.
 */
final class Selection implements Workspace {
  /** A lookback within a session has another bar count at each of the session's first bars. */
  private static final int MAX_CONSTANT_ROW_COUNT = 32;

  private final Int2ObjectMap<RowPool.Lease> leasesByWidth = new Int2ObjectArrayMap<>();

  /** The blocks of narrower rows stay in the cache. */
  private static final int MIN_TILE_LENGTH = 384;

  private static final int MAX_TILE_LENGTH = 1024;

  private final List<double[]> denseRows = new ArrayList<>();
  private final List<double[]> sparseRows = new ArrayList<>();
  private final Double2ObjectMap<double[]> constantRows = new Double2ObjectOpenHashMap<>();

  private double[] nullRow = {};
  private int[] slots = {};
  private int usedRowCount;
  private int count;

  /** The first slot of a tile, or -1 if the selection is none. */
  private int tileStart = -1;

  Selection(int width) {
    setWidth(width);
  }

  /** Sets the number of slots in a row. */
  void setWidth(int width) {
    // A cache line holds 8 values, so gathering more slots costs as much as a vectorized loop.
    slots = new int[Math.min(width / 2, 4 + width / 8)];
    leasesByWidth.clear();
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
    return leasesByWidth
        .computeIfAbsent(width, each -> RowPool.SHARED.openLease(each))
        .acquireRow();
  }

  private double[] acquireRow(int width, double value) {
    double[] row = acquireRow(width);
    Arrays.fill(row, value);
    return row;
  }

  /** Returns all rows to the pool. The selection cannot be used afterwards. */
  void releaseRows() {
    leasesByWidth.values().forEach(RowPool.Lease::releaseRows);
  }

  /** Returns the number of slots above which all slots are computed. */
  int getMaxSparseCount() {
    return slots.length;
  }

  /**
   * Returns the number of one bar's slots above which computing them one by one, with a cache miss
   * for each argument, costs more than computing the row.
   */
  int getMaxScatteredCount() {
    return Math.min(slots.length, 4 + slots.length / 4);
  }

  double[] getNullRow() {
    return nullRow;
  }

  @Override
  public double[] getConstantRow(double value) {
    double[] row = constantRows.get(value);
    if (row == null && constantRows.size() == MAX_CONSTANT_ROW_COUNT) {
      return allocateFilledRow(value);
    }
    if (row == null) {
      row = acquireRow(Lanes.padLength(getWidth()), value);
      constantRows.put(value, row);
    }
    return row;
  }

  void selectAll() {
    usedRowCount = 0;
    tileStart = -1;
    count = getWidth();
  }

  void selectSlots(SlotSet selected) {
    selectAll();
    if (!selected.isFull()) {
      count = selected.getCount();
      selected.copySlots(slots, 0);
    }
  }

  /**
   * Returns the greatest length of a tile, which is 0 if the rows are too narrow for tiles to be of
   * use.
   */
  int getTileLength() {
    return slots.length < MIN_TILE_LENGTH
        ? 0
        : Math.min(MAX_TILE_LENGTH, slots.length & -Lanes.MAX_COUNT);
  }

  /** Selects the consecutive slots from {@code start} on, whose scratch rows stay in the cache. */
  void selectTile(int start) {
    selectCells(Math.min(getTileLength(), getWidth() - start));
    tileStart = start;
  }

  /** Selects scratch rows for at most {@link #getMaxSparseCount} cells of a {@link CellList}. */
  void selectCells(int cellCount) {
    selectAll();
    count = cellCount;
  }

  /** Returns the first slot if the selected slots are consecutive, and otherwise -1. */
  int getFirstSlot() {
    return isDense() ? 0 : tileStart;
  }

  boolean isDense() {
    return count == getWidth();
  }

  @Override
  public int getCount() {
    return count;
  }

  int getSlot(int index) {
    return isDense() ? index : tileStart < 0 ? slots[index] : tileStart + index;
  }

  @Override
  public double[] allocateRow() {
    List<double[]> rows = isDense() ? denseRows : sparseRows;
    if (usedRowCount == rows.size()) {
      rows.add(acquireRow(Lanes.padLength(isDense() ? getWidth() : getMaxSparseCount())));
    }
    return rows.get(usedRowCount++);
  }

  @Override
  public int getUsedRowCount() {
    return usedRowCount;
  }

  @Override
  public void setUsedRowCount(int rowCount) {
    usedRowCount = rowCount;
  }

  /**
   * Returns the selected values of {@code row}, padded and read-only. A global value is repeated.
   */
  double[] gatherRow(double[] row) {
    if (row.length == 1) {
      return allocateFilledRow(row[0]);
    }
    if (isDense()) {
      return row;
    }
    double[] values = allocateRow();
    if (tileStart < 0) {
      Rows.gatherValues(row, slots, values, count);
    } else {
      System.arraycopy(row, tileStart, values, 0, count);
    }
    return values;
  }

  void scatterRow(double[] values, double[] row) {
    if (!isDense() && tileStart < 0) {
      Rows.scatterValues(values, slots, 0, row, count);
    } else {
      System.arraycopy(values, 0, row, Math.max(0, tileStart), count);
    }
  }
}
