package io.fenceline.coordinator.state;

/**
 * The clocks of a log entry: the only time that a state machine reads.
 *
 * @param elapsedNanos the group's running time, for leases and deadlines. It never decreases, keeps
 *     running through elections and a loss of quorum, and ignores wall clocks
 * @param wallNanos nanoseconds since the Unix epoch, strictly increasing from entry to entry
 */
public record LogTime(long elapsedNanos, long wallNanos) {
  public static final LogTime ZERO = new LogTime(0, 0);

  /** Returns the time of the next entry, which its leader stamped with {@code proposed}. */
  public LogTime advanceTo(LogTime proposed) {
    return new LogTime(
        Math.max(elapsedNanos, proposed.elapsedNanos), Math.max(wallNanos + 1, proposed.wallNanos));
  }
}
