package io.fenceline.raft.state;

/**
 * Observes one replica of a group. Calls are serialized with all other access to the state machine.
 * They may read it and propose commands, but must not block or change replicated state.
 */
public interface GroupListener<M> {
  /** This replica leads, and has applied every entry of earlier terms. */
  default void onLeadershipAcquired(M machine, LogTime now) {}

  /** This replica no longer leads. A snapshot may now replace the state machine instance. */
  default void onLeadershipLost() {}

  /** A batch of entries was applied. Only the leader's listeners are called. */
  default void onEntriesApplied(M machine, LogTime now) {}
}
