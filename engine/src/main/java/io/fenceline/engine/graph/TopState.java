package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.TopKernel;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;

/**
 * {@code cs_top}. It keeps each retained bar's threshold of each group. A revised key that stays
 * strictly on its side of the threshold changes no other key.
 */
final class TopState extends CrossSectionState {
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

  /** Returns false as soon as a key may have entered or left the n greatest. */
  private boolean reviseSlots(long bar, SlotSet changedSlots) {
    selection.selectSlots(changedSlots);
    double[][] values = readArguments(bar, 0);
    double[] marks = selection.gatherRow(getRow(bar));
    double[] thresholdsByGroup = getThresholds(bar);
    for (int index = 0; index < selection.getCount(); index++) {
      int group = isGrouped ? partition.findGroup(values[1][index]) : SINGLE_GROUP;
      double value = values[0][index];
      if (marks[index] == 1) {
        if (!(value > thresholdsByGroup[group])) {
          return false;
        }
      } else if (Double.isNaN(value) || value < thresholdsByGroup[group]) {
        reviseCell(bar, selection.getSlot(index), Double.isNaN(value) ? value : 0);
      } else if (!isGrouped || !Double.isNaN(values[1][index])) {
        return false;
      }
    }
    return true;
  }
}
