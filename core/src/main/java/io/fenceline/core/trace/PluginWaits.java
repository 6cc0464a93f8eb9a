package io.fenceline.core.trace;

/**
 * The time during which any thread of this process has waited for a plug-in. A call has its own
 * limits, so work that may depend on one is not stalled meanwhile. Thread-safe.
 */
public final class PluginWaits {
  private static int waiterCount;
  private static long totalNanos;
  private static long lastUpdateNanos;

  private PluginWaits() {}

  public static synchronized long getTotalNanos() {
    addWaiters(0);
    return totalNanos;
  }

  static synchronized void addWaiters(int count) {
    long nowNanos = System.nanoTime();
    totalNanos += waiterCount == 0 ? 0 : nowNanos - lastUpdateNanos;
    lastUpdateNanos = nowNanos;
    waiterCount += count;
  }
}
