package io.fenceline.transport;

import java.time.Duration;

/** A liveness probe, which every server answers. */
record Ping() implements Request<Ack> {
  @Override
  public Duration getTimeout() {
    return Duration.ofSeconds(8);
  }
}
