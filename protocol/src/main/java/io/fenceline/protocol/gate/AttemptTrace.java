package io.fenceline.protocol.gate;

import io.fenceline.core.trace.PhaseTimes;

/**
 * Where a range task's attempt spent its time, from its start until a commit was sent.
 *
 * @param endTime the cluster's time at which {@code times} end
 */
public record AttemptTrace(PhaseTimes times, long endTime) {}
