package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Counts seconds from the start of the measurement, so the warm-up's are negative. */
public record TrialClock(long originTime) {
  public double getSecond() {
    return toSecond(TimeSource.SYSTEM.getWallNanos());
  }

  public double toSecond(long time) {
    return (time - originTime) / 1e9;
  }

  public long toTime(double second) {
    return originTime + (long) (second * Times.SECOND);
  }

  public void waitUntil(double second) {
    Futures.sleep(Duration.ofNanos(toTime(second) - TimeSource.SYSTEM.getWallNanos()));
  }

  /** Runs {@code task} at {@code second}, on a thread of its own. */
  public CompletableFuture<Void> scheduleTask(double second, Runnable task) {
    return CompletableFuture.runAsync(
        () -> {
          waitUntil(second);
          task.run();
        },
        Thread::startVirtualThread);
  }
}
