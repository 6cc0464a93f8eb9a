package io.fenceline.coordinator.gate;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.RunId;
import java.util.List;

/**
 * The messages between the scheduler and a gate shard. The scheduler's view is advisory: the shard
 * ignores a grant or revocation that its own state contradicts.
 */
public final class WorkProtocol {
  private WorkProtocol() {}

  /** A position in the work journal of one leader. */
  public record WorkCursor(long journalId, long sequence) {
    /** Matches no journal, so the update after it is a snapshot. */
    public static final WorkCursor NONE = new WorkCursor(0, -1);
  }

  /**
   * The events that end at {@code cursor}.
   *
   * @param isSnapshot whether they rebuild the shard's work from nothing
   */
  public record WorkUpdate(boolean isSnapshot, List<WorkEvent> events, WorkCursor cursor) {}

  /** A long poll for the events after {@code cursor}, which acknowledges the earlier ones. */
  public record WatchWork(GroupId groupId, WorkCursor cursor) implements GroupRequest<WorkUpdate> {}

  /**
   * Applies decisions in one log entry, then returns the events that no watch has acknowledged.
   *
   * @param releasedTokens range attempts that must end at their next commit
   */
  public record DispatchWork(
      GroupId groupId, List<Grant> grants, List<Revocation> revocations, List<Long> releasedTokens)
      implements GroupRequest<WorkUpdate> {
    public DispatchWork(GroupId groupId, List<Grant> grants, List<Revocation> revocations) {
      this(groupId, grants, revocations, List.of());
    }
  }

  /**
   * Leases a task to one process of a worker.
   *
   * @param taskId a task that waits for a worker, or {@link #NEW_TASK} for one over {@code windows}
   * @param isHedge {@code taskId} is a leased range task, and the worker gets a new copy of it
   */
  public record Grant(
      RunId runId,
      long taskId,
      WindowRange windows,
      NodeId workerId,
      long incarnation,
      boolean isHedge) {
    public static final long NEW_TASK = 0;

    /** The most copies of one task, itself included. Part of the format: never change it. */
    public static final int MAX_COPY_COUNT = 3;

    public Grant(RunId runId, long taskId, WindowRange windows, NodeId workerId, long incarnation) {
      this(runId, taskId, windows, workerId, incarnation, false);
    }
  }

  /** Ends a lease before its expiry. */
  public record Revocation(long fenceToken, String reason) {
    /** A reason that the task cannot have caused. The log stores this text. */
    public static final String DRAIN_REASON = "the worker is draining";

    /**
     * Ends the reason of a move that only saves time, such as after a silence that a healthy worker
     * can have. The log stores this text.
     */
    public static final String SHORT_SILENCE_SUFFIX = ", and another worker was ready";
  }
}
