package io.fenceline.core.trace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;

/**
 * The time that the thread which created it has waited for a core. It stays at zero on systems
 * other than Linux. Any thread may read it.
 */
public final class RunQueueClock implements AutoCloseable {
  private final byte[] buffer = new byte[64];

  /** Unlike a channel, it ignores the thread's interrupt status. */
  private @Nullable RandomAccessFile statistics;

  private long runQueueNanos;

  public RunQueueClock() {
    try {
      statistics = new RandomAccessFile("/proc/thread-self/schedstat", "r");
    } catch (IOException _) {
      // The time in the run queue then counts as blocked.
    }
  }

  public synchronized long readNanos() {
    if (statistics != null) {
      try {
        statistics.seek(0);
        String line = new String(buffer, 0, statistics.read(buffer), US_ASCII);
        int startIndex = line.indexOf(' ') + 1;
        runQueueNanos = Long.parseLong(line, startIndex, line.indexOf(' ', startIndex), 10);
      } catch (IOException | RuntimeException _) {
        close();
      }
    }
    return runQueueNanos;
  }

  @Override
  public synchronized void close() {
    try {
      if (statistics != null) {
        statistics.close();
      }
    } catch (IOException _) {
      // Nothing was written.
    }
    statistics = null;
  }
}
