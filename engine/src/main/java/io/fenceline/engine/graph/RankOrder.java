package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.IndexSorter;
import io.fenceline.flow.kernel.OrderStatistics;
import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The members of one bar by group, and in each group by descending value. A position is an index in
 * that order. Equal values are in no particular order. Not thread-safe.
 */
final class RankOrder {
  private final RankKernel kernel;
  private final double[] values;
  private final int[] slots;

  /** Element g is the end of group g and the start of the next. */
  private final IntArrayList groupEnds = IntArrayList.of(0);

  private boolean mayHaveTies;

  /** {@code values} is a row with room for all keys. */
  RankOrder(RankKernel kernel, double[] values) {
    this(kernel, values, new int[values.length]);
  }

  private RankOrder(RankKernel kernel, double[] values, int[] slots) {
    this.kernel = kernel;
    this.values = values;
    this.slots = slots;
  }

  /**
   * Returns one group, whose slots are the indexes of {@code memberValues}. It is valid until the
   * next use of {@code sorter}.
   */
  static RankOrder viewSort(
      RankKernel kernel, double[] memberValues, int count, IndexSorter sorter) {
    int[] indexes = sorter.sortDescending(memberValues, count);
    var order = new RankOrder(kernel, sorter.getSortedValues(), indexes);
    order.groupEnds.add(count);
    order.mayHaveTies = sorter.hasTies();
    return order;
  }

  void clearGroups() {
    groupEnds.size(1);
    mayHaveTies = false;
  }

  /** Adds the next group. */
  void addGroup(int[] memberSlots, double[] memberValues, int count, IndexSorter sorter) {
    copySlots(memberSlots, sorter.sortDescending(memberValues, count), groupEnds.topInt(), count);
    int start = groupEnds.topInt();
    System.arraycopy(sorter.getSortedValues(), 0, values, start, count);
    groupEnds.add(start + count);
    mayHaveTies |= sorter.hasTies();
  }

  private void copySlots(int[] memberSlots, int[] order, int start, int count) {
    for (int index = 0; index < count; index++) {
      slots[start + index] = memberSlots[order[index]];
    }
  }

  int getGroupCount() {
    return groupEnds.size() - 1;
  }

  int getStart(int group) {
    return groupEnds.getInt(group - 1);
  }

  int getEnd(int group) {
    return groupEnds.getInt(group);
  }

  int getSlot(int position) {
    return slots[position];
  }

  double getValue(int position) {
    return values[position];
  }

  /** Loads the values into the cache, which costs less than the misses of many long searches. */
  void prefetchValues(double[] scratch) {
    System.arraycopy(values, 0, scratch, 0, groupEnds.topInt());
  }

  /** Returns the position of one of the members of {@code group} that have {@code rank}. */
  int findPositionOfRank(int group, double rank) {
    return getStart(group) + kernel.findPosition(rank, getEnd(group) - getStart(group));
  }

  /** Searches outwards from {@code estimate} for the position of the member {@code slot}. */
  int findPositionOfSlot(int slot, int estimate) {
    int last = groupEnds.topInt() - 1;
    for (int low = Math.min(estimate, last), high = low; low >= 0 || high <= last; low--, high++) {
      if (low >= 0 && slots[low] == slot) {
        return low;
      }
      if (high <= last && slots[high] == slot) {
        return high;
      }
    }
    throw new IllegalStateException("slot=%s has a rank, but is not a member".formatted(slot));
  }

  /** Gives the member at {@code position} another value, and returns its new position. */
  int moveMember(int group, int position, double value) {
    int slot = slots[position];
    int start = getStart(group);
    int last = getEnd(group) - 1;
    int target = position;
    if (position > start && values[position - 1] < value) {
      target = findLastPassed(position, -1, position - start, value);
      shiftMembers(target, position, 1);
    } else if (position < last && values[position + 1] > value) {
      target = findLastPassed(position, 1, last - position, value);
      shiftMembers(position + 1, target + 1, -1);
    }
    values[target] = value;
    slots[target] = slot;
    mayHaveTies |=
        (target > start && values[target - 1] == value)
            || (target < last && values[target + 1] == value);
    return target;
  }

  /**
   * Finds by galloping the last position that {@code value} passes in {@code direction}, which is 1
   * or -1. It passes at least the neighbor of {@code position}.
   */
  private int findLastPassed(int position, int direction, int maxDistance, double value) {
    int distance = 1;
    while (2 * distance <= maxDistance
        && direction * (values[position + direction * 2 * distance] - value) > 0) {
      distance *= 2;
    }
    for (int stride = distance / 2; stride > 0; stride /= 2) {
      int tested = Math.min(distance + stride, maxDistance);
      double testedValue = values[position + direction * tested];
      distance +=
          (tested - distance)
              * OrderStatistics.countIfLess(direction * value, direction * testedValue);
    }
    return position + direction * distance;
  }

  void removeMember(int group, int position) {
    shiftMembers(position + 1, groupEnds.topInt(), -1);
    resizeGroup(group, -1);
  }

  void addMember(int group, int slot, double value) {
    int position = getEnd(group);
    shiftMembers(position, groupEnds.topInt(), 1);
    resizeGroup(group, 1);
    slots[position] = slot;
    moveMember(group, position, value);
  }

  private void resizeGroup(int group, int difference) {
    int[] ends = groupEnds.elements();
    for (int each = group; each < groupEnds.size(); each++) {
      ends[each] += difference;
    }
  }

  private void shiftMembers(int start, int end, int distance) {
    System.arraycopy(values, start, values, start + distance, end - start);
    System.arraycopy(slots, start, slots, start + distance, end - start);
  }

  /** Returns the first position of the equal values that precede {@code position} in its group. */
  int findTieStart(int group, int position) {
    if (!mayHaveTies || position == getStart(group)) {
      return position;
    }
    int start = position - 1;
    while (start > getStart(group) && values[start - 1] == values[start]) {
      start--;
    }
    return start;
  }

  /** Returns the end of the equal values that follow {@code position} in its group. */
  int findTieEnd(int group, int position) {
    return mayHaveTies && position + 1 < getEnd(group)
        ? findRunEnd(position + 1, getEnd(group))
        : position + 1;
  }

  private int findRunEnd(int start, int limit) {
    int end = start + 1;
    while (end < limit && values[end] == values[start]) {
      end++;
    }
    return end;
  }

  /** Writes the ranks of the positions [start, end) of a group, which must not divide a tie. */
  void writeRanks(int group, int start, int end, double[] scratch, double[] row) {
    int firstPosition = start - getStart(group);
    int groupSize = getEnd(group) - getStart(group);
    kernel.computeRanks(firstPosition, groupSize, scratch, end - start);
    for (int tie = mayHaveTies ? Rows.findNonDescending(values, start, end) : end, tieEnd;
        tie < end;
        tie = Rows.findNonDescending(values, tieEnd, end)) {
      tieEnd = findRunEnd(tie, end);
      kernel.averageRanks(firstPosition, groupSize, scratch, tie - start, tieEnd - start);
    }
    Rows.scatterValues(scratch, slots, start, row, end - start);
  }
}
