package io.fenceline.cluster;

import io.fenceline.core.TimeSource;

/**
 * The cluster's time as a node knows it from its heartbeats. A step of the node's own wall clock
 * does not move it. Thread-safe.
 */
final class SynchronizedClock implements TimeSource {
  private final TimeSource localClock;

  /** The cluster's time minus the local monotonic time. */
  private volatile long offsetNanos;

  SynchronizedClock(TimeSource localClock) {
    this.localClock = localClock;
    offsetNanos = localClock.getWallNanos() - localClock.getMonotonicNanos();
  }

  /** Records a time that the cluster had between {@code sendNanos}, which is monotonic, and now. */
  synchronized void recordSample(long clusterNanos, long sendNanos) {
    offsetNanos =
        Math.clamp(offsetNanos, clusterNanos - getMonotonicNanos(), clusterNanos - sendNanos);
  }

  @Override
  public long getWallNanos() {
    return localClock.getWallNanosNear(offsetNanos);
  }

  @Override
  public long getMonotonicNanos() {
    return localClock.getMonotonicNanos();
  }
}
