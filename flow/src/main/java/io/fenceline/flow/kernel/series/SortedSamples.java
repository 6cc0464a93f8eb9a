package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Quantile;
import io.fenceline.flow.kernel.Workspace;
import java.util.Arrays;

/**
 * Samples of equal capacity, each in ascending order with its nulls last. A row holds one position
 * of every sample, so replacing a value in all of them is vectorized. Not thread-safe.
 */
final class SortedSamples implements QuantileSamples {
  /** It does no harm that a number can equal it, because equal values are interchangeable. */
  private static final double NULL_VALUE = Double.MAX_VALUE;

  private final Quantile quantile;
  private final double[][] unsortedRows;
  private final double[][] rows;
  private final double[] sortBuffer;
  private double[] sizes = {};

  SortedSamples(Quantile quantile, double[][] unsortedRows) {
    this.quantile = quantile;
    this.unsortedRows = unsortedRows;
    rows = new double[unsortedRows.length][0];
    sortBuffer = new double[unsortedRows.length];
  }

  @Override
  public void setWidth(int width) {
    Arrays.setAll(rows, position -> Arrays.copyOf(rows[position], width));
    sizes = Arrays.copyOf(sizes, width);
  }

  @Override
  public int getSize(int index) {
    return (int) sizes[index];
  }

  @Override
  public double computeQuantile(int index) {
    int size = getSize(index);
    return quantile.interpolateValues(
        rows[quantile.getLowPosition(size)][index],
        rows[quantile.getHighPosition(size)][index],
        size);
  }

  @Override
  public void loadSample(int index) {
    sizes[index] = 0;
    for (int position = 0; position < rows.length; position++) {
      sortBuffer[position] = toSortable(unsortedRows[position][index]);
      sizes[index] += Nulls.countValue(unsortedRows[position][index]);
    }
    Arrays.sort(sortBuffer);
    for (int position = 0; position < rows.length; position++) {
      rows[position][index] = sortBuffer[position];
    }
  }

  @Override
  public void replaceValue(int index, double removed, double added) {
    double old = toSortable(removed);
    double value = toSortable(added);
    int position = 0;
    while (rows[position][index] < old) {
      position++;
    }
    for (; position > 0 && rows[position - 1][index] > value; position--) {
      rows[position][index] = rows[position - 1][index];
    }
    for (; position < rows.length - 1 && rows[position + 1][index] < value; position++) {
      rows[position][index] = rows[position + 1][index];
    }
    rows[position][index] = value;
    sizes[index] += Nulls.countValue(added) - Nulls.countValue(removed);
  }

  @Override
  public void replaceValues(double[] removed, double[] added, Workspace workspace) {
    double[] old = workspace.allocateRow();
    double[] carried = workspace.allocateRow();
    for (int index = 0; index < sizes.length; index++) {
      old[index] = toSortable(removed[index]);
      carried[index] = toSortable(added[index]);
    }
    for (int index = 0; index < sizes.length; index++) {
      sizes[index] += Nulls.countValue(added[index]) - Nulls.countValue(removed[index]);
    }
    for (int position = 0; position < rows.length - 1; position++) {
      shiftRow(rows[position], rows[position + 1], old, carried);
    }
    System.arraycopy(carried, 0, rows[rows.length - 1], 0, sizes.length);
  }

  /** From the old value on, takes the next row's; then keeps the lesser of that and the carried. */
  private static void shiftRow(double[] row, double[] nextRow, double[] old, double[] carried) {
    for (int index = 0; index < row.length; index++) {
      double value = row[index];
      double selector = (Math.signum(value - old[index]) + 0.5) * Double.POSITIVE_INFINITY;
      double remaining = Math.min(nextRow[index], Math.max(value, selector));
      double inserted = carried[index];
      row[index] = Math.min(remaining, inserted);
      carried[index] = Math.max(remaining, inserted);
    }
  }

  private static double toSortable(double value) {
    return Nulls.replaceIfNull(value + 0.0, NULL_VALUE);
  }
}
