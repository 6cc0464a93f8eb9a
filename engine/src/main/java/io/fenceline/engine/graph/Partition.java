package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Numbers the non-null values of a row from 1, as groups. Groups such as sectors rarely change, so
 * only the slots whose value differs from the last row's are looked up. Not thread-safe.
 */
final class Partition {
  static final int NO_GROUP = 0;

  private final Long2IntOpenHashMap groupsByValue = new Long2IntOpenHashMap();
  private double[] values = {};
  private int[] groupsBySlot = {};

  /** Bounds the number of values that no slot has any more. */
  private int maxGroupCount;

  private int generation;

  void assignGroups(double[] row) {
    boolean isReset = values.length != row.length || getGroupCount() > maxGroupCount;
    if (isReset) {
      resetGroups(row.length);
    }
    for (int slot = Rows.findDifference(values, row, 0);
        slot < row.length;
        slot = Rows.findDifference(values, row, slot + 1)) {
      values[slot] = row[slot];
      groupsBySlot[slot] = Double.isNaN(row[slot]) ? NO_GROUP : findOrAddGroup(row[slot]);
    }
    if (isReset) {
      maxGroupCount = 2 * getGroupCount() + 16;
    }
  }

  int[] getGroupsBySlot() {
    return groupsBySlot;
  }

  private void resetGroups(int width) {
    groupsByValue.clear();
    values = new double[width];
    Arrays.fill(values, Double.NaN);
    groupsBySlot = new int[width];
    generation++;
  }

  private int findOrAddGroup(double value) {
    int group = findGroup(value);
    if (group == NO_GROUP) {
      group = getGroupCount() + 1;
      groupsByValue.put(Double.doubleToRawLongBits(value + 0.0), group);
    }
    return group;
  }

  /** Returns {@link #NO_GROUP} for null, and for a value that this generation has not seen. */
  int findGroup(double value) {
    return groupsByValue.get(Double.doubleToRawLongBits(value + 0.0));
  }

  /** Some of the groups can be empty. */
  int getGroupCount() {
    return groupsByValue.size();
  }

  /** A value keeps its group while the generation is the same. */
  int getGeneration() {
    return generation;
  }
}
