package io.fenceline.protocol.gate;

import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Request;
import java.time.Duration;

/** What a worker asks of the gateway that charges a user's commits to {@code max_stored_bytes}. */
public final class ByteReservation {
  /** The reservation of a worker that has died ends after this time. */
  public static final Duration DURATION = Duration.ofSeconds(5);

  private ByteReservation() {}

  /**
   * Waits for the user's other commits if they decide it, and fails with {@code LIMIT_EXCEEDED}.
   */
  public record ReserveBytes(String owner, Lease lease, long byteCount) implements Request<Ack> {
    @Override
    public Duration getTimeout() {
      return DURATION.plusSeconds(2);
    }
  }

  /** Follows the commit, whatever its outcome. */
  public record ReleaseBytes(String owner, Lease lease) implements Request<Ack> {}
}
