package io.fenceline.engine.graph;

import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A node that reads the members of each group of one bar. Groups are numbered from 1. */
abstract class GroupedState extends DerivedState {
  /** The group of all keys, if they are not partitioned. */
  static final int SINGLE_GROUP = 1;

  final Partition partition = new Partition(context.keys);
  final Members members = context.members;

  /** Whether the last argument is {@code by}. */
  final boolean isGrouped;

  GroupedState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    isGrouped = node.by().isPresent();
  }

  /** Finds the members at {@code bar}, and returns the rows of the arguments except {@code by}. */
  final double[][] updateMembers(long bar) {
    double[][] rows = getKeyRows(bar, 0);
    if (isGrouped) {
      partition.assignGroups(rows[rows.length - 1]);
      rows = Arrays.copyOf(rows, rows.length - 1);
    }
    members.setRows(rows);
    return rows;
  }

  /** Returns the slots of the keys in {@code group}, members or not. */
  final IntArrayList getGroupSlots(int group) {
    return isGrouped ? partition.getSlots(group) : IntArrayList.wrap(context.keys.getSortedSlots());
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
