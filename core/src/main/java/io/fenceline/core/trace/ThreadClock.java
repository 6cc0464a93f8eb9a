package io.fenceline.core.trace;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * The clocks of one thread. Other threads may read only that of the run queue. A missing clock
 * stays at zero.
 */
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

    private final RunQueueClock runQueue = new RunQueueClock();

    @Override
    long readCpuNanos() {
      return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    long readRunQueueNanos() {
      return runQueue.readNanos();
    }

    @Override
    public void close() {
      runQueue.close();
    }
  }
}
