package io.fenceline.core.trace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.jspecify.annotations.Nullable;

/** The clocks of one thread, to which it is confined. A missing clock stays at zero. */
class ThreadClock implements AutoCloseable {
  long readElapsedNanos() {
    return System.nanoTime();
  }

  long readCpuNanos() {
    return 0;
  }

  long readRunQueueNanos() {
    return 0;
  }

  @Override
  public void close() {}

  /** Adds the CPU time of a platform thread and, on Linux, its time in the run queue. */
  static final class Platform extends ThreadClock {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final byte[] buffer = new byte[64];

    /** Unlike a channel, it ignores the thread's interrupt status. */
    private @Nullable RandomAccessFile statistics;

    private long runQueueNanos;

    Platform() {
      try {
        statistics = new RandomAccessFile("/proc/thread-self/schedstat", "r");
      } catch (IOException _) {
        // The time in the run queue then counts as blocked.
      }
    }

    @Override
    long readCpuNanos() {
      return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    long readRunQueueNanos() {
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
    public void close() {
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
}
