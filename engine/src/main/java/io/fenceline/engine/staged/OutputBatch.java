package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.Workspace;
import java.util.ArrayList;
import java.util.List;

/**
 * The base values and revisions that one call of a kernel computes, as if they were the keys of a
 * row. Its scratch rows fit the level 1 cache. Not thread-safe.
 */
final class OutputBatch implements Workspace {
  static final int CAPACITY = 64;

  /** See {@link TileSeries#storeVector}. */
  private final int[] targets = new int[CAPACITY];

  private final List<double[]> rows = new ArrayList<>();
  private int vectorCount;
  private int usedRowCount;

  /** Without revisions, the bars are consecutive. */
  private boolean hasRevisions;

  static double[] createRow() {
    return new double[CAPACITY * Tiles.WIDTH];
  }

  /** Returns the position of the new output in the batch, which must not be full. */
  int addOutput(int target) {
    hasRevisions |= target < 0;
    targets[vectorCount] = target;
    return vectorCount++;
  }

  /** Adds the base values of {@code count} consecutive bars, and returns the first position. */
  int addOutputs(int firstBar, int count) {
    for (int index = 0; index < count; index++) {
      targets[vectorCount + index] = firstBar + index;
    }
    vectorCount += count;
    return vectorCount - count;
  }

  int countFreePositions() {
    return CAPACITY - vectorCount;
  }

  boolean isFull() {
    return vectorCount == CAPACITY;
  }

  /** Copies the outputs' {@code values} to {@code series}, and empties the batch. */
  void storeValues(double[] values, TileSeries series) {
    if (!hasRevisions && vectorCount > 0) {
      Tiles.copyVectors(values, 0, series.values, targets[0], vectorCount);
    } else {
      for (int position = 0; position < vectorCount; position++) {
        series.storeVector(values, position, targets[position]);
      }
    }
    hasRevisions = false;
    vectorCount = 0;
    usedRowCount = 0;
  }

  @Override
  public int getCount() {
    return vectorCount * Tiles.WIDTH;
  }

  @Override
  public double[] allocateRow() {
    if (usedRowCount == rows.size()) {
      rows.add(createRow());
    }
    return rows.get(usedRowCount++);
  }
}
