package io.fenceline.client.ingest;

import io.fenceline.core.Times;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Times a busy producer's batches so that each commits just before a time at which a stream can
 * read it. A batch costs the cluster about as much as 3,000 rows: journal/live-path-cost.md. Times
 * are of the producer's wall clock, which need not agree with the cluster's. Not thread-safe.
 */
final class BatchPacer {
  private static final int SAMPLE_COUNT = 16;
  private static final long MARGIN_NANOS = 2 * Times.MILLISECOND;

  /** The known times of recent batches, less the times at which they were started. */
  private final Deque<Long> commitOffsets = new ArrayDeque<>();

  private long leadNanos;

  void recordBatch(long startTime, long knownTime) {
    commitOffsets.add(knownTime - startTime);
    if (commitOffsets.size() > SAMPLE_COUNT) {
      commitOffsets.remove();
    }
    // The second greatest, so that one stall does not move the following batches.
    List<Long> sorted = commitOffsets.stream().sorted().toList();
    leadNanos = sorted.get(Math.max(0, sorted.size() - 2)) + MARGIN_NANOS;
  }

  /**
   * Returns the nanoseconds from {@code time} to the latest start of the next batch, or 0 without
   * an interval.
   */
  long computeDelay(long time, long intervalNanos) {
    return intervalNanos <= 0 ? 0 : Math.floorMod(-(time + leadNanos), intervalNanos);
  }
}
