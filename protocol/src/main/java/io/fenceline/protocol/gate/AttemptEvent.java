package io.fenceline.protocol.gate;

import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import org.jspecify.annotations.Nullable;

/**
 * An entry in a shard's bounded history of attempts. The events of one attempt share a fence token.
 *
 * @param sequence the event's position in its shard's history, from 1
 * @param time the wall time of the log entry
 * @param windows the windows that the attempt was granted
 * @param durationNanos for {@code RECOVERED} and {@code ABANDONED}, the time since the task first
 *     lost a lease; for an event that ends an attempt, the time since its grant; otherwise 0
 * @param renewalTime the wall time of the last renewal of the lease, if the attempt still held it
 * @param trace that of the last commit of a range task's attempt
 */
public record AttemptEvent(
    long sequence,
    long time,
    Type type,
    RunId runId,
    long taskId,
    TaskKind taskKind,
    WindowRange windows,
    NodeId workerId,
    long fenceToken,
    long durationNanos,
    String detail,
    @Nullable Long renewalTime,
    @Nullable AttemptTrace trace) {
  /** What happened to the attempt. */
  public enum Type {
    GRANTED,
    /** Ends the attempt: it finished its task. */
    COMPLETED,
    /** Ends the attempt: its lease was not renewed. */
    EXPIRED,
    /** Ends the attempt: the scheduler ended its lease early. */
    REVOKED,
    /** Ends the attempt: its worker reported an error, or its task missed the deadline. */
    FAILED,
    /** Ends the attempt: its run ended. */
    CANCELLED,
    /** Ends the attempt: a copy of its task on another worker finished first. */
    SUPERSEDED,
    /** Ends the attempt at a commit: another user needed its slot. */
    RELEASED,
    /** The attempt made the task's first progress since the task lost a lease. */
    RECOVERED,
    /** The task lost a lease, and it was marked failed or its run ended before it recovered. */
    ABANDONED,
    /** The attempt had been fenced, and its commit was rejected. */
    COMMIT_REJECTED,
    /** The attempt had been fenced, and a store's token check rejected its blob. */
    STAGE_REJECTED,
    /** The attempt had been fenced, and the renewal of its lease was rejected. */
    RENEWAL_REJECTED
  }
}
