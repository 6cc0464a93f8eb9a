package io.fenceline.raft.state;

import java.util.Objects;

/**
 * The clocks of a log entry and the policy in force then: all that a state machine reads besides
 * its command and its state.
 *
 * @param elapsedNanos the group's running time, for leases and deadlines. It never decreases, keeps
 *     running through elections and a loss of quorum, and ignores wall clocks
 * @param wallNanos nanoseconds since the Unix epoch, strictly increasing from entry to entry
 */
public record LogTime(long elapsedNanos, long wallNanos, LogPolicy policy) {
  public static final LogTime ZERO = new LogTime(0, 0);

  public LogTime {
    // Snapshots of format versions 1 to 3 have no policy.
    policy = Objects.requireNonNullElse(policy, LogPolicy.RELEASE_0_3);
  }

  /** Creates a time with this release's policy. */
  public LogTime(long elapsedNanos, long wallNanos) {
    this(elapsedNanos, wallNanos, LogPolicy.CURRENT);
  }

  /** Returns the time of the next entry, which its leader stamped with {@code proposed}. */
  public LogTime advanceTo(LogTime proposed) {
    return new LogTime(
        Math.max(elapsedNanos, proposed.elapsedNanos),
        Math.max(wallNanos + 1, proposed.wallNanos),
        proposed.policy);
  }
}
