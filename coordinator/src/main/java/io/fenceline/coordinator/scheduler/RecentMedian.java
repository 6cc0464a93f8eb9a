package io.fenceline.coordinator.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;

/** The median of the newest samples. */
final class RecentMedian {
  private static final int MAX_SAMPLE_COUNT = 16;

  private final Deque<Double> samples = new ArrayDeque<>();

  void addSample(double sample) {
    samples.addLast(sample);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  int getSampleCount() {
    return samples.size();
  }

  double getMedian() {
    return samples.stream().sorted().toList().get(samples.size() / 2);
  }
}
