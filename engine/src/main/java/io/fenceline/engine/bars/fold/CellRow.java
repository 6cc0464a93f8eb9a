package io.fenceline.engine.bars.fold;

import java.util.Arrays;

/** Holds, by slot, one aggregate's cells from folds over one bar. Not thread-safe. */
final class CellRow implements CellSink {
  private double[] values = {};

  /** Returns a cell's value, or NaN, and removes it. */
  double takeValue(int slot) {
    if (slot >= values.length) {
      return Double.NaN;
    }
    double value = values[slot];
    values[slot] = Double.NaN;
    return value;
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    if (slot >= values.length) {
      int oldLength = values.length;
      values = Arrays.copyOf(values, slot + 1 + oldLength / 2);
      Arrays.fill(values, oldLength, values.length, Double.NaN);
    }
    values[slot] = value;
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    throw new IllegalStateException("The newest versions have a revision at step offset " + step);
  }
}
