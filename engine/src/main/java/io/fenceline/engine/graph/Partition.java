package io.fenceline.engine.graph;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * The slots of each non-null value of a row, in key order. Groups such as sectors rarely change, so
 * only the slots whose value differs from the last row's are looked up. Not thread-safe.
 */
final class Partition {
  private static final int NULL_GROUP = 0;

  private final Long2IntOpenHashMap groupsByValue = new Long2IntOpenHashMap();
  private int[] sortedSlots = {};
  private double[] values = {};
  private int[] groupsBySlot = {};
  private List<int[]> groups = List.of();

  List<int[]> partitionSlots(double[] row, int[] currentSortedSlots) {
    // The second condition bounds the number of values that no slot has any more.
    boolean isReset = values.length != row.length || groupsByValue.size() > 2 * groups.size() + 16;
    if (isReset) {
      groupsByValue.clear();
      values = Selection.createRow(row.length, Double.NaN);
      groupsBySlot = new int[row.length];
    }
    boolean isChanged = assignGroups(row);
    if (isReset || isChanged || sortedSlots.length != currentSortedSlots.length) {
      sortedSlots = currentSortedSlots;
      groups = listGroups();
    }
    return groups;
  }

  private boolean assignGroups(double[] row) {
    int firstSlot = Arrays.mismatch(values, row);
    for (int slot = firstSlot; slot >= 0 && slot < row.length; slot++) {
      double value = row[slot];
      if (Double.doubleToRawLongBits(value) != Double.doubleToRawLongBits(values[slot])) {
        values[slot] = value;
        groupsBySlot[slot] = Double.isNaN(value) ? NULL_GROUP : findGroup(value);
      }
    }
    return firstSlot >= 0;
  }

  private int findGroup(double value) {
    long bits = Double.doubleToRawLongBits(value + 0.0);
    int group = groupsByValue.get(bits);
    if (group == NULL_GROUP) {
      group = groupsByValue.size() + 1;
      groupsByValue.put(bits, group);
    }
    return group;
  }

  private List<int[]> listGroups() {
    int[] sizes = new int[groupsByValue.size() + 1];
    for (int slot : sortedSlots) {
      sizes[groupsBySlot[slot]]++;
    }
    int[][] slotsByGroup = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
    Arrays.fill(sizes, 0);
    for (int slot : sortedSlots) {
      int group = groupsBySlot[slot];
      slotsByGroup[group][sizes[group]++] = slot;
    }
    return Arrays.stream(slotsByGroup).skip(1).filter(slots -> slots.length > 0).toList();
  }
}
