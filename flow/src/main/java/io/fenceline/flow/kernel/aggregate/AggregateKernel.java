package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.operator.Kernel;

/** Computes an aggregate. NaN is null, and the engine turns any non-finite result into null. */
public sealed interface AggregateKernel extends Kernel {

  /**
   * Reduces the records of one key and bar. {@code values[from, to)} is in (event time, record id)
   * order, with NaN for each record version that is skipped or not visible.
   *
   * <p>Invariant: a result depends only on the sequence of the non-NaN values, never on their
   * indexes or on earlier calls. An instance is confined to one thread.
   */
  non-sealed interface Fold extends AggregateKernel {
    double fold(double[] values, int from, int to);

    /** Computes every result of {@code cells}. {@code values} is unchanged afterwards. */
    default void foldCells(double[] values, VersionedCells cells, double[] results) {
      cells.maskHiddenRows(values);
      int change = cells.hiddenRowCount;
      for (int cell = 0; cell < cells.cellCount; cell++) {
        int from = cells.cellStarts[cell];
        int to = cells.cellStarts[cell + 1];
        results[cell] = fold(values, from, to);
        for (; change < cells.changeCount && cells.changeCells[change] == cell; change++) {
          int row = cells.changeRows[change];
          replace(values[row], cells.getNewValue(change));
          values[row] = cells.getNewValue(change);
          if (cells.completesResult(change)) {
            results[cells.changeResults[change]] = refold(values, from, to);
          }
        }
      }
      cells.restoreValues(values);
    }

    /** Notes that one element of the last folded range has changed. */
    default void replace(double oldValue, double newValue) {}

    /** Returns what {@link #fold} would now return for the last folded range. */
    default double refold(double[] values, int from, int to) {
      return fold(values, from, to);
    }
  }

  /** Derives a value from the last record that is less than {@code max_age} before the bar end. */
  enum Latest implements AggregateKernel {
    VALUE,
    AGE;

    public double computeValue(double recordValue, long ageNanos) {
      return this == VALUE ? recordValue : ageNanos / 1e9;
    }
  }
}
