package io.fenceline.flow.kernel.aggregate;

/**
 * Divides rows into cells, and lists when rows disappear and appear. A cell is the rows of one key
 * and bar, at least one.
 *
 * <p>All rows start visible. A <em>change</em> hides or shows one row, and belongs to one
 * <em>result</em>. Result {@code c} is the first release of cell {@code c}, and the results from
 * {@link #cellCount} on are revisions, ordered by cell and step. Changes are ordered by result.
 *
 * <p>The engine fills and reuses an instance, and kernels do not change its cells or changes. Not
 * thread-safe.
 */
public final class VersionedCells {
  public int cellCount;

  /** Each cell's first row, and then the end of the last cell. */
  public int[] cellStarts = {};

  public int resultCount;

  /** The number of changes that belong to first releases. All of them hide a row. */
  public int hiddenRowCount;

  public int changeCount;
  public int[] changeRows = {};
  public int[] changeCells = {};
  public int[] changeResults = {};

  /** 1 if the row appears, and -1 if it disappears. */
  public int[] changeSigns = {};

  /** The value of each change's row, while a kernel masks rows. */
  private double[] savedValues = {};

  /** Masks with NaN the rows that first releases lack, until {@link #restoreValues}. */
  void maskHiddenRows(double[] values) {
    if (savedValues.length < changeCount) {
      savedValues = new double[changeRows.length];
    }
    for (int change = 0; change < changeCount; change++) {
      savedValues[change] = values[changeRows[change]];
    }
    for (int change = 0; change < hiddenRowCount; change++) {
      values[changeRows[change]] = Double.NaN;
    }
  }

  /** Returns the masked value of a row after {@code change}. */
  double getNewValue(int change) {
    // A sign of -1 sets all bits, which is a NaN.
    return Double.longBitsToDouble(
        Double.doubleToRawLongBits(savedValues[change]) | (changeSigns[change] >> 1));
  }

  void restoreValues(double[] values) {
    for (int change = 0; change < changeCount; change++) {
      values[changeRows[change]] = savedValues[change];
    }
  }

  /** Tells whether the result of {@code change} has no further change. */
  boolean completesResult(int change) {
    return change + 1 == changeCount || changeResults[change + 1] != changeResults[change];
  }
}
