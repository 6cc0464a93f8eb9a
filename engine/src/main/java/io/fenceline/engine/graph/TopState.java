package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;

/**
 * {@code cs_top}. It keeps each retained bar's threshold of each group. A revised key that stays
 * strictly on its side of the threshold changes no other key, and one that crosses it changes the
 * key next to it.
 */
final class TopState extends CrossSectionState {
  /** Selecting again costs about as much as moving the threshold past this many keys. */
  private static final int MAX_MOVE_COUNT = 8;

  private final TopKernel kernel;

  /** By bar modulo their number, and by group. An unknown threshold is NaN. */
  private final double[][] thresholds;

  private int partitionGeneration;

  TopState(NodeSpec spec, Node.CrossSection node, TopKernel kernel) {
    super(spec, node, kernel);
    this.kernel = kernel;
    thresholds = new double[retention + 1][0];
  }

  @Override
  void computeRow(long bar, double[] result) {
    Arrays.fill(getThresholds(bar), Double.NaN);
    super.computeRow(bar, result);
  }

  @Override
  void computeGroup(long bar, int group, double[] result) {
    super.computeGroup(bar, group, result);
    getThresholds(bar)[group] = members.getCount() == 0 ? Double.NaN : kernel.getThreshold();
  }

  private double[] getThresholds(long bar) {
    if (partitionGeneration != partition.getGeneration()) {
      partitionGeneration = partition.getGeneration();
      Arrays.fill(thresholds, new double[0]);
    }
    int index = Math.floorMod(bar, thresholds.length);
    int oldLength = thresholds[index].length;
    if (oldLength <= getGroupCount()) {
      thresholds[index] = Arrays.copyOf(thresholds[index], getGroupCount() + 1);
      Arrays.fill(thresholds[index], oldLength, getGroupCount() + 1, Double.NaN);
    }
    return thresholds[index];
  }

  @Override
  void reviseBar(long bar, SlotSet changedSlots) {
    if (changedSlots.isFull() || hasChangedGroups(bar) || !reviseSlots(bar, changedSlots)) {
      super.reviseBar(bar, changedSlots);
    }
  }

  /** Returns false if the bar must be selected again. */
  private boolean reviseSlots(long bar, SlotSet changedSlots) {
    selection.selectSlots(changedSlots);
    double[][] values = readArguments(bar, 0);
    double[] marks = selection.gatherRow(getRow(bar));
    double[] thresholdsByGroup = getThresholds(bar);
    int surplus = 0;
    for (int index = 0; index < selection.getCount(); index++) {
      if (isGrouped && Double.isNaN(values[1][index])) {
        continue;
      }
      double threshold =
          thresholdsByGroup[isGrouped ? partition.findGroup(values[1][index]) : SINGLE_GROUP];
      double value = values[0][index];
      int change = (value > threshold ? 1 : 0) - (marks[index] == 1 ? 1 : 0);
      if (value == threshold
          || Double.isNaN(threshold)
          || (change != 0 && (isGrouped || Double.isInfinite(threshold)))) {
        return false;
      }
      surplus += change;
      reviseCell(
          bar, selection.getSlot(index), Double.isNaN(value) ? value : value > threshold ? 1 : 0);
    }
    return Math.abs(surplus) <= MAX_MOVE_COUNT && moveThreshold(bar, surplus);
  }

  /**
   * Unmarks the {@code surplus} least marked keys, or marks the greatest others if it is negative.
   */
  private boolean moveThreshold(long bar, int surplus) {
    int mark = surplus > 0 ? 1 : 0;
    double[] values = arguments[0].getRow(bar);
    for (int remainingCount = Math.abs(surplus); remainingCount > 0; remainingCount--) {
      double boundary = TopKernel.findBoundary(values, getRow(bar), mark);
      int slot = Rows.findValue(values, 0, boundary);
      // Only the order of the keys can resolve a tie.
      if (slot == values.length || Rows.findValue(values, slot + 1, boundary) < values.length) {
        return false;
      }
      reviseCell(bar, slot, 1 - mark);
      getThresholds(bar)[SINGLE_GROUP] = boundary;
    }
    return true;
  }
}
