package io.fenceline.flow.kernel;

/** The scratch memory of one kernel call, whose rows have an element for each selected key. */
public interface Workspace {
  /** Returns a workspace for one element, such as the state of a cross-section. */
  static Workspace createScalar() {
    return new Workspace() {
      @Override
      public int getCount() {
        return 1;
      }

      @Override
      public double[] allocateRow() {
        return new double[Lanes.MAX_COUNT];
      }
    };
  }

  /** Returns the number of elements in use. A row can be longer. */
  int getCount();

  /** Returns a row of undefined values, which the kernel must not retain. */
  double[] allocateRow();

  /** Returns the number of allocated rows, if the workspace reuses rows. */
  default int getUsedRowCount() {
    return 0;
  }

  /** Frees the rows that were allocated since {@link #getUsedRowCount} was {@code rowCount}. */
  default void setUsedRowCount(int rowCount) {}

  default double[] copyRow(double[] row) {
    double[] copy = allocateRow();
    System.arraycopy(row, 0, copy, 0, getCount());
    return copy;
  }

  default double[] allocateFilledRow(double value) {
    double[] row = allocateRow();
    Rows.fillValues(row, 0, getCount(), value);
    return row;
  }

  /** Returns a read-only row whose elements equal {@code value}. */
  default double[] getConstantRow(double value) {
    return allocateFilledRow(value);
  }

  default double[][] allocateRows(int rowCount) {
    double[][] rows = new double[rowCount][];
    for (int index = 0; index < rowCount; index++) {
      rows[index] = allocateRow();
    }
    return rows;
  }
}
