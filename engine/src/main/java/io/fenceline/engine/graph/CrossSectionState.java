package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.CrossSectionKernel.Fit;
import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.kernel.CrossSectionKernel.Transform;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Applies a cross-sectional kernel to each group of one bar. */
final class CrossSectionState extends GroupedState {
  private final CrossSectionKernel kernel;

  CrossSectionState(NodeSpec spec, Node.CrossSection node, CrossSectionKernel kernel) {
    super(spec, node);
    this.kernel = kernel;
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] rows = updateMembers(bar);
    switch (kernel) {
      case Statistic statistic -> applyStatistic(statistic, rows, result);
      case Transform transform -> applyTransform(transform, rows, result);
      case Fit fit when isGrouped -> applyTransform(toTransform(fit), rows, result);
      case Fit fit -> applyFitToRows(fit, rows, result);
    }
  }

  private void applyStatistic(Statistic statistic, double[][] rows, double[] result) {
    double[] valuesByGroup = new double[getGroupCount() + 1];
    Arrays.fill(valuesByGroup, Double.NaN);
    for (int group = 1; group < valuesByGroup.length; group++) {
      int count = members.getSlots(group).size();
      if (count > 0) {
        valuesByGroup[group] =
            Nulls.toFiniteOrNull(statistic.computeValue(members.gatherValues(rows, group), count));
      }
    }
    if (isGrouped) {
      Rows.gatherValues(valuesByGroup, partition.getGroupsBySlot(), result, result.length);
    } else {
      Arrays.fill(result, valuesByGroup[Members.SINGLE_GROUP]);
    }
  }

  private void applyTransform(Transform transform, double[][] rows, double[] result) {
    Arrays.fill(result, Double.NaN);
    for (int group = 1; group <= getGroupCount(); group++) {
      IntArrayList slots = members.getSlots(group);
      if (!slots.isEmpty()) {
        double[][] values = members.gatherValues(rows, group);
        double[] transformed = context.memberSelection.allocateRow();
        transform.apply(values, transformed, slots.size());
        Rows.scatterValues(transformed, slots.elements(), 0, result, slots.size());
      }
    }
  }

  private Transform toTransform(Fit fit) {
    return (values, result, count) -> {
      double[][] sample = context.memberSelection.allocateRows(values.length);
      for (int argument = 0; argument < values.length; argument++) {
        System.arraycopy(values[argument], 0, sample[argument], 0, count);
      }
      fit.fitFunction(sample, count).apply(values, result, count);
    };
  }

  /** A key that is no member has a null argument, so the function gives it null. */
  private void applyFitToRows(Fit fit, double[][] rows, double[] result) {
    int count = members.getSlots(Members.SINGLE_GROUP).size();
    if (count == 0) {
      Arrays.fill(result, Double.NaN);
    } else {
      fit.fitFunction(members.gatherValues(rows, Members.SINGLE_GROUP), count)
          .apply(rows, result, result.length);
    }
  }
}
