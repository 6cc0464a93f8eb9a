package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import java.util.Arrays;
import java.util.List;

/**
 * Stage 2: turns a source's versioned bars into window results. Batch, replay and live runs differ
 * only in their {@link BarSource}.
 *
 * <p>Invariant: a result does not depend on which windows were evaluated before it. After an
 * exception the evaluator must be discarded. Not thread-safe.
 */
public final class Evaluator implements AutoCloseable {
  private final Plan plan;
  private final NodeGraph graph;
  private final ResultRows rows;
  private final List<String> columnNames;
  private final int[] keyBoundNodes;
  private final boolean isSummary;

  public Evaluator(Plan plan, BarSource source) {
    this.plan = plan;
    graph = new NodeGraph(plan, source);
    isSummary = plan.isSummary();
    rows = new ResultRows(source, isSummary);
    columnNames = plan.getOutputNames();
    keyBoundNodes =
        plan.getOutputs().stream()
            .mapToInt(Output::node)
            .filter(node -> plan.getTyping(node).keyBound())
            .toArray();
  }

  /** Evaluates {@code window}, which must be later than the previous call's. */
  public WindowResult evaluateWindow(long window) {
    Schedule schedule = plan.getSchedule();
    graph.advanceTo(schedule.getLastBarOfWindow(window));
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
    return new WindowResult(
        window,
        schedule.getWindowEnd(window),
        schedule.getAsOfTime(window),
        columnNames,
        rows.getKeys(),
        columns);
  }

  /** Lets later evaluators reuse this one's memory. It is optional, and results stay valid. */
  @Override
  public void close() {
    graph.releaseRows();
  }
}
