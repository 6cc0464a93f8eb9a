package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;
import java.util.Arrays;

/**
 * The consecutive ranges of bars that a {@link ReductionKernel} merges, from the oldest on. The
 * rows of a single bar are its arguments, and those of a block are the components of its state. All
 * are padded and read-only. Not thread-safe.
 */
public final class Parts {
  private final int argumentCount;
  private final int stride;
  private final Workspace workspace;
  private int[] barCounts = {};
  private double[][] rows = {};
  private int partCount;

  public Parts(int argumentCount, int componentCount, Workspace workspace) {
    this.workspace = workspace;
    this.argumentCount = argumentCount;
    stride = componentCount;
  }

  public void clear() {
    partCount = 0;
  }

  /** Adds a part, and returns its index. The caller then sets its rows. */
  public int addPart(int barCount) {
    if (partCount == barCounts.length) {
      barCounts = Arrays.copyOf(barCounts, 2 * partCount + 8);
      rows = Arrays.copyOf(rows, barCounts.length * stride);
    }
    barCounts[partCount] = barCount;
    return partCount++;
  }

  public void setRow(int part, int index, double[] row) {
    rows[part * stride + index] = row;
  }

  /** Returns the owner of the scratch rows among the parts. */
  Workspace getWorkspace() {
    return workspace;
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
