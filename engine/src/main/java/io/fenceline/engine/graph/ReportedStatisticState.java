package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel.Statistic;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A statistic without rows. It reports each group that a step adds or may have changed. */
final class ReportedStatisticState extends CrossSectionState {
  private final Statistic statistic;
  private final GroupSink sink;

  ReportedStatisticState(NodeSpec spec, Node.CrossSection node, GroupSink sink) {
    this(spec, node, node.operator().createKernel(node.options(), Statistic.class), sink);
  }

  private ReportedStatisticState(
      NodeSpec spec, Node.CrossSection node, Statistic statistic, GroupSink sink) {
    super(spec, node, statistic);
    this.statistic = statistic;
    this.sink = sink;
  }

  @Override
  void appendBar(long bar) {
    updateMembers(bar);
    if (!isGrouped) {
      sink.accept(bar, 0, computeStatistic(statistic, bar, SINGLE_GROUP));
      return;
    }
    for (int group = 1; group <= getGroupCount(); group++) {
      reportGroup(bar, group);
    }
  }

  @Override
  void reviseBar(long bar, SlotSet changedSlots) {
    if (canReviseGroups(bar, changedSlots)) {
      findRevisedGroups(bar, changedSlots).stream().forEach(group -> reportGroup(bar, group));
    } else {
      appendBar(bar);
    }
  }

  private void reportGroup(long bar, int group) {
    IntArrayList slots = getGroupSlots(group);
    if (!slots.isEmpty()) {
      double code = arguments[arguments.length - 1].getRow(bar)[slots.getInt(0)];
      sink.accept(bar, code, computeStatistic(statistic, bar, group));
    }
  }
}
