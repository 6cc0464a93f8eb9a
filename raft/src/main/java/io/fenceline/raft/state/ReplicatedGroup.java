package io.fenceline.raft.state;

import io.fenceline.core.GroupId;
import java.util.concurrent.CompletableFuture;

/**
 * One replica's access to a replicated state machine. Thread-safe. Futures complete on the group's
 * threads, so their callbacks must not block.
 */
public interface ReplicatedGroup<C, M extends StateMachine<C>> {
  /**
   * Reads the state machine with exclusive access. It must not block or change replicated state.
   */
  interface Query<M, R> {
    /** Runs with {@code now}, the time that an entry proposed at this moment would carry. */
    R execute(M machine, LogTime now);
  }

  GroupId getGroupId();

  /**
   * Logs {@code command} and completes with its reply or rejection. One thread's proposals are
   * logged in order. {@code NOT_LEADER} and {@code OVERLOADED} mean that the command was not
   * logged, and {@code TIMEOUT} that its outcome is unknown.
   */
  CompletableFuture<Object> propose(C command);

  /** Runs a linearizable read on the leader, or fails with {@code NOT_LEADER}. */
  <R> CompletableFuture<R> read(Query<M, R> query);

  /**
   * Reads this replica's state, which may be stale, on the calling thread. Waits only for the batch
   * of entries or the query in progress. Reentrant.
   */
  <R> R readLocal(Query<M, R> query);

  /** Returns whether this replica believes that it leads. Only {@link #read} verifies that. */
  boolean isLeader();

  /** Adds a listener, which is told at once if this replica already leads. */
  void addListener(GroupListener<M> listener);
}
