package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;
import java.util.Arrays;

/** The parts of one merge for many keys. Each part has its own rows. Not thread-safe. */
public final class RowParts extends Parts {
  private static final int VALUES_PER_CACHE_LINE = 8;

  /** The processor prefetches about this many rows that a loop reads side by side. */
  private static final int MAX_STREAM_COUNT = 24;

  /** Shorter rows are usually still in a cache. */
  private static final int MIN_PREFETCHED_LENGTH = 2048;

  private static final int TILE_LENGTH = 512;

  private final int stride;

  // A bar's value of an argument for the element i of a state is at the index offset + (i & mask).
  private final int[] barOffsets;
  private final int[] barMasks;

  private int[] barCounts = {};
  private double[][] rows = {};
  private int partCount;
  private int rowCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the loads.
  private long prefetchedBits;

  public RowParts(int argumentCount, int componentCount) {
    super(argumentCount);
    stride = componentCount;
    barOffsets = new int[argumentCount + 1];
    barMasks = new int[argumentCount + 1];
    Arrays.fill(barMasks, -1);
  }

  public void clear() {
    partCount = 0;
    rowCount = 0;
  }

  /** Adds a part of 2^level bars, and returns its index. The caller then sets its rows. */
  public int addPart(int level) {
    if (partCount == barCounts.length) {
      barCounts = Arrays.copyOf(barCounts, 2 * partCount + 8);
      rows = Arrays.copyOf(rows, barCounts.length * stride);
    }
    barCounts[partCount] = 1 << level;
    rowCount += level == 0 ? argumentCount : stride;

    return partCount++;
  }

  public void setRow(int part, int index, double[] row) {
    rows[part * stride + index] = row;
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

  /** Loads a tile of one row after another, which is 1.6 times as fast as all side by side. */
  private void prefetchRows(int start, int end) {
    long bits = 0;
    for (int part = 0; part < partCount; part++) {
      for (int row = 0; row < (isBar(part) ? argumentCount : stride); row++) {
        double[] values = getBlockRow(part, row);
        for (int index = start;
            index < end && (!isBar(part) || barMasks[row] != 0);
            index += VALUES_PER_CACHE_LINE) {
          bits ^= Double.doubleToRawLongBits(values[index]);
        }
      }
    }
    prefetchedBits = bits;
  }

  private void addNullRows(Workspace workspace) {
    for (int part = 0; part < partCount; part++) {
      if (isBar(part)) {
        double[] nulls = workspace.allocateRow();
        findNulls(
            Arrays.copyOfRange(rows, part * stride, part * stride + argumentCount),
            nulls,
            workspace.getCount());
        setRow(part, argumentCount, nulls);
      }
    }
  }

  @Override
  int getFirstPart(int index) {
    return 0;
  }

  @Override
  int getEndPart(int index) {
    return partCount;
  }

  @Override
  int getTarget(int index) {
    return index;
  }

  @Override
  int getLane(int index) {
    return index;
  }

  @Override
  int getBarLane(int argument, int index) {
    return barOffsets[argument] + (index & barMasks[argument]);
  }

  @Override
  int getOffset(int part) {
    return 0;
  }

  @Override
  int getBarCount(int part) {
    return barCounts[part];
  }

  @Override
  boolean isBar(int part) {
    return barCounts[part] == 1;
  }

  @Override
  double[] getBarRow(int part, int argument) {
    return rows[part * stride + argument];
  }

  @Override
  double[] getBlockRow(int part, int component) {
    return rows[part * stride + component];
  }
}
