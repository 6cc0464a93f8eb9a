package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Rows;
import java.util.Arrays;

/**
 * What a {@link ReductionKernel} merges into each vector of a state: consecutive ranges of bars,
 * from the oldest on. The rows of a single bar are its arguments, and those of a block are the
 * components of its state. All are padded and read-only.
 *
 * <p>A kernel loops over indexes. In {@link RowParts} an index is a key, and all have the same
 * parts. In {@link TileParts} each vector of indexes is another merge for the same keys. The
 * accessors are final and have no branch, so that one compiled kernel serves both. Not thread-safe.
 */
public abstract sealed class Parts permits RowParts, TileParts {
  static final int LEVEL_BIT_COUNT = 5;

  /** A merge is its first part, its end part and the index of its state. */
  static final int MERGE_LENGTH = 3;

  private static final int LEVEL_MASK = (1 << LEVEL_BIT_COUNT) - 1;
  private static final int LANE_BIT_COUNT = 3;

  final int argumentCount;

  // A bar's value of an argument for a lane is at the part's offset + barOffset + (lane & barMask).
  final int[] barOffsets;
  final int[] barMasks;

  /** For each part, {@link #encodePart}. */
  int[] codes = {};

  int[] merges = new int[MERGE_LENGTH];

  // The rows of a part start at its index times the stride.
  double[][] barRows = {};
  double[][] blockRows = {};
  final int stride;

  /** The bits of an index that select the lane. The others select the merge. */
  private final int laneMask;

  Parts(int argumentCount, int stride, int laneMask) {
    this.argumentCount = argumentCount;
    this.stride = stride;
    this.laneMask = laneMask;
    barOffsets = new int[argumentCount + 1];
    barMasks = new int[argumentCount + 1];
    Arrays.fill(barMasks, -1);
  }

  /** Encodes a part of 2^level bars, which is the vector {@code vectorIndex} of its rows. */
  static int encodePart(int vectorIndex, int level) {
    return vectorIndex << LEVEL_BIT_COUNT | level;
  }

  final int getArgumentCount() {
    return argumentCount;
  }

  final int getFirstPart(int index) {
    return merges[getMergePosition(index)];
  }

  final int getEndPart(int index) {
    return merges[getMergePosition(index) + 1];
  }

  /** Returns the element of the state's rows that receives the merge of {@code index}. */
  final int getTarget(int index) {
    return merges[getMergePosition(index) + 2] + (index & laneMask);
  }

  private int getMergePosition(int index) {
    return MERGE_LENGTH * ((index & ~laneMask) >> LANE_BIT_COUNT);
  }

  final int getLane(int index) {
    return index & laneMask;
  }

  /** Equals {@link #getLane} in a kernel that {@link ReductionKernel#readsBarsInPlace}. */
  final int getBarLane(int argument, int index) {
    return barOffsets[argument] + (index & laneMask & barMasks[argument]);
  }

  /** Returns the element of a part's rows that has the lane 0. */
  final int getOffset(int part) {
    return codes[part] >> LEVEL_BIT_COUNT << LANE_BIT_COUNT;
  }

  final int getBarCount(int part) {
    return 1 << codes[part];
  }

  final boolean isBar(int part) {
    return (codes[part] & LEVEL_MASK) == 0;
  }

  /** With more than two arguments, one more row is null where any of them is. */
  final double[] getBarRow(int part, int argument) {
    return barRows[part * stride + argument];
  }

  final double[] getBlockRow(int part, int component) {
    return blockRows[part * stride + component];
  }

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
