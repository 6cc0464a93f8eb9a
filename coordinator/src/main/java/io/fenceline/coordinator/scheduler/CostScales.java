package io.fenceline.coordinator.scheduler;

import io.fenceline.core.ContentHash;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The ratios of measured to estimated work, for each burst and for recent flows' inputs. A short
 * run has all its tasks before the first one completes, so only earlier runs can correct its
 * estimate.
 */
final class CostScales {
  private static final int MAX_INPUT_COUNT = 256;
  private static final double BURST_WEIGHT = 0.25;
  private static final double SHARED_WEIGHT = 0.1;

  /** Keeps one sweep from deciding the estimates of everyone's next runs. */
  private static final int MAX_SHARED_SAMPLE_COUNT = 4;

  /** Keeps a task that met a cold or paused JVM from dominating. */
  private static final double MAX_SAMPLE_RATIO = 4;

  private final SequencedMap<ContentHash, Double> scalesByInput = new LinkedHashMap<>();
  private double overallScale = 1;

  double getScale(ContentHash inputKey) {
    return scalesByInput.getOrDefault(inputKey, overallScale);
  }

  /** {@code ratio} divides a task's measured work by the submission's estimate. */
  void addSample(Burst burst, ContentHash inputKey, double ratio) {
    burst.costScale = moveToward(burst.costScale, ratio, BURST_WEIGHT);
    if (++burst.sampleCount > MAX_SHARED_SAMPLE_COUNT) {
      return;
    }
    scalesByInput.putLast(inputKey, moveToward(getScale(inputKey), ratio, SHARED_WEIGHT));
    overallScale = moveToward(overallScale, ratio, SHARED_WEIGHT);
    if (scalesByInput.size() > MAX_INPUT_COUNT) {
      scalesByInput.pollFirstEntry();
    }
  }

  private static double moveToward(double scale, double ratio, double weight) {
    return scale
        * Math.pow(Math.clamp(ratio / scale, 1 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO), weight);
  }
}
