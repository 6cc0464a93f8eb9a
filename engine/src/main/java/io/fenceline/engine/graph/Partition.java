package io.fenceline.engine.graph;

import io.fenceline.core.segment.BinarySearch;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Numbers the non-null values of a row from 1, as groups, and lists their slots in key order.
 * Groups such as sectors rarely change, so only the slots whose value differs from the last row's
 * are looked up. Not thread-safe.
 */
final class Partition {
  static final int NO_GROUP = 0;

  /** Moving one slot between lists costs about as much as listing this many. */
  private static final int SLOTS_PER_MOVE = 64;

  private final KeySlots keys;
  private final List<IntArrayList> slotsByGroup = new ArrayList<>();

  private final Long2IntOpenHashMap groupsByValue = new Long2IntOpenHashMap();
  private double[] values = {};
  private int[] groupsBySlot = {};

  /** Bounds the number of values that no slot has any more. */
  private int maxGroupCount;

  private int generation;

  /**
   * The groups whose lists the last snapshot does not have. The others are copied before they
   * change.
   */
  private final BitSet unsharedGroups = new BitSet();

  private List<IntArrayList> snapshot = List.of();

  Partition(KeySlots keys) {
    this.keys = keys;
  }

  void assignGroups(double[] row) {
    boolean isReset = values.length != row.length || getGroupCount() > maxGroupCount;
    if (isReset) {
      resetGroups(row.length);
    }
    int remainingMoveCount = isReset ? 0 : 2 + row.length / SLOTS_PER_MOVE;
    for (int slot = Rows.findDifference(values, row, 0);
        slot < row.length;
        slot = Rows.findDifference(values, row, slot + 1)) {
      values[slot] = row[slot];
      int group = Double.isNaN(row[slot]) ? NO_GROUP : findOrAddGroup(row[slot]);
      if (--remainingMoveCount > 0) {
        moveSlot(slot, groupsBySlot[slot], group);
      }
      groupsBySlot[slot] = group;
    }
    if (remainingMoveCount <= 0) {
      listSlots();
    }
    if (isReset) {
      maxGroupCount = 2 * getGroupCount() + 16;
    }
  }

  private void moveSlot(int slot, int oldGroup, int newGroup) {
    if (oldGroup != NO_GROUP) {
      getUnsharedSlots(oldGroup).removeInt(findIndex(getSlots(oldGroup), slot));
    }
    if (newGroup != NO_GROUP) {
      getUnsharedSlots(newGroup).add(findIndex(getSlots(newGroup), slot), slot);
    }
  }

  private int findIndex(IntArrayList slots, int slot) {
    return BinarySearch.findFirst(
        0, slots.size(), index -> keys.compareSlots(slots.getInt(index), slot) >= 0);
  }

  private void listSlots() {
    for (int group = 0; group <= Math.max(getGroupCount(), slotsByGroup.size() - 1); group++) {
      getUnsharedSlots(group).clear();
    }
    for (int slot : keys.getSortedSlots()) {
      getSlots(groupsBySlot[slot]).add(slot);
    }
  }

  IntArrayList getSlots(int group) {
    while (slotsByGroup.size() <= group) {
      slotsByGroup.add(new IntArrayList());
    }
    return slotsByGroup.get(group);
  }

  private IntArrayList getUnsharedSlots(int group) {
    IntArrayList slots = getSlots(group);
    if (!unsharedGroups.get(group)) {
      unsharedGroups.set(group);
      slotsByGroup.set(group, slots.clone());
    }
    return slotsByGroup.get(group);
  }

  /** Returns the slots of each group, in lists that never change. */
  List<IntArrayList> takeSnapshot() {
    if (!unsharedGroups.isEmpty()) {
      unsharedGroups.clear();
      snapshot = List.copyOf(slotsByGroup);
    }
    return snapshot;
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
