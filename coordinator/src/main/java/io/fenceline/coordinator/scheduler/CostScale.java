package io.fenceline.coordinator.scheduler;

/**
 * The ratio of measured to estimated work in recent tasks. A short run has all its tasks before the
 * first one completes, so only earlier runs can correct its estimate.
 */
final class CostScale {
  private static final double BURST_WEIGHT = 0.25;
  private static final double SHARED_WEIGHT = 0.1;

  /** Keeps one sweep from deciding the estimates of everyone's next runs. */
  private static final int MAX_SHARED_SAMPLE_COUNT = 4;

  /** Keeps a task that met a cold or paused JVM from dominating. */
  private static final double MAX_SAMPLE_RATIO = 4;

  private double scale = 1;

  /** Returns the scale with which a new burst starts. */
  double getScale() {
    return scale;
  }

  /** {@code ratio} divides a task's measured work by the submission's estimate. */
  void addSample(Burst burst, double ratio) {
    burst.costScale = moveToward(burst.costScale, ratio, BURST_WEIGHT);
    if (++burst.sampleCount <= MAX_SHARED_SAMPLE_COUNT) {
      scale = moveToward(scale, ratio, SHARED_WEIGHT);
    }
  }

  private static double moveToward(double scale, double ratio, double weight) {
    return scale
        * Math.pow(Math.clamp(ratio / scale, 1 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO), weight);
  }
}
