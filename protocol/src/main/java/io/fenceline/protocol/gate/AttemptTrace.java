package io.fenceline.protocol.gate;

import io.fenceline.core.trace.PhaseTimes;

/**
 * Where a range task's attempt spent its time, from its start until a commit was sent.
 *
 * @param endTime the cluster's time at which {@code times} end
 * @param workNanos the CPU time of all its threads
 */
public record AttemptTrace(PhaseTimes times, long endTime, long workNanos) {
  /** Describes an attempt with one thread. */
  public AttemptTrace(PhaseTimes times, long endTime) {
    this(times, endTime, times.getWorkNanos());
  }
}
