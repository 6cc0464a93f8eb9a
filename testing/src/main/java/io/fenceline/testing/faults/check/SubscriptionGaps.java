package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.FaultsEnd;
import io.fenceline.testing.faults.history.History;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The waits of subscribers for their next window. */
final class SubscriptionGaps {
  /** A lease that must expire, the longest backoff of a retry, and a rebuilt lookback. */
  private static final Duration MAX_GAP_AFTER_FAULTS = Duration.ofSeconds(20);

  private SubscriptionGaps() {}

  static void checkGapsAfterFaults(History history, Consumer<String> violations) {
    measureGapsAfterFaults(history)
        .forEach((runId, gap) -> {
          if (gap.compareTo(MAX_GAP_AFTER_FAULTS) > 0) {
            violations.accept(
                "Run %s delivered no window for %s after the last fault".formatted(runId, gap));
          }
        });
  }

  /**
   * Returns each run's longest gap, which is unbounded if it delivered nothing after the faults.
   */
  static Map<String, Duration> measureGapsAfterFaults(History history) {
    Map<String, Duration> gaps = new TreeMap<>();
    for (FaultsEnd end : history.listEvents(FaultsEnd.class)) {
      for (String runId : end.streamRunIds()) {
        long previousTime = end.time();
        long maxGapNanos = 0;
        for (Delivery delivery : history.listEvents(Delivery.class)) {
          long time = delivery.span().receiveTime();
          if (delivery.runId().equals(runId) && time > previousTime) {
            maxGapNanos = Math.max(maxGapNanos, time - previousTime);
            previousTime = time;
          }
        }
        gaps.put(runId, Duration.ofNanos(maxGapNanos == 0 ? Long.MAX_VALUE : maxGapNanos));
      }
    }
    return gaps;
  }
}
