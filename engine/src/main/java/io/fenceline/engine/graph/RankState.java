package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.plan.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ranks each group of one bar. It keeps the order of the bars that are young enough to be revised,
 * moves a revised member within it, and rewrites the ranks of the members that it passes.
 */
final class RankState extends GroupedState {
  /** Sorting a member costs about as much as shifting this many. */
  private static final int SHIFTS_PER_SORTED_MEMBER = 32;

  /** Searching one position costs about as much as shifting this many members. */
  private static final int SHIFTS_PER_SEARCHED_POSITION = 8;

  private final RankKernel kernel;
  private final NavigableMap<Long, RankOrder> ordersByBar = new TreeMap<>();
  private final Deque<RankOrder> unusedOrders = new ArrayDeque<>();
  private int partitionGeneration;
  private int newestMemberCount;
  private long newestBar = Long.MIN_VALUE;
  private long maxRevisedAge;
  private boolean wasLastRevisionDense;

  /**
   * The number of moves after which a revision was last abandoned. It grows again with each bar.
   */
  private long maxMovedCount = Integer.MAX_VALUE;

  // For each selected slot: its group, and its positions before and after its move.
  private int[] groups = {};
  private int[] oldPositions = {};
  private int[] newPositions = {};

  RankState(NodeSpec spec, Node.CrossSection node, RankKernel kernel) {
    super(spec, node);
    this.kernel = kernel;
  }

  @Override
  void widenRows() {
    super.widenRows();
    ordersByBar.clear();
    unusedOrders.clear();
    groups = new int[selection.getMaxSparseCount()];
    oldPositions = new int[groups.length];
    newPositions = new int[groups.length];
  }

  @Override
  void computeRow(long bar, double[] result) {
    newestBar = Math.max(newestBar, bar);
    updateMembers(bar);
    // Until the first revision, no order is kept.
    if (maxRevisedAge == 0 && !isGrouped) {
      computeFinalRanks(result);
      return;
    }
    boolean isRenumbered = partitionGeneration != partition.getGeneration();
    partitionGeneration = partition.getGeneration();
    discardOrdersBefore(isRenumbered ? Long.MAX_VALUE : newestBar - maxRevisedAge);
    RankOrder order = ordersByBar.computeIfAbsent(bar, _ -> acquireOrder());
    order.clearGroups();
    for (int group = 1; group <= getGroupCount(); group++) {
      double[] values = members.gatherValues(getGroupSlots(group))[0];
      order.addGroup(members.getSlots(), values, members.getCount(), context.sorter);
    }
    writeAllRanks(order, result);
  }

  /** Ranks without a kept order need no slots, so vectors can move their members. */
  private void computeFinalRanks(double[] result) {
    double[] values = members.compressValues()[0];
    RankOrder order = RankOrder.viewSort(kernel, values, members.getCount(), context.sorter);
    order.writeRanks(
        SINGLE_GROUP, 0, members.getCount(), context.memberSelection.allocateRow(), values);
    members.expandValues(values, result);
  }

  /** Returns the number of ranks of the newest bar, if the keys are not grouped. */
  int getNewestMemberCount() {
    return newestMemberCount;
  }

  @Override
  void appendBar(long bar) {
    super.appendBar(bar);
    newestMemberCount = members.getCount();
  }

  private void discardOrdersBefore(long bar) {
    while (!ordersByBar.isEmpty() && ordersByBar.firstKey() < bar) {
      unusedOrders.push(ordersByBar.pollFirstEntry().getValue());
    }
  }

  private RankOrder acquireOrder() {
    return unusedOrders.isEmpty()
        ? new RankOrder(kernel, selection.acquireRow())
        : unusedOrders.pop();
  }

  private void writeAllRanks(RankOrder order, double[] row) {
    Rows.fillValues(row, Double.NaN);
    double[] scratch = allocateScratchRow();
    for (int group = 1; group <= order.getGroupCount(); group++) {
      order.writeRanks(group, order.getStart(group), order.getEnd(group), scratch, row);
    }
  }

  private double[] allocateScratchRow() {
    context.memberSelection.selectAll();
    return context.memberSelection.allocateRow();
  }

  @Override
  void reviseBar(long bar, SlotSet changedSlots) {
    maxRevisedAge = Math.max(maxRevisedAge, newestBar - bar);
    maxMovedCount++;
    RankOrder order = ordersByBar.get(bar);
    selection.selectSlots(changedSlots);
    if (order == null
        || changedSlots.isFull()
        || hasChangedGroups(bar)
        || changedSlots.getCount() > maxMovedCount
        || !reviseOrder(order, bar)) {
      super.reviseBar(bar, changedSlots);
    }
  }

  /** Returns false, with the ranks unchanged, as soon as sorting again would be faster. */
  private boolean reviseOrder(RankOrder order, long bar) {
    if (wasLastRevisionDense) {
      order.prefetchValues(allocateScratchRow());
    }
    double[] oldRanks = selection.gatherRow(getRow(bar));
    double[] values = selection.gatherRow(arguments[0].getRow(bar));
    findGroups(bar);
    double[] oldValues = locateMembers(order, oldRanks);
    long shiftCount = 0;
    boolean isResized = false;
    for (int index = 0; index < selection.getCount(); index++) {
      if (groups[index] == Partition.NO_GROUP
          || Double.compare(values[index], oldValues[index]) == 0) {
        groups[index] = Partition.NO_GROUP;
        continue;
      }
      boolean wasMember = !Double.isNaN(oldRanks[index]);
      isResized |= !wasMember || Double.isNaN(values[index]);
      shiftCount += reviseMember(order, index, wasMember, values[index]);
      if (shiftCount > (long) SHIFTS_PER_SORTED_MEMBER * selection.getWidth()) {
        maxMovedCount = index;
        return false;
      }
    }
    wasLastRevisionDense =
        isResized || shiftCount > selection.getMaxSparseCount() || !writePassedRanks(order, bar);
    if (wasLastRevisionDense) {
      writeAllRanks(order, getRow(bar));
      changes.openBar(bar).addAllSlots();
    }
    return true;
  }

  private void findGroups(long bar) {
    if (!isGrouped) {
      Arrays.fill(groups, 0, selection.getCount(), SINGLE_GROUP);
      return;
    }
    double[] groupValues = selection.gatherRow(arguments[1].getRow(bar));
    for (int index = 0; index < selection.getCount(); index++) {
      groups[index] = partition.findGroup(groupValues[index]);
    }
  }

  /**
   * Estimates the old positions and returns the old values, in a loop whose cache misses overlap.
   */
  private double[] locateMembers(RankOrder order, double[] oldRanks) {
    double[] oldValues = selection.allocateFilledRow(Double.NaN);
    for (int index = 0; index < selection.getCount(); index++) {
      if (!Double.isNaN(oldRanks[index])) {
        oldPositions[index] = order.findPositionOfRank(groups[index], oldRanks[index]);
        oldValues[index] = order.getValue(oldPositions[index]);
      }
    }
    return oldValues;
  }

  /** Returns the cost, as a number of shifted members. */
  private int reviseMember(RankOrder order, int index, boolean wasMember, double value) {
    int slot = selection.getSlot(index);
    if (!wasMember) {
      order.addMember(groups[index], slot, value);
      return selection.getWidth() / 2;
    }
    int position = order.findPositionOfSlot(slot, oldPositions[index]);
    int searchCost = SHIFTS_PER_SEARCHED_POSITION * Math.abs(position - oldPositions[index]);
    if (Double.isNaN(value)) {
      order.removeMember(groups[index], position);
      return searchCost + selection.getWidth() / 2;
    }
    oldPositions[index] = position;
    newPositions[index] = order.moveMember(groups[index], position, value);
    return searchCost + Math.abs(newPositions[index] - position);
  }

  /**
   * Writes the ranks between each move's positions, and of the ties next to them. Returns false as
   * soon as they are too many for a sparse set.
   */
  private boolean writePassedRanks(RankOrder order, long bar) {
    double[] row = getRow(bar);
    double[] scratch = allocateScratchRow();
    SlotSet changed = changes.openBar(bar);
    int writtenCount = 0;
    for (int index = 0; index < selection.getCount(); index++) {
      int group = groups[index];
      if (group == Partition.NO_GROUP) {
        continue;
      }
      int start = order.findTieStart(group, Math.min(oldPositions[index], newPositions[index]));
      int end = order.findTieEnd(group, Math.max(oldPositions[index], newPositions[index]));
      writtenCount += end - start;
      if (writtenCount > selection.getMaxSparseCount()) {
        return false;
      }
      if (end - start > 1) {
        order.writeRanks(group, start, end, scratch, row);
        for (int position = start; position < end; position++) {
          changed.addSlot(order.getSlot(position));
        }
      }
    }
    return true;
  }
}
