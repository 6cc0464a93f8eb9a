package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.engine.state.ResumedSource;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import java.util.List;

/**
 * Stage 2: turns a source's versioned bars into window results. Batch, replay and live runs differ
 * only in their {@link BarSource}.
 *
 * <p>Invariant: a result does not depend on which windows this evaluator has evaluated before it.
 * After an exception the evaluator must be discarded. Not thread-safe.
 */
public final class Evaluator implements AutoCloseable {
  private final Plan plan;
  private final BarSource source;
  private final boolean canContinue;
  private final StateCursor cursor;
  private final NodeGraph graph;
  private final ResultAssembler assembler;

  /** The last window whose states are known. */
  private long stateWindow;

  /** Creates an evaluator whose states, if the plan has any, begin at the flow's start. */
  public Evaluator(Plan plan, BarSource source) {
    this(plan, source, new StateCursor());
  }

  /** Creates an evaluator that continues the states of {@code cursor}, and moves it. */
  public Evaluator(Plan plan, BarSource source, StateCursor cursor) {
    this.plan = plan;
    this.cursor = cursor;
    Checkpoint checkpoint = plan.hasStates() ? cursor.getCheckpoint(plan) : null;
    canContinue = source.hasAllKeys();
    this.source =
        checkpoint == null && !canContinue
            ? source
            : new ResumedSource(plan, source, checkpoint == null ? List.of() : checkpoint.keys());
    stateWindow = checkpoint == null ? 0 : checkpoint.window();
    graph = new NodeGraph(plan, this.source, checkpoint);
    assembler = new ResultAssembler(plan, graph, this.source);
  }

  /**
   * Evaluates {@code window}, which must be later than the previous call's. With states, it must be
   * the cursor's window or the next.
   */
  public WindowResult evaluateWindow(long window) {
    boolean movesCursor = plan.hasStates() && window != stateWindow;
    if (movesCursor) {
      if (window != stateWindow + 1) {
        throw new IllegalStateException(
            "window=%s does not follow the states of window=%s".formatted(window, stateWindow));
      }
      cursor.setNewerStates(null);
    }
    graph.advanceTo(plan.getSchedule().getLastBarOfWindow(window));
    assembler.checkWindow(window);
    if (movesCursor) {
      stateWindow = window;
      cursor.setNewerStates(() -> StateCopier.copyStates(plan, graph, source, window));
    }
    return assembler.assembleResult(window);
  }

  /**
   * Evaluates the next windows from {@code next}, which saves their warm-up. Returns false if
   * either source omits keys, or if the rows are too narrow for the new keys.
   */
  public boolean continueWith(BarSource next) {
    if (!canContinue || !next.hasAllKeys()) {
      return false;
    }
    return ((ResumedSource) source).replaceSource(next, graph.getWidth() - 1);
  }

  /** Lets later evaluators reuse this one's memory. It is optional, and results stay valid. */
  @Override
  public void close() {
    cursor.saveStates();
    graph.releaseRows();
  }
}
