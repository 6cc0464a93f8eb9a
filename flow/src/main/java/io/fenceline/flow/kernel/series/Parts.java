package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;
import java.util.Arrays;

/**
 * The consecutive ranges of bars that a {@link ReductionKernel} merges, from the oldest on. The
 * rows of a single bar are its arguments, and those of a block are the components of its state. All
 * are padded and read-only. Not thread-safe.
 */
public final class Parts {
  private static final int VALUES_PER_CACHE_LINE = 8;

  /** The processor prefetches about this many rows that a loop reads side by side. */
  private static final int MAX_STREAM_COUNT = 24;

  /** Shorter rows are usually still in a cache. */
  private static final int MIN_PREFETCHED_LENGTH = 2048;

  private static final int TILE_LENGTH = 512;

  private final int argumentCount;
  private final int stride;

  private int[] barCounts = {};
  private double[][] rows = {};

  /** See {@link #getRunEnd}. */
  private int[] runEnds = {};

  // A bar's value of an argument for the element i of a state is at the index offset + (i & mask).
  private final int[] barOffsets;
  private final int[] barMasks;

  /** The rows of the single bars by argument, and those of their nulls. */
  private final double[][][] barRows;

  private int partCount;
  private int rowCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the loads.
  private long prefetchedBits;

  public Parts(int argumentCount, int componentCount) {
    this.argumentCount = argumentCount;
    stride = componentCount;
    barOffsets = new int[argumentCount + 1];
    barMasks = new int[argumentCount + 1];
    Arrays.fill(barMasks, -1);
    barRows = new double[argumentCount + 1][0][];
  }

  public void clear() {
    partCount = 0;
    rowCount = 0;
  }

  /** Adds a part, and returns its index. The caller then sets its rows. */
  public int addPart(int barCount) {
    if (partCount == barCounts.length) {
      barCounts = Arrays.copyOf(barCounts, 2 * partCount + 8);
      rows = Arrays.copyOf(rows, barCounts.length * stride);
      runEnds = Arrays.copyOf(runEnds, barCounts.length);

      Arrays.setAll(barRows, argument -> Arrays.copyOf(barRows[argument], barCounts.length));
    }

    barCounts[partCount] = barCount;
    rowCount += barCount == 1 ? argumentCount : stride;
    return partCount++;
  }

  public void setRow(int part, int index, double[] row) {
    rows[part * stride + index] = row;
    if (isBar(part) && index < barRows.length) {
      barRows[index][part] = row;
    }
  }

  /**
   * Tells where the values of {@code argument} start in the rows of single bars. If it is global,
   * one vector serves all keys. See {@link ReductionKernel#readsBarsInPlace}.
   */
  public void setBarLayout(int argument, int offset, boolean isGlobal) {
    barOffsets[argument] = offset;
    barMasks[argument] = isGlobal ? 0 : -1;
  }

  /** Merges the parts of the workspace's keys into the padded rows of {@code state}. */
  public void mergeInto(
      double[][] state, ReductionKernel kernel, boolean skipsNulls, Workspace workspace) {
    int count = workspace.getCount();
    if (argumentCount > 2) {
      addNullRows(workspace);
    }

    findRuns();
    if (rowCount <= MAX_STREAM_COUNT || count < MIN_PREFETCHED_LENGTH) {
      kernel.mergeParts(this, skipsNulls, state, 0, count);
      return;
    }
    for (int start = 0; start < count; start += TILE_LENGTH) {
      int end = Math.min(count, start + TILE_LENGTH);
      prefetchRows(start, end);
      kernel.mergeParts(this, skipsNulls, state, start, end);
    }
  }

  /** Completes the parts for {@link #getRunEnd}. */
  void findRuns() {
    for (int part = partCount - 1, end = partCount; part >= 0; part--) {
      end = isBar(part) ? end : part;
      runEnds[part] = end;
    }
  }

  /** Loads a tile of one row after another, which is 1.6 times as fast as all side by side. */
  private void prefetchRows(int start, int end) {
    long bits = 0;
    for (int part = 0; part < partCount; part++) {
      for (int row = 0; row < (isBar(part) ? argumentCount : stride); row++) {
        double[] values = getRow(part, row);
        for (int index = start;
            index < end && (!isBar(part) || barMasks[row] != 0);
            index += VALUES_PER_CACHE_LINE) {
          bits ^= Double.doubleToRawLongBits(values[index]);
        }
      }
    }
    prefetchedBits = bits;
  }

  /** Gives each single bar one more row, which is null where any argument is. */
  private void addNullRows(Workspace workspace) {
    for (int part = 0; part < partCount; part++) {
      if (isBar(part)) {
        double[] nulls = workspace.allocateFilledRow(0);
        for (int argument = 0; argument < argumentCount; argument++) {
          propagateNulls(getRow(part, argument), nulls, workspace.getCount());
        }
        setRow(part, argumentCount, nulls);
      }
    }
  }

  private static void propagateNulls(double[] source, double[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] += source[index] * 0.0;
    }
  }

  int getArgumentCount() {
    return argumentCount;
  }

  int getPartCount() {
    return partCount;
  }

  int getBarCount(int part) {
    return barCounts[part];
  }

  boolean isBar(int part) {
    return barCounts[part] == 1;
  }

  /** Returns the first part from {@code part} on that is a block, or else the number of parts. */
  int getRunEnd(int part) {
    return runEnds[part];
  }

  /** Returns the rows of an argument by part. Only those of single bars are defined. */
  double[][] getBarRows(int argument) {
    return barRows[argument];
  }

  int getBarIndex(int argument, int index) {
    return barOffsets[argument] + (index & barMasks[argument]);
  }

  double[] getRow(int part, int index) {
    return rows[part * stride + index];
  }
}
