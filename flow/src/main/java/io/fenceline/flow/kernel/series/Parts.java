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
  private int partCount;
  private int rowCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the loads.
  private long prefetchedBits;

  public Parts(int argumentCount, int componentCount) {
    this.argumentCount = argumentCount;
    stride = componentCount;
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
    }
    barCounts[partCount] = barCount;
    rowCount += barCount == 1 ? argumentCount : stride;
    return partCount++;
  }

  public void setRow(int part, int index, double[] row) {
    rows[part * stride + index] = row;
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
        double[] values = getRow(part, row);
        for (int index = start; index < end; index += VALUES_PER_CACHE_LINE) {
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

  double[] getRow(int part, int index) {
    return rows[part * stride + index];
  }
}
