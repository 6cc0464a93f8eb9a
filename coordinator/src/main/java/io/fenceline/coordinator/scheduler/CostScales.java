package io.fenceline.coordinator.scheduler;

import io.fenceline.core.ContentHash;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The ratios of measured to estimated task time, for recent flows' inputs. A short run has all its
 * tasks before the first one completes, so only earlier runs can correct its estimate.
 */
final class CostScales {
  private static final int MAX_INPUT_COUNT = 256;
  private static final double SAMPLE_WEIGHT = 0.1;

  /** Keeps a task that waited for a cold cache or a paused worker from dominating. */
  private static final double MAX_SAMPLE_RATIO = 3;

  /** A shorter task measures its overhead, which splitting the next run would only multiply. */
  private static final double MIN_SAMPLE_NANOS = 50e6;

  private final SequencedMap<ContentHash, Double> scalesByInput = new LinkedHashMap<>();
  private double overallScale = 1;

  double getScale(ContentHash inputKey) {
    return scalesByInput.getOrDefault(inputKey, overallScale);
  }

  /** {@code estimatedNanos} is the submission's estimate, without any scale. */
  void addSample(ContentHash inputKey, double estimatedNanos, double measuredNanos) {
    double scale = getScale(inputKey);
    if (Math.max(measuredNanos, scale * estimatedNanos) < MIN_SAMPLE_NANOS) {
      return;
    }
    double ratio = measuredNanos / Math.max(1, estimatedNanos);
    overallScale = moveToward(overallScale, ratio);
    scalesByInput.putLast(inputKey, moveToward(scale, ratio));
    if (scalesByInput.size() > MAX_INPUT_COUNT) {
      scalesByInput.pollFirstEntry();
    }
  }

  private static double moveToward(double scale, double ratio) {
    return scale
        * Math.pow(
            Math.clamp(ratio / scale, 1 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO), SAMPLE_WEIGHT);
  }
}
