package io.fenceline.engine;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.staged.StagedSource;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.engine.state.ResumedSource;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  private @Nullable StagedSource stages;

  /** The last window whose states are known. */
  private long stateWindow;

  /** Creates an evaluator whose states, if the plan has any, begin at the flow's start. */
  public Evaluator(Plan plan, BarSource source) {
    this(plan, source, new StateCursor());
  }

  /** Creates an evaluator that continues the states of {@code cursor}, and moves it. */
  public Evaluator(Plan plan, BarSource source, StateCursor cursor) {
    this(plan, source, cursor, null);
  }

  /**
   * Creates an evaluator of the windows of {@code source} up to {@code lastWindow}, which computes
   * the plan's stages as jobs of {@code runner}.
   */
  public static Evaluator createStaged(
      StagedPlan plan, TileSource source, StateCursor cursor, long lastWindow, JobRunner runner) {
    if (!plan.hasStages()) {
      return new Evaluator(plan.getRowPlan(), source, cursor);
    }
    StagedSource staged = plan.openSource(source, lastWindow, runner);
    return new Evaluator(plan.getRowPlan(), staged, cursor, staged);
  }

  private Evaluator(
      Plan plan, BarSource source, StateCursor cursor, @Nullable StagedSource stages) {
    this.stages = stages;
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
   * Returns the keys that the statement {@code key} merges into one row of {@code window}. The
   * cursor stays at its last copy, and no further window can be evaluated.
   */
  public List<String> listGroupKeys(long window, String group) {
    cursor.setNewerStates(null);
    graph.advanceTo(plan.getSchedule().getLastBarOfWindow(window));
    return assembler.listGroupKeys(group);
  }

  /**
   * Evaluates the windows up to {@code lastWindow} from {@code next}, which saves their warm-up.
   * Returns false if either source omits keys, or if the rows are too narrow for the new keys.
   */
  public boolean continueWith(TileSource next, long lastWindow) {
    if (!canContinue || !next.hasAllKeys()) {
      return false;
    }
    StagedSource nextStages = stages == null ? null : stages.createSuccessor(next, lastWindow);
    if (!((ResumedSource) source)
        .replaceSource(nextStages == null ? next : nextStages, graph.getWidth() - 1)) {
      return false;
    }
    releaseStages();
    stages = nextStages;
    return true;
  }

  private void releaseStages() {
    if (stages != null) {
      stages.releaseRows();
    }
  }

  /** Lets later evaluators reuse this one's memory. It is optional, and results stay valid. */
  @Override
  public void close() {
    cursor.saveStates();
    graph.releaseRows();
    releaseStages();
  }
}
