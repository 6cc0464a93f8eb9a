package io.fenceline.gateway.http;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.RequestToken;
import java.time.Duration;

/**
 * Tells whether a request can have waited in a socket while this process did not run. Such a
 * request seems new, although its client may have given up. Thread-safe.
 */
final class PauseMonitor {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** No client gives up during a shorter pause. */
  private static final long MIN_PAUSE_NANOS = RequestToken.CONCURRENCY_INTERVAL_NANOS;

  /** The server has as long as the pause lasted to read its backlog, up to this limit. */
  private static final long MAX_BACKLOG_NANOS = 10 * Times.SECOND;

  private long lastTickNanos;
  private long pauseStartNanos;
  private long backlogEndNanos;

  PauseMonitor(long nowNanos) {
    lastTickNanos = nowNanos;
    pauseStartNanos = nowNanos;
    backlogEndNanos = nowNanos;
  }

  /** Returns a monitor whose thread runs until the process ends. */
  static PauseMonitor startMonitor() {
    var monitor = new PauseMonitor(System.nanoTime());
    Thread.ofPlatform()
        .daemon()
        .name("pause-monitor")
        .start(() -> {
          while (true) {
            Futures.sleep(TICK_INTERVAL);
            monitor.recordTick(System.nanoTime());
          }
        });
    return monitor;
  }

  synchronized void recordTick(long nowNanos) {
    long gapNanos = nowNanos - lastTickNanos;
    if (gapNanos >= MIN_PAUSE_NANOS) {
      // A pause during the backlog of the previous one extends that backlog.
      pauseStartNanos = lastTickNanos - backlogEndNanos < 0 ? pauseStartNanos : lastTickNanos;
      backlogEndNanos = nowNanos + Math.min(nowNanos - pauseStartNanos, MAX_BACKLOG_NANOS);
    }
    if (gapNanos > 0) {
      lastTickNanos = nowNanos;
    }
  }

  /** Tells whether a request that the server began to read at {@code arrivalNanos} can be older. */
  synchronized boolean isInBacklog(long arrivalNanos) {
    // After a pause, a request's thread can run before the monitor's.
    recordTick(arrivalNanos);
    return arrivalNanos - pauseStartNanos >= 0 && arrivalNanos - backlogEndNanos < 0;
  }
}
