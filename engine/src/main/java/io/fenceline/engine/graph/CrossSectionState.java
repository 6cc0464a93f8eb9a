package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.CrossSectionKernel.Fit;
import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.kernel.CrossSectionKernel.Transform;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.SlopeKernel;
import io.fenceline.flow.kernel.SumKernel;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Applies a cross-sectional kernel to each group of one bar. */
class CrossSectionState extends GroupedState {
  private final CrossSectionKernel kernel;
  private final BitSet revisedGroups = new BitSet();
  private final @Nullable SharedSlopes sharedSlopes;
  private final @Nullable GroupSums sums;

  CrossSectionState(NodeSpec spec, Node.CrossSection node, CrossSectionKernel kernel) {
    super(spec, node);
    this.kernel = kernel;
    sharedSlopes =
        kernel instanceof SlopeKernel slope
            ? context.sharedSlopes.computeIfAbsent(
                new SharedSlopes.Key(slope.fitter(), spec.arguments(), isGrouped),
                _ -> new SharedSlopes())
            : null;
    sums =
        kernel instanceof SumKernel sum
                && retention > 0
                && spec.barNumbers() == null
                && arguments[0].selection == context.keySelection
            ? new GroupSums(sum, this)
            : null;
  }

  @Override
  void widenRows() {
    super.widenRows();
    if (sums != null) {
      sums.discardSums();
    }
  }

  @Override
  void invalidateCaches() {
    super.invalidateCaches();
    if (sums != null) {
      sums.reviseSums();
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] rows = updateMembers(bar);
    if (!isGrouped && kernel instanceof Statistic statistic) {
      Rows.fillValues(result, computeStatistic(statistic, bar, SINGLE_GROUP));
    } else if (!isGrouped && kernel instanceof Fit fit) {
      applyFitToRows(fit, rows, result);
    } else {
      Rows.fillValues(result, Double.NaN);
      for (int group = 1; group <= getGroupCount(); group++) {
        computeGroup(bar, group, result);
      }
    }
  }

  /** Recomputes only the groups of the changed slots, unless those can have changed their group. */
  @Override
  void reviseBar(long bar, SlotSet changedSlots) {
    if (!canReviseGroups(bar, changedSlots)) {
      super.reviseBar(bar, changedSlots);
      return;
    }
    findRevisedGroups(bar, changedSlots);
    double[] row = getRow(bar);
    selection.selectAll();
    double[] values = selection.allocateRow();
    for (int index = 0; index < changedSlots.getCount() && kernel instanceof Fit; index++) {
      // The slot may be no member any more.
      row[changedSlots.getSlot(index)] = Double.NaN;
    }
    for (int group = revisedGroups.nextSetBit(1);
        group > 0;
        group = revisedGroups.nextSetBit(group + 1)) {
      IntArrayList slots = getGroupSlots(group);
      if (kernel instanceof Statistic statistic) {
        reviseStatistic(bar, slots, computeStatistic(statistic, bar, group));
      } else if (kernel instanceof Fit) {
        // Another fit changes nearly all members, so they are not compared.
        computeGroup(bar, group, row);
        changes.openBar(bar).addDisjointSlots(slots.elements(), slots.size());
      } else {
        fillSlots(slots, Double.NaN, values);
        computeGroup(bar, group, values);
        copyChangedValues(slots, values, row, changes.openBar(bar));
      }
    }
  }

  final boolean canReviseGroups(long bar, SlotSet changedSlots) {
    return isGrouped && !changedSlots.isFull() && !hasChangedGroups(bar);
  }

  /** Finds the members at {@code bar}, and returns the groups of {@code changedSlots}. */
  final BitSet findRevisedGroups(long bar, SlotSet changedSlots) {
    updateMembers(bar);
    revisedGroups.clear();
    selection.selectSlots(changedSlots);
    double[] groupValues = arguments[arguments.length - 1].readValues(bar, selection);
    for (int index = 0; index < changedSlots.getCount(); index++) {
      revisedGroups.set(partition.findGroup(groupValues[index]));
    }
    revisedGroups.clear(Partition.NO_GROUP);
    return revisedGroups;
  }

  private void reviseStatistic(long bar, IntArrayList slots, double value) {
    double[] row = getRow(bar);
    if (Double.compare(row[slots.getInt(0)], value) != 0) {
      fillSlots(slots, value, row);
      // A large group has a slot in many of the row's cache lines.
      if (slots.size() > selection.getMaxScatteredCount()) {
        changes.openBar(bar).addAllSlots();
      } else {
        changes.openBar(bar).addSlots(slots.elements(), slots.size());
      }
    }
  }

  private static void copyChangedValues(
      IntArrayList slots, double[] values, double[] row, SlotSet changed) {
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt(index);
      if (!changed.isFull() && Double.compare(row[slot], values[slot]) != 0) {
        changed.addSlot(slot);
      }
      row[slot] = values[slot];
    }
  }

  /** Writes the values of one group to {@code result}, in which its slots are null. */
  void computeGroup(long bar, int group, double[] result) {
    IntArrayList slots = getGroupSlots(group);
    if (kernel instanceof Statistic statistic) {
      if (!slots.isEmpty()) {
        fillSlots(slots, computeStatistic(statistic, bar, group), result);
      }
      return;
    }
    double[][] values = members.gatherValues(slots);
    int count = members.getCount();
    if (count == 0) {
      return;
    }
    double[] transformed = context.memberSelection.allocateRow();
    if (kernel instanceof Fit fit) {
      fit.fitFunction(copyValues(values, count), count).apply(values, transformed, count);
    } else {
      ((Transform) kernel).apply(values, transformed, count);
    }
    Rows.scatterValues(transformed, members.getSlots(), 0, result, count);
  }

  /** With {@code by}, the group must have a key. */
  final double computeStatistic(Statistic statistic, long bar, int group) {
    if (sums != null && sums.keepsBar(bar)) {
      return sums.computeValue(bar, group);
    }
    if (sharedSlopes != null && statistic instanceof SlopeKernel(var fitter, int position)) {
      double[] slopes =
          sharedSlopes.getSlopes(
              bar,
              isGrouped ? getGroupSlots(group).getInt(0) : -1,
              () -> computeSlopes(fitter, group));
      return slopes.length == 0 ? Double.NaN : Nulls.toFiniteOrNull(slopes[position - 1]);
    }
    double[][] values = gatherMembers(group);
    return members.getCount() == 0
        ? Double.NaN
        : Nulls.toFiniteOrNull(statistic.computeValue(values, members.getCount()));
  }

  /** Returns no slopes if there is no member. */
  private double[] computeSlopes(SlopeKernel.Fitter fitter, int group) {
    double[][] values = gatherMembers(group);
    return members.getCount() == 0
        ? new double[0]
        : fitter.computeSlopes(values, members.getCount());
  }

  private static void fillSlots(IntArrayList slots, double value, double[] row) {
    int[] elements = slots.elements();
    for (int index = 0, count = slots.size(); index < count; index++) {
      row[elements[index]] = value;
    }
  }

  private double[][] copyValues(double[][] values, int count) {
    double[][] copy = context.memberSelection.allocateRows(values.length);
    for (int argument = 0; argument < values.length; argument++) {
      System.arraycopy(values[argument], 0, copy[argument], 0, count);
    }
    return copy;
  }

  /** A key that is no member has a null argument, so the function gives it null. */
  private void applyFitToRows(Fit fit, double[][] rows, double[] result) {
    double[][] values = members.gatherAllValues();
    if (members.getCount() == 0) {
      Rows.fillValues(result, Double.NaN);
    } else {
      fit.fitFunction(values, members.getCount()).apply(rows, result, result.length);
    }
  }
}
