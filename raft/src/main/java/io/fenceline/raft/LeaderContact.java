package io.fenceline.raft;

import io.fenceline.core.Times;
import io.fenceline.transport.FailureDetection;
import io.fenceline.transport.PeerHealth;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a leader's or candidate's messages whether a follower still has a leader.
 *
 * <p>The death of a process on the follower's own host closes its connection. Its silence therefore
 * usually means a saturated host, where an election would not help. Another host can fail silently,
 * so its leader is only as late as {@link PeerHealth} allows. Thread-safe.
 */
final class LeaderContact {
  static final long ANNOUNCEMENT_INTERVAL_NANOS = 100 * Times.MILLISECOND;
  private static final long LOCAL_TIMEOUT_NANOS = FailureDetection.FACTOR * 750 * Times.MILLISECOND;

  private final PeerHealth health;
  private @Nullable Future<?> closeReason;
  private boolean isRemote;

  LeaderContact(long nowNanos) {
    health = new PeerHealth(nowNanos);
    health.recordColdStart(nowNanos);
  }

  /** {@code newCloseReason} completes when the message's connection closes. */
  synchronized void recordMessage(Future<?> newCloseReason, long nowNanos) {
    closeReason = newCloseReason;
    health.recordMessage(nowNanos);
    health.expectMessage(nowNanos + ANNOUNCEMENT_INTERVAL_NANOS);
  }

  synchronized void setRemote(boolean newIsRemote) {
    isRemote = newIsRemote;
  }

  synchronized boolean hasLeader(long nowNanos) {
    return closeReason != null
        && !closeReason.isDone()
        && (isRemote
            ? !health.isFailed(nowNanos)
            : health.getSilenceNanos(nowNanos) < LOCAL_TIMEOUT_NANOS);
  }
}
