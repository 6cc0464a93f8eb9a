package io.fenceline.engine.graph;

import io.fenceline.core.segment.BinarySearch;
import io.fenceline.flow.kernel.IndexSorter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The members of one group at one bar, by descending value and then in key order. A revision of a
 * few values is merged into the order, which is several times faster than sorting again. Not
 * thread-safe.
 */
final class SortedMembers {
  final double[] values;
  final int[] slots;
  private int count;

  /** {@code capacity} is the number of keys in the group. */
  SortedMembers(Members members, int count, IndexSorter sorter, int capacity) {
    this.count = count;
    values = new double[capacity];
    slots = new int[capacity];
    double[] unsortedValues = members.getValues()[0];
    int[] unsortedSlots = members.getSlots();
    int[] order = sorter.sortDescending(unsortedValues, count);
    for (int index = 0; index < count; index++) {
      values[index] = unsortedValues[order[index]];
      slots[index] = unsortedSlots[order[index]];
    }
  }

  int getCount() {
    return count;
  }

  void removeSlots(SlotSet removed) {
    int keptCount = 0;
    for (int start = 0, end; start < count; start = end + 1) {
      end = findMember(removed, start);
      moveMembers(start, end, keptCount - start);
      keptCount += end - start;
    }
    count = keptCount;
  }

  private int findMember(SlotSet set, int start) {
    for (int index = start; index < count; index++) {
      if (set.hasSlot(slots[index])) {
        return index;
      }
    }
    return count;
  }

  /** Adds slots that are not members, with their non-null values in {@code row}. */
  void insertSlots(IntArrayList inserted, double[] row, GraphContext context) {
    double[] insertedValues = new double[inserted.size()];
    Selection.gatherValues(row, inserted.elements(), insertedValues, inserted.size());
    int[] order = context.sorter.sortDescending(insertedValues, inserted.size());
    for (int index = 0; index < inserted.size(); index++) {
      order[index] = inserted.getInt(order[index]);
    }
    // Only equal values are still out of order.
    IntArrays.mergeSort(
        order,
        0,
        inserted.size(),
        (left, right) ->
            row[left] == row[right]
                ? context.keys.compareSlots(left, right)
                : Double.compare(row[right], row[left]),
        Arrays.copyOf(order, inserted.size()));
    int end = count;
    for (int index = inserted.size() - 1; index >= 0; index--) {
      int slot = order[index];
      int start = findPosition(row[slot], slot, end, context.keys);
      moveMembers(start, end, index + 1);
      values[start + index] = row[slot];
      slots[start + index] = slot;
      end = start;
    }
    count += inserted.size();
  }

  /** Scans back from {@code end}. A binary search costs more, in mispredicted branches. */
  private int findPosition(double value, int slot, int end, KeySlots keys) {
    int position = end;
    while (position > 0 && values[position - 1] < value) {
      position--;
    }
    if (position == 0 || values[position - 1] > value) {
      return position;
    }
    return BinarySearch.findFirst(
        0, position, index -> values[index] == value && keys.compareSlots(slots[index], slot) > 0);
  }

  private void moveMembers(int start, int end, int distance) {
    System.arraycopy(values, start, values, start + distance, end - start);
    System.arraycopy(slots, start, slots, start + distance, end - start);
  }
}
