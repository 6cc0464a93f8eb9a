package io.fenceline.benchmarks.desk;

import io.fenceline.core.Futures;
import java.time.Duration;

/** Counts seconds from the end of the warm-up, so they are negative during it. */
record LoadClock(long originNanos) {
  double getSecond() {
    return (System.nanoTime() - originNanos) / 1e9;
  }

  void waitUntil(double second) {
    Futures.sleep(Duration.ofNanos((long) Math.max(0, (second - getSecond()) * 1e9)));
  }
}
