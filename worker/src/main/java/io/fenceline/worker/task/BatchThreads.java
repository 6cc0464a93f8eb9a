package io.fenceline.worker.task;

import java.util.concurrent.ThreadFactory;

/**
 * Creates the threads of batch work, which streams and lease renewals should preempt. A thread's
 * priority cannot be raised again, so each priority has its own threads.
 */
public final class BatchThreads {
  private BatchThreads() {}

  public static ThreadFactory createFactory(String namePrefix) {
    return Thread.ofPlatform()
        .daemon()
        .priority(Thread.MIN_PRIORITY + 1)
        .name(namePrefix, 0)
        .factory();
  }

  /**
   * Creates the threads of interrupted tasks. These have a deadline, and on a saturated host a
   * lower priority would leave them almost no CPU time.
   */
  public static ThreadFactory createRetryFactory(String namePrefix) {
    return Thread.ofPlatform()
        .daemon()
        .priority(Thread.NORM_PRIORITY)
        .name(namePrefix, 0)
        .factory();
  }

  /** Creates the threads of runs that take seconds, which short runs should preempt too. */
  public static ThreadFactory createLongRunFactory(String namePrefix) {
    return Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY).name(namePrefix, 0).factory();
  }
}
