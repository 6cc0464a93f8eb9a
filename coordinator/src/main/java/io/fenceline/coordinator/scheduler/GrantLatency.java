package io.fenceline.coordinator.scheduler;

/**
 * The time from a decision until a shard has logged its grants. It rises slowly and falls at once,
 * so that an election or a stalled disk does not lengthen the tasks after it.
 */
final class GrantLatency {
  private static final double RISE_WEIGHT = 0.1;
  private static final double MAX_NANOS = 200e6;

  private double nanos;

  double getNanos() {
    return nanos;
  }

  void addSample(long sampleNanos) {
    double limitedNanos = Math.min(MAX_NANOS, (double) sampleNanos);
    nanos = Math.min(limitedNanos, nanos + RISE_WEIGHT * (limitedNanos - nanos));
  }
}
