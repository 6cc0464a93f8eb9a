package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Rows;

/**
 * What a {@link PartMerger} merges into each vector of a state: consecutive ranges of bars, from
 * the oldest on. The rows of a single bar are its arguments, and those of a block are the
 * components of its state. All are padded and read-only.
 *
 * <p>A merger loops over indexes. In {@link RowParts} an index is a key, and all have the same
 * parts. In {@link TileParts} each vector of indexes is another merge for the same keys.
 */
public abstract sealed class Parts permits RowParts, TileParts {
  final int argumentCount;

  Parts(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  final int getArgumentCount() {
    return argumentCount;
  }

  abstract int getFirstPart(int index);

  abstract int getEndPart(int index);

  /** Returns the element of the state's rows that receives the merge of {@code index}. */
  abstract int getTarget(int index);

  /** Returns the element of {@code index} in a part's rows, counted from {@link #getOffset}. */
  abstract int getLane(int index);

  /** Equals {@link #getLane} in a kernel that {@link ReductionKernel#readsBarsInPlace}. */
  abstract int getBarLane(int argument, int index);

  abstract int getOffset(int part);

  abstract int getBarCount(int part);

  abstract boolean isBar(int part);

  /** With more than two arguments, one more row is null where any of them is. */
  abstract double[] getBarRow(int part, int argument);

  abstract double[] getBlockRow(int part, int component);

  /** Writes the additional row of {@link #getBarRow} for the arguments {@code rows}. */
  public static void findNulls(double[][] rows, double[] nulls, int count) {
    Rows.fillValues(nulls, 0, count, 0);
    for (double[] row : rows) {
      for (int index = 0; index < count; index++) {
        nulls[index] += row[index] * 0.0;
      }
    }
  }
}
