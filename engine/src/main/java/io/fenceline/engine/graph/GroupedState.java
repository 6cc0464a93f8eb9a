package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node that reads the members of each group of one bar. Groups are numbered from 1. */
abstract class GroupedState extends DerivedState {
  /** The group of all keys, if they are not partitioned. */
  static final int SINGLE_GROUP = 1;

  final Partition partition = new Partition(context.keys);
  final Members members = context.members;

  /** Whether the last argument is {@code by}. */
  final boolean isGrouped;

  /** The groups of a bar, as of one generation of the partition. */
  private record Groups(long bar, int generation, List<IntArrayList> slotsByGroup) {}

  /** By bar modulo their number, so that a revision need not read the groups of all keys again. */
  private final @Nullable Groups[] retainedGroups = new Groups[retention + 1];

  private @Nullable Groups groups;

  GroupedState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    isGrouped = node.by().isPresent();
  }

  /** Finds the members at {@code bar}, and returns the rows of the arguments except {@code by}. */
  final double[][] updateMembers(long bar) {
    double[][] rows = getKeyRows(bar);
    if (isGrouped) {
      selectGroups(bar, rows[rows.length - 1]);
      rows = Arrays.copyOf(rows, rows.length - 1);
    }
    members.setRows(rows);
    return rows;
  }

  /** Returns the arguments with a value for every key's slot, even if this node is global. */
  private double[][] getKeyRows(long bar) {
    int width = context.keys.getWidth();
    double[][] rows = new double[arguments.length][];
    for (int index = 0; index < rows.length; index++) {
      double[] row = arguments[index].getRow(bar);
      rows[index] = row;
      if (row.length < width) {
        rows[index] = new double[width];
        Rows.fillValues(rows[index], row[0]);
      }
    }
    return rows;
  }

  @Override
  void widenRows() {
    super.widenRows();
    Arrays.fill(retainedGroups, null);
  }

  @Override
  void invalidateCaches() {
    if (isGrouped) {
      arguments[arguments.length - 1].changes.forEachBar(
          retention, (_, bar) -> retainedGroups[Math.floorMod(bar, retainedGroups.length)] = null);
    }
  }

  private void selectGroups(long bar, double[] groupValues) {
    int index = Math.floorMod(bar, retainedGroups.length);
    groups = retainedGroups[index];
    if (groups == null || groups.bar != bar || groups.generation != partition.getGeneration()) {
      partition.assignGroups(groupValues);
      groups =
          retention == 0
              ? null
              : new Groups(bar, partition.getGeneration(), partition.takeSnapshot());
      retainedGroups[index] = groups;
    }
  }

  /** Returns the slots of the keys in {@code group}, members or not. */
  final IntArrayList getGroupSlots(int group) {
    if (!isGrouped) {
      return IntArrayList.wrap(context.keys.getSortedSlots());
    }
    if (groups == null) {
      return partition.getSlots(group);
    }
    return group < groups.slotsByGroup.size() ? groups.slotsByGroup.get(group) : IntArrayList.of();
  }

  /** Lists the {@link #members} of a group, and returns their values in key order. */
  final double[][] gatherMembers(int group) {
    return isGrouped ? members.gatherValues(getGroupSlots(group)) : members.gatherAllValues();
  }

  /** Returns whether the last step changed a key's group at {@code bar}. */
  final boolean hasChangedGroups(long bar) {
    return isGrouped && arguments[arguments.length - 1].changes.hasBar(bar);
  }

  final int getGroupCount() {
    return isGrouped ? partition.getGroupCount() : 1;
  }

  @Override
  final void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }
}
