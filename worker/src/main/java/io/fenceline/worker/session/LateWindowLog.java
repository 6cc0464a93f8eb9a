package io.fenceline.worker.session;

import static java.util.stream.Collectors.joining;

import io.fenceline.core.Times;
import io.fenceline.core.trace.PhaseTimes;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summarizes a worker's late live windows, so that its log tells when a lag arose and in which
 * phase. Thread-safe.
 */
final class LateWindowLog {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(LateWindowLog.class);

  private record LateWindow(long asOfTime, PhaseTimes times) {}

  private static final long MIN_LAG_NANOS =
      Long.getLong("fenceline.live.loggedLagMillis", 200) * Times.MILLISECOND;

  private @Nullable LateWindow slowestWindow;
  private int windowCount;

  void recordWindow(long asOfTime, PhaseTimes times) {
    if (times.sumNanos() >= MIN_LAG_NANOS) {
      addWindow(new LateWindow(asOfTime, times));
    }
  }

  void writeSummary() {
    takeSummary().ifPresent(LOGGER::info);
  }

  /** Describes the late windows since the previous call, if there were any. */
  synchronized Optional<String> takeSummary() {
    LateWindow window = slowestWindow;
    if (window == null) {
      return Optional.empty();
    }
    String summary =
        "%d live windows were late; the slowest, as of %s, took %d ms: %s"
            .formatted(
                windowCount,
                Times.format(window.asOfTime()),
                window.times().sumNanos() / Times.MILLISECOND,
                formatPhases(window.times()));
    slowestWindow = null;
    windowCount = 0;
    return Optional.of(summary);
  }

  private synchronized void addWindow(LateWindow window) {
    windowCount++;
    if (slowestWindow == null || window.times().sumNanos() > slowestWindow.times().sumNanos()) {
      slowestWindow = window;
    }
  }

  private static String formatPhases(PhaseTimes times) {
    return times.nanosByPhase().entrySet().stream()
        .filter(entry -> entry.getValue() >= Times.MILLISECOND)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(entry -> entry.getKey().getLabel() + " " + entry.getValue() / Times.MILLISECOND)
        .collect(joining(", "));
  }
}
