package io.fenceline.engine.state;

import io.fenceline.flow.plan.Plan;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a flow's states from one evaluator to the next. Only the newest evaluator of a cursor may
 * advance. A flow without states ignores it. Not thread-safe.
 */
public final class StateCursor {
  private @Nullable Checkpoint checkpoint;
  private @Nullable Supplier<Checkpoint> newerStates;

  /** Returns the states after the last window that was evaluated, or after the last move. */
  public Checkpoint getCheckpoint(Plan plan) {
    saveStates();
    return checkpoint == null ? Checkpoint.createInitial(plan) : checkpoint;
  }

  /** Moves back to the flow's start. */
  public void reset() {
    checkpoint = null;
    newerStates = null;
  }

  public void moveTo(Checkpoint newCheckpoint) {
    checkpoint = newCheckpoint;
    newerStates = null;
  }

  /**
   * Sets what copies an evaluator's states when they are needed. It is null during a window, so
   * that after a failure the cursor is at its last copy.
   */
  public void setNewerStates(@Nullable Supplier<Checkpoint> supplier) {
    newerStates = supplier;
  }

  /** Copies the newer states, after which their evaluator may release its rows. */
  public void saveStates() {
    if (newerStates != null) {
      moveTo(newerStates.get());
    }
  }
}
