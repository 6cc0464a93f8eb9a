package io.fenceline.protocol.gate;

import org.jspecify.annotations.Nullable;

/**
 * Where tasks spent their time.
 *
 * @param inputNanos waiting for bars and columns, and computing masks
 * @param evaluationNanos evaluating and encoding windows
 * @param stagingNanos waiting for stores after the last window of a commit
 * @param hasStages whether any of the tasks evaluated a part of its plan in stages
 */
public record TaskTimes(
    long inputNanos, long evaluationNanos, long stagingNanos, boolean hasStages) {
  public TaskTimes addTimes(@Nullable TaskTimes other) {
    return other == null
        ? this
        : new TaskTimes(
            inputNanos + other.inputNanos,
            evaluationNanos + other.evaluationNanos,
            stagingNanos + other.stagingNanos,
            hasStages || other.hasStages);
  }
}
