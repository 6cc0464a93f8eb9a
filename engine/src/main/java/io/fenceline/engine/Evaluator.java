package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.flow.plan.Plan;
import java.util.List;

/**
 * Stage 2: turns a source's versioned bars into window results. Batch, replay and live runs differ
 * only in their {@link BarSource}.
 *
 * <p>Invariant: a result depends neither on the windows that were evaluated before it, nor on the
 * flows that are evaluated with it. After an exception the evaluator must be discarded. Not
 * thread-safe.
 */
public final class Evaluator implements AutoCloseable {
  private final Schedule schedule;
  private final NodeGraph graph;
  private final List<ResultAssembler> assemblers;

  public Evaluator(Plan plan, BarSource source) {
    this(MergedPlan.of(plan), source);
  }

  public Evaluator(MergedPlan flows, BarSource source) {
    schedule = flows.plan().getSchedule();
    graph = new NodeGraph(flows.plan(), source);
    assemblers =
        flows.members().stream()
            .map(flow -> new ResultAssembler(flows.plan(), flow, graph, source))
            .toList();
  }

  /** Evaluates {@code window} of a single flow. */
  public WindowResult evaluateWindow(long window) {
    return evaluateFlows(window).getFirst();
  }

  /** Returns each flow's result of {@code window}, which must be later than the previous call's. */
  public List<WindowResult> evaluateFlows(long window) {
    graph.advanceTo(schedule.getLastBarOfWindow(window));
    return assemblers.stream().map(assembler -> assembler.assembleResult(window)).toList();
  }

  /** Lets later evaluators reuse this one's memory. It is optional, and results stay valid. */
  @Override
  public void close() {
    graph.releaseRows();
  }
}
