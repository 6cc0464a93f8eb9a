package io.fenceline.engine.graph;

import io.fenceline.flow.plan.Node;
import java.util.Arrays;

/** A node that reads the members of each group of one bar. Groups are numbered from 1. */
abstract class GroupedState extends DerivedState {
  final Partition partition = new Partition();
  final Members members = new Members(context);

  /** Whether the last argument is {@code by}. */
  final boolean isGrouped;

  GroupedState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    isGrouped = node.by().isPresent();
  }

  /** Lists the members at {@code bar}, and returns the rows of the arguments except {@code by}. */
  final double[][] updateMembers(long bar) {
    double[][] rows = getKeyRows(bar, 0);
    if (!isGrouped) {
      members.updateMembers(rows);
      return rows;
    }
    double[][] valueRows = Arrays.copyOf(rows, rows.length - 1);
    partition.assignGroups(rows[valueRows.length]);
    members.updateMembers(valueRows, partition);
    return valueRows;
  }

  final int getGroupCount() {
    return isGrouped ? partition.getGroupCount() : 1;
  }

  @Override
  final void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }
}
