package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import java.util.HashMap;
import java.util.Map;

/**
 * The virtual time of fair queueing, in CPU time for each owner, since runs began to wait. An owner
 * who asks for less than the others get stays behind that time, and so goes first however many
 * wait. Not thread-safe.
 */
final class ServiceClock {
  /** The most service that an owner can save up. */
  private static final double MAX_CREDIT_NANOS = Times.SECOND;

  /** A larger run gets its CPU time in several tasks. */
  private static final double MAX_TASK_NANOS = 500e6;

  private final Map<RunOwner, Double> serviceNanosByOwner = new HashMap<>();
  private double virtualNanos;

  /** Returns the virtual time at which the next task of {@code run} would end. */
  double computeFinishNanos(RunOwner owner, RunDemand run) {
    return getServiceNanos(owner) + Math.min(run.getQueuedNanos(), MAX_TASK_NANOS);
  }

  void recordTask(RunOwner owner, double workNanos) {
    double startNanos = getServiceNanos(owner);
    virtualNanos = Math.max(virtualNanos, startNanos);
    serviceNanosByOwner.put(owner, startNanos + workNanos);
  }

  /** Service while no run waited was at nobody's expense. */
  void reset() {
    serviceNanosByOwner.clear();
    virtualNanos = 0;
  }

  private double getServiceNanos(RunOwner owner) {
    double minNanos = virtualNanos - MAX_CREDIT_NANOS;
    return Math.max(minNanos, serviceNanosByOwner.getOrDefault(owner, minNanos));
  }
}
