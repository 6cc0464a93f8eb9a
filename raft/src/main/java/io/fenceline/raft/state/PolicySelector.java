package io.fenceline.raft.state;

/**
 * Chooses the policy of a group's commands during a rolling upgrade. Thread-safe.
 *
 * <p>Invariant: a group logs {@code current} only if it is new, or an operator has raised its
 * level. From release 0.6.0 on, the level of its applied commands never falls.
 */
public final class PolicySelector {
  private final LogPolicy previous;
  private final LogPolicy current;
  private volatile boolean isRaising;

  public PolicySelector(LogPolicy previous, LogPolicy current) {
    this.previous = previous;
    this.current = current;
  }

  /** Gives the commands that are proposed during {@code proposal} the current policy. */
  public synchronized void raiseLevel(Runnable proposal) {
    isRaising = true;
    try {
      proposal.run();
    } finally {
      isRaising = false;
    }
  }

  /** Returns the policy of the command after the one at {@code applied}. */
  LogPolicy selectPolicy(LogTime applied) {
    return isRaising || isInitial(applied) || applied.policy().isAtLeast(current.featureLevel())
        ? current
        : previous;
  }

  /**
   * Returns the time at which to apply a command. One that was stamped just before a raise can be
   * logged after it, and then gets the raised policy.
   */
  static LogTime advanceTime(LogTime applied, LogTime logged) {
    LogTime time = applied.advanceTo(logged);
    return !isInitial(applied)
            && applied.policy().keepsFeatureLevel()
            && !logged.policy().isAtLeast(applied.policy().featureLevel())
        ? new LogTime(time.elapsedNanos(), time.wallNanos(), applied.policy())
        : time;
  }

  private static boolean isInitial(LogTime applied) {
    return applied.wallNanos() == 0;
  }
}
