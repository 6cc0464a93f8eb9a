package io.fenceline.transport;

import io.fenceline.core.Times;

/**
 * Decides whether one peer is slow, failed or down, from how late its next message is. The more a
 * wrong verdict would cost, the longer it waits: a slow peer is avoided, a failed one loses its
 * streams, and one that is down loses its share of data.
 *
 * <p>The caller supplies monotonic times. Thread-safe; concurrent updates can lose a sample.
 */
public final class PeerHealth {
  private static final long SLOW_DELAY_NANOS = 120 * Times.MILLISECOND;

  /** Covers a connection's handshake. */
  private static final long SLOW_FIRST_DELAY_NANOS = 500 * Times.MILLISECOND;

  private static final long RECONNECT_TIMEOUT_NANOS = 100 * Times.MILLISECOND;
  private static final long MIN_FAILURE_DELAY_NANOS =
      FailureDetection.FACTOR * 260 * Times.MILLISECOND;
  private static final long MAX_FAILURE_DELAY_NANOS =
      FailureDetection.FACTOR * 1_500 * Times.MILLISECOND;

  private static final long DOWN_DELAY_NANOS = FailureDetection.FACTOR * 5 * Times.SECOND;

  /** The delays of a JVM that is still compiling its code and growing its heap. */
  private static final long COLD_DELAY_NANOS = FailureDetection.FACTOR * 450 * Times.MILLISECOND;

  /** Long garbage collections recur many seconds apart, with similar lengths. */
  private static final double HALF_LIFE_NANOS = 20e9;

  private static final long NEVER = Long.MAX_VALUE;

  /** Twice a recent delay, which decays from the time at which it ended. */
  private record Tolerance(long delayNanos, long startNanos) {
    double getDelayNanos(long nowNanos) {
      return delayNanos * Math.pow(0.5, (double) (nowNanos - startNanos) / HALF_LIFE_NANOS);
    }
  }

  private volatile long lastMessageNanos;
  private volatile long dueNanos = NEVER;
  private volatile long disconnectNanos = NEVER;
  private volatile boolean hasSentMessage;
  private volatile Tolerance tolerance;

  public PeerHealth(long nowNanos) {
    lastMessageNanos = nowNanos;
    tolerance = new Tolerance(0, nowNanos);
  }

  /** Sets the time by which the peer should send its next message. */
  public void expectMessage(long newDueNanos) {
    dueNanos = newDueNanos;
  }

  /** After this, the peer owes no message until {@link #expectMessage}. */
  public void recordMessage(long nowNanos) {
    if (dueNanos != NEVER) {
      recordDelay(getDelayNanos(nowNanos), nowNanos);
      dueNanos = NEVER;
    }
    lastMessageNanos = nowNanos;
    disconnectNanos = NEVER;
    hasSentMessage = true;
  }

  /** Records that the peer's connection was closed or refused. Its next message ends that state. */
  public void recordDisconnect(long nowNanos) {
    disconnectNanos = Math.min(disconnectNanos, nowNanos);
    dueNanos = NEVER;
  }

  /** Records that the peer is a new process, whose pauses are longer. */
  public void recordColdStart(long nowNanos) {
    recordDelay(COLD_DELAY_NANOS, nowNanos);
  }

  public boolean isDisconnected() {
    return disconnectNanos != NEVER;
  }

  /** Returns whether it has had time to reconnect since a disconnection, and has not. */
  public boolean isLost(long nowNanos) {
    return disconnectNanos <= nowNanos - RECONNECT_TIMEOUT_NANOS;
  }

  public boolean isSlow(long nowNanos) {
    return isDisconnected()
        || getDelayNanos(nowNanos) >= (hasSentMessage ? SLOW_DELAY_NANOS : SLOW_FIRST_DELAY_NANOS);
  }

  /** Returns whether it is slow, and later than it has recently been. */
  public boolean isUnusuallySlow(long nowNanos) {
    return isDisconnected()
        || (isSlow(nowNanos) && 2 * getDelayNanos(nowNanos) >= tolerance.getDelayNanos(nowNanos));
  }

  /** Returns whether it is lost, or later than its own recent pauses explain. */
  public boolean isFailed(long nowNanos) {
    return isLost(nowNanos)
        || (isSlow(nowNanos)
            && getDelayNanos(nowNanos)
                >= Math.max((double) MIN_FAILURE_DELAY_NANOS, tolerance.getDelayNanos(nowNanos)));
  }

  public boolean isDown(long nowNanos) {
    return isDisconnected() || getDelayNanos(nowNanos) >= DOWN_DELAY_NANOS;
  }

  /** Returns how long the message that it owes is overdue, or 0. */
  public long getDelayNanos(long nowNanos) {
    long due = dueNanos;
    return due < nowNanos ? nowNanos - due : 0;
  }

  public long getSilenceNanos(long nowNanos) {
    return nowNanos - lastMessageNanos;
  }

  private void recordDelay(long delayNanos, long nowNanos) {
    long toleratedNanos = Math.min(2 * delayNanos, MAX_FAILURE_DELAY_NANOS);
    if (toleratedNanos > MIN_FAILURE_DELAY_NANOS
        && toleratedNanos > tolerance.getDelayNanos(nowNanos)) {
      tolerance = new Tolerance(toleratedNanos, nowNanos);
    }
  }
}
