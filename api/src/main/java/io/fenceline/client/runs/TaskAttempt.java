package io.fenceline.client.runs;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's lease on one task of a run.
 *
 * @param kind {@code range}, {@code stream} or {@code roll_up}
 * @param lastWindowEnd null for a stream without an end
 * @param startTime null if the grant is older than the retained history
 * @param renewalTime the last renewal of the lease of an attempt that has ended
 * @param outcome {@code running}, {@code completed}, {@code expired}, {@code revoked}, {@code
 *     failed}, {@code cancelled}, {@code superseded} (a copy on another worker finished first) or
 *     {@code released} (another user needed its slot)
 * @param abandonTime when the task was given up without having recovered: at its deadline, or at
 *     its run's end
 * @param rejectedWrites what the worker tried as a zombie, after it had lost the lease
 */
public record TaskAttempt(
    long taskId,
    String kind,
    String workerId,
    long fenceToken,
    @Nullable Instant firstWindowEnd,
    @Nullable Instant lastWindowEnd,
    @Nullable Instant startTime,
    @Nullable Instant renewalTime,
    @Nullable Instant endTime,
    String outcome,
    String detail,
    @Nullable Instant abandonTime,
    List<RejectedWrite> rejectedWrites) {

  /** A rejected {@code commit}, {@code stage} or {@code renewal}. */
  public record RejectedWrite(Instant time, String operation) {}
}
