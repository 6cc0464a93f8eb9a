package io.fenceline.rpc.gate;

/**
 * What the scheduler assumes of a flow. Estimates decide task sizes and placement, never results,
 * and measured task durations correct them.
 *
 * @param setupNanos the CPU time of a task before its first window: mostly the lookback
 * @param windowNanos the CPU time of each window
 * @param memoryBytes the heap that one task or stream needs
 * @param isSequential whether each window needs the one before it, so that one task is fastest
 */
public record CostEstimate(
    long setupNanos, long windowNanos, long memoryBytes, boolean isSequential) {
  public CostEstimate(long setupNanos, long windowNanos, long memoryBytes) {
    this(setupNanos, windowNanos, memoryBytes, false);
  }

  public double estimateTaskNanos(WindowRange windows) {
    return setupNanos + (double) windowNanos * windows.getWindowCount();
  }
}
