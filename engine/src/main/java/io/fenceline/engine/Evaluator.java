package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.plan.Plan;

/**
 * Stage 2: turns a source's versioned bars into window results. Batch, replay and live runs differ
 * only in their {@link BarSource}.
 *
 * <p>Invariant: a result does not depend on the windows that were evaluated before it. After an
 * exception the evaluator must be discarded. Not thread-safe.
 */
public final class Evaluator implements AutoCloseable {
  private final Schedule schedule;
  private final NodeGraph graph;
  private final ResultAssembler assembler;

  public Evaluator(Plan plan, BarSource source) {
    schedule = plan.getSchedule();
    graph = new NodeGraph(plan, source);
    assembler = new ResultAssembler(plan, graph, source);
  }

  /** Evaluates {@code window}, which must be later than the previous call's. */
  public WindowResult evaluateWindow(long window) {
    graph.advanceTo(schedule.getLastBarOfWindow(window));
    return assembler.assembleResult(window);
  }

  /** Lets later evaluators reuse this one's memory. It is optional, and results stay valid. */
  @Override
  public void close() {
    graph.releaseRows();
  }
}
