package io.fenceline.transport;

import java.time.Duration;

/**
 * A message that a server answers with an {@code R}. The record's simple name identifies it on the
 * wire, and must be unique among one server's requests.
 */
public interface Request<R> {
  /** Returns how long one attempt waits for its reply. A long poll adds its own wait. */
  default Duration getTimeout() {
    return Duration.ofSeconds(10);
  }

  /**
   * Returns how long the server's process may be silent before the attempt times out early. The
   * client pings after half of it, so an idle long poll should choose a long one.
   */
  default Duration getSilenceTimeout() {
    return Duration.ofSeconds(1);
  }

  /** Returns whether a server that has recently been late may be silent for twice that long. */
  default boolean toleratesRecentDelays() {
    return false;
  }

  /** Returns whether the request or its reply is large enough to need the bulk connection. */
  default boolean isBulk() {
    return false;
  }

  /** Returns whether it or its reply is large, and must not delay more urgent traffic. */
  default boolean isBackground() {
    return false;
  }

  /**
   * Returns whether a feed batch or a live window waits for it, so that it gets the live
   * connection.
   */
  default boolean isLive() {
    return false;
  }
}
