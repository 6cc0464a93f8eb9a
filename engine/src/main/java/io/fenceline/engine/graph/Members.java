package io.fenceline.engine.graph;

import io.fenceline.core.segment.BinarySearch;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * For each group, the slots whose arguments are all non-null, in key order. Membership usually
 * differs little from one row to the next, so vectorized loops find the differences and the lists
 * are patched. Not thread-safe.
 */
final class Members {
  /** The group of all keys, if they are not partitioned. */
  static final int SINGLE_GROUP = 1;

  /** A patch costs about as much as listing this many slots. */
  private static final int SLOTS_PER_PATCH = 256;

  private final GraphContext context;
  private final List<IntArrayList> slotsByGroup = new ArrayList<>();
  private final IntArrayList movedSlots = new IntArrayList();
  private int keyCount = -1;

  /** The group of each member, and {@link Partition#NO_GROUP} for the other slots. */
  private int[] memberGroups = {};

  /** Alternates with {@link #memberGroups}. */
  private int[] nextMemberGroups = {};

  Members(GraphContext context) {
    this.context = context;
  }

  /** Lists the members of {@link #SINGLE_GROUP}. */
  void updateMembers(double[][] rows) {
    updateKeyCount();
    Arrays.fill(nextMemberGroups, SINGLE_GROUP);
    updateLists(rows, SINGLE_GROUP);
  }

  void updateMembers(double[][] rows, Partition partition) {
    updateKeyCount();
    System.arraycopy(partition.getGroupsBySlot(), 0, nextMemberGroups, 0, keyCount);
    updateLists(rows, partition.getGroupCount());
  }

  private void updateKeyCount() {
    if (keyCount != context.keys.getKeyCount()) {
      keyCount = context.keys.getKeyCount();
      memberGroups = Arrays.copyOf(memberGroups, keyCount);
      nextMemberGroups = new int[keyCount];
    }
  }

  private void updateLists(double[][] rows, int groupCount) {
    while (slotsByGroup.size() <= groupCount) {
      slotsByGroup.add(new IntArrayList());
    }
    int[] oldGroups = memberGroups;
    memberGroups = nextMemberGroups;
    nextMemberGroups = oldGroups;
    for (double[] row : rows) {
      excludeNulls(row, memberGroups);
    }
    if (findMovedSlots(oldGroups)) {
      movedSlots.forEach(slot -> moveSlot(slot, oldGroups[slot], memberGroups[slot]));
      return;
    }
    slotsByGroup.forEach(IntArrayList::clear);
    if (groupCount == SINGLE_GROUP) {
      listSingleGroup();
    } else {
      listGroups();
    }
  }

  private static void excludeNulls(double[] row, int[] groups) {
    for (int slot = 0; slot < groups.length; slot++) {
      groups[slot] &= Nulls.getValueMask(row[slot]);
    }
  }

  /** Returns false as soon as there are too many to patch the lists. */
  private boolean findMovedSlots(int[] oldGroups) {
    movedSlots.clear();
    for (int slot = 0; movedSlots.size() <= 2 + keyCount / SLOTS_PER_PATCH; slot++) {
      int offset = Arrays.mismatch(oldGroups, slot, keyCount, memberGroups, slot, keyCount);
      if (offset < 0) {
        return true;
      }
      slot += offset;
      movedSlots.add(slot);
    }
    return false;
  }

  private void moveSlot(int slot, int oldGroup, int newGroup) {
    if (oldGroup != Partition.NO_GROUP) {
      getSlots(oldGroup).removeInt(findIndex(getSlots(oldGroup), slot));
    }
    if (newGroup != Partition.NO_GROUP) {
      getSlots(newGroup).add(findIndex(getSlots(newGroup), slot), slot);
    }
  }

  private int findIndex(IntArrayList slots, int slot) {
    return BinarySearch.findFirst(
        0, slots.size(), index -> context.keys.compareSlots(slots.getInt(index), slot) >= 0);
  }

  /** Has no branch, which unpredictable nulls would make several times slower. */
  private void listSingleGroup() {
    IntArrayList list = getSlots(SINGLE_GROUP);
    list.size(keyCount);
    int[] slots = list.elements();
    int count = 0;
    for (int slot : context.keys.getSortedSlots()) {
      slots[count] = slot;
      count += memberGroups[slot];
    }
    list.size(count);
  }

  private void listGroups() {
    for (int slot : context.keys.getSortedSlots()) {
      getSlots(memberGroups[slot]).add(slot);
    }
  }

  IntArrayList getSlots(int group) {
    return slotsByGroup.get(group);
  }

  /** Returns the values of the members of {@code group}, in rows that the next call reuses. */
  double[][] gatherValues(double[][] rows, int group) {
    IntArrayList slots = getSlots(group);
    context.memberSelection.selectAll();
    double[][] values = context.memberSelection.allocateRows(rows.length);
    for (int argument = 0; argument < rows.length; argument++) {
      Rows.gatherValues(rows[argument], slots.elements(), values[argument], slots.size());
    }
    return values;
  }
}
