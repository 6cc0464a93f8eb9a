package io.fenceline.client.ingest;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;

/**
 * The times at which a busy producer starts its batches. A batch costs the cluster as much CPU time
 * as thousands of rows, so they are rare; and one starts shortly before each whole second, so that
 * a window lacks only the rows of its last few milliseconds.
 */
public final class BatchSchedule {
  private static final long INTERVAL_NANOS = 40 * Times.MILLISECOND;

  /** Long enough for most batches to commit. */
  private static final long LEAD_NANOS = 20 * Times.MILLISECOND;

  private BatchSchedule() {}

  /** Returns the value of {@link System#nanoTime} at the next start. */
  public static long findNextStartNanos() {
    long phaseNanos = Math.floorMod(TimeSource.SYSTEM.getWallNanos() + LEAD_NANOS, INTERVAL_NANOS);
    return System.nanoTime() + INTERVAL_NANOS - phaseNanos;
  }
}
