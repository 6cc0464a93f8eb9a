package io.fenceline.protocol.gate;

import io.fenceline.core.schedule.WindowRange;

/**
 * What the scheduler assumes of a flow. Estimates decide task sizes and placement, never results,
 * and measured task durations correct them.
 *
 * @param setupNanos the CPU time of a task before its first window: mostly the lookback
 * @param windowNanos the CPU time of each window
 * @param memoryBytes the heap that one task or stream needs
 * @param isSequential whether each window needs the one before it, so that one task is fastest
 * @param bucketSetupNanos the CPU time of the lookback of the columns that are split into buckets,
 *     which tasks only wait for
 * @param bucketWindowNanos the same for each window, with the run's share of its shared and joint
 *     columns
 * @param windowByteCount the size of a window's result, or 0 if a task has only one thread
 * @param stageSetupNanos the part of {@code setupNanos} that a task's threads divide by keys
 * @param stageWindowNanos the same part of {@code windowNanos}
 */
public record CostEstimate(
    long setupNanos,
    long windowNanos,
    long memoryBytes,
    boolean isSequential,
    long bucketSetupNanos,
    long bucketWindowNanos,
    long windowByteCount,
    long stageSetupNanos,
    long stageWindowNanos) {
  /** A worker rebuilds this much state from the live steps that it keeps in a few milliseconds. */
  private static final long MAX_SMALL_STATE_BYTE_COUNT = 32 << 20;

  public CostEstimate(long setupNanos, long windowNanos, long memoryBytes) {
    this(setupNanos, windowNanos, memoryBytes, false, 0, 0, 0, 0, 0);
  }

  public CostEstimate withMemoryBytes(long newMemoryBytes) {
    return new CostEstimate(
        setupNanos,
        windowNanos,
        newMemoryBytes,
        isSequential,
        bucketSetupNanos,
        bucketWindowNanos,
        windowByteCount,
        stageSetupNanos,
        stageWindowNanos);
  }

  public boolean allowsThreads() {
    return windowByteCount > 0;
  }

  /** Tells whether a stream's standby may compute nothing until it takes over. */
  public boolean hasSmallState() {
    return !isSequential && memoryBytes <= MAX_SMALL_STATE_BYTE_COUNT;
  }

  /** An idle standby keeps only a part, because one failure promotes only some of a worker's. */
  public long getStandbyMemoryBytes() {
    return hasSmallState() ? memoryBytes / 3 : memoryBytes;
  }

  public double estimateTaskNanos(WindowRange windows) {
    return setupNanos + (double) windowNanos * windows.getWindowCount();
  }

  public double estimateBucketNanos(WindowRange windows) {
    return bucketSetupNanos + (double) bucketWindowNanos * windows.getWindowCount();
  }
}
