package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.FailureCheck;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.List;

/** Builds a flow's results from the rows of its graph. Not thread-safe. */
final class ResultAssembler {
  private final Plan plan;
  private final boolean isSummary;
  private final Schedule schedule;
  private final NodeGraph graph;
  private final BarSource source;
  private final ResultRows rows;
  private final GroupRows groupRows;
  private final List<String> columnNames;
  private final int[] keyBoundNodes;

  ResultAssembler(Plan plan, NodeGraph graph, BarSource source) {
    this.plan = plan;
    isSummary = plan.isSummary();
    this.graph = graph;
    this.source = source;
    schedule = plan.getSchedule();
    rows = new ResultRows(source, isSummary);
    groupRows = new GroupRows(plan, source);
    columnNames = plan.getOutputs().stream().map(Output::name).toList();
    keyBoundNodes =
        plan.getOutputs().stream()
            .mapToInt(Output::node)
            .filter(node -> plan.getTyping(node).keyBound())
            .toArray();
  }

  /** Throws if the window fails one of the plan's checks. The graph must be at its last bar. */
  void checkWindow(long window) {
    for (FailureCheck check : plan.getChecks()) {
      double[] flags = graph.getRow(check.node());
      boolean isGlobal = plan.getTyping(check.node()).global();
      for (int slot : isGlobal ? new int[] {0} : graph.getSortedSlots()) {
        if (!Double.isNaN(flags[slot])) {
          throw check.createError(
              flags[slot], schedule.getWindowEnd(window), isGlobal ? null : source.getKey(slot));
        }
      }
    }
  }

  /** Returns the keys whose group is {@code group} at the graph's bar, in order. */
  List<String> listGroupKeys(String group) {
    List<double[]> parts = plan.getRowKeyIds().stream().map(graph::getRow).toList();
    return Arrays.stream(graph.getSortedSlots())
        .filter(slot ->
            groupRows.findKey(parts.stream().mapToDouble(row -> row[slot]).toArray()).equals(group))
        .mapToObj(source::getKey)
        .toList();
  }

  /** The graph must be at the last bar of {@code window}. */
  WindowResult assembleResult(long window) {
    if (!isSummary) {
      double[][] keyBoundRows = new double[keyBoundNodes.length][];
      Arrays.setAll(keyBoundRows, index -> graph.getRow(keyBoundNodes[index]));
      double[] filter =
          plan.getFilter().isPresent() ? graph.getRow(plan.getFilter().getAsInt()) : null;
      rows.selectRows(graph.getSortedSlots(), keyBoundRows, filter);
    }
    double[][] columns = new double[columnNames.size()][];
    Arrays.setAll(
        columns, column -> rows.gatherColumn(graph.getRow(plan.getOutputs().get(column).node())));
    var result =
        new WindowResult(
            window,
            schedule.getWindowEnd(window),
            schedule.getAsOfTime(window),
            columnNames,
            rows.getKeys(),
            columns);
    return plan.getRowKeyIds().isEmpty()
        ? result
        : groupRows.mergeRows(
            result,
            plan.getRowKeyIds().stream()
                .map(id -> rows.gatherColumn(graph.getRow(id)))
                .toArray(double[][]::new));
  }
}
