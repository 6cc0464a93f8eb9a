package io.fenceline.raft.state;

/**
 * A deterministic function of a log of commands, with its state in a {@link KeyValueStore}.
 *
 * <p>Invariant: after {@link #flushState}, a new instance over the same store behaves exactly as
 * this one. Replicas flush after different entries, so no result may depend on when that happens.
 * The group serializes all calls.
 *
 * @param <C> the command type, which {@link io.fenceline.core.Codec} must be able to encode
 */
public interface StateMachine<C> {
  /**
   * Runs on the leader before {@code command} is logged, and returns the form to log. Every check
   * that depends on the node's configuration belongs here. Thread-safe: it reads no state.
   *
   * @throws io.fenceline.core.FencelineException to refuse the command without logging it
   */
  default C prepareCommand(C command) {
    return command;
  }

  /**
   * Applies one committed command and returns its reply. A {@code FencelineException} is a
   * rejection, which goes to the proposer; changes made before it are kept. Any other exception is
   * a violated invariant and stops the process.
   */
  Object applyCommand(C command, LogTime time);

  /** Writes changes that are only in memory to the store. Runs before each checkpoint. */
  default void flushState() {}

  /**
   * Runs as a log entry after a forced recovery or a restore, when later entries may have been
   * lost. Ends every lease, and makes future fence tokens greater than any that those entries
   * granted.
   */
  void startTokenEpoch(LogTime time);
}
