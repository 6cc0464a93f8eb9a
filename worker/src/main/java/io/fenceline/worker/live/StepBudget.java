package io.fenceline.worker.live;

import java.util.stream.LongStream;

/**
 * Divides a worker's memory for steps among its logs. Small logs keep all they need, and the others
 * get equal parts of the rest. Thread-safe.
 */
final class StepBudget {
  private final long totalByteCount;
  private volatile long logByteLimit;

  StepBudget(long totalByteCount) {
    this.totalByteCount = totalByteCount;
    logByteLimit = totalByteCount;
  }

  long getLogByteLimit() {
    return logByteLimit;
  }

  /** Sets the limit from the present size of every log. Call it often. */
  void updateLimit(long[] logByteCounts) {
    long[] sorted = LongStream.of(logByteCounts).sorted().toArray();
    long remainingByteCount = totalByteCount;
    int index = 0;
    for (;
        index < sorted.length - 1 && sorted[index] < remainingByteCount / (sorted.length - index);
        index++) {
      remainingByteCount -= sorted[index];
    }
    logByteLimit = remainingByteCount / Math.max(1, sorted.length - index);
  }
}
