package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;
import java.util.List;

/** Applies a cross-sectional kernel to each group of one bar. */
final class CrossSectionState extends DerivedState {
  private final CrossSectionKernel kernel;
  private final int valueCount;
  private final Partition partition = new Partition();

  CrossSectionState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    kernel = node.operator().createKernel(node.options(), CrossSectionKernel.class);
    valueCount = node.values().size();
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] rows = getKeyRows(bar, 0);
    context.members.setArguments(Arrays.copyOf(rows, valueCount));
    int[] sortedSlots = context.keys.getSortedSlots();
    Arrays.fill(result, Double.NaN);
    for (int[] group :
        isGrouped()
            ? partition.partitionSlots(rows[valueCount], sortedSlots)
            : List.of(sortedSlots)) {
      int count = context.members.collectMembers(group);
      if (count > 0) {
        switch (kernel) {
          case CrossSectionKernel.Transform transform -> transformMembers(transform, count, result);
          case CrossSectionKernel.Statistic statistic -> fillGroup(statistic, count, group, result);
        }
      }
    }
  }

  private boolean isGrouped() {
    return arguments.length > valueCount;
  }

  private void transformMembers(
      CrossSectionKernel.Transform transform, int count, double[] result) {
    double[] values = context.members.getScratchRow();
    int[] slots = context.members.getSlots();
    transform.apply(context.members.getValues(), values, count);
    for (int index = 0; index < count; index++) {
      result[slots[index]] = Nulls.toFiniteOrNull(values[index]);
    }
  }

  private void fillGroup(
      CrossSectionKernel.Statistic statistic, int count, int[] group, double[] result) {
    Members members = context.members;
    double value =
        Nulls.toFiniteOrNull(
            statistic.computeValue(members.getValues(), members.getScratchRow(), count));
    if (!isGrouped()) {
      Arrays.fill(result, value);
      return;
    }
    for (int slot : group) {
      result[slot] = value;
    }
  }
}
