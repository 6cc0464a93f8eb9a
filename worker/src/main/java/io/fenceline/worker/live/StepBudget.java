package io.fenceline.worker.live;

import java.util.stream.LongStream;

/**
 * Divides a worker's memory for steps among its logs. Small logs keep all they need, and the others
 * get equal parts of the rest.
 */
final class StepBudget {
  private StepBudget() {}

  /** Returns the limit of one log, from the present size of every log. */
  static long computeLogByteLimit(long totalByteCount, long[] logByteCounts) {
    long[] sorted = LongStream.of(logByteCounts).sorted().toArray();
    long remainingByteCount = totalByteCount;
    int index = 0;
    for (;
        index < sorted.length - 1 && sorted[index] < remainingByteCount / (sorted.length - index);
        index++) {
      remainingByteCount -= sorted[index];
    }
    return remainingByteCount / Math.max(1, sorted.length - index);
  }
}
