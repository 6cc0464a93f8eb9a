package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.List;

/**
 * Builds one flow's results from the rows of a graph that other flows may share. Not thread-safe.
 */
final class ResultAssembler {
  private final MergedPlan.Member flow;
  private final Schedule schedule;
  private final NodeGraph graph;
  private final ResultRows rows;
  private final List<String> columnNames;
  private final int[] keyBoundNodes;

  ResultAssembler(Plan plan, MergedPlan.Member flow, NodeGraph graph, BarSource source) {
    this.flow = flow;
    this.graph = graph;
    schedule = plan.getSchedule();
    rows = new ResultRows(source, flow.isSummary());
    columnNames = flow.outputs().stream().map(Output::name).toList();
    keyBoundNodes =
        flow.outputs().stream()
            .mapToInt(Output::node)
            .filter(node -> plan.getTyping(node).keyBound())
            .toArray();
  }

  /** The graph must be at the last bar of {@code window}. */
  WindowResult assembleResult(long window) {
    if (!flow.isSummary()) {
      double[][] keyBoundRows = new double[keyBoundNodes.length][];
      Arrays.setAll(keyBoundRows, index -> graph.getRow(keyBoundNodes[index]));
      double[] filter = flow.filter().isPresent() ? graph.getRow(flow.filter().getAsInt()) : null;
      rows.selectRows(graph.getSortedSlots(), keyBoundRows, filter);
    }
    double[][] columns = new double[columnNames.size()][];
    Arrays.setAll(
        columns, column -> rows.gatherColumn(graph.getRow(flow.outputs().get(column).node())));
    return new WindowResult(
        window,
        schedule.getWindowEnd(window),
        schedule.getAsOfTime(window),
        columnNames,
        rows.getKeys(),
        columns);
  }
}
