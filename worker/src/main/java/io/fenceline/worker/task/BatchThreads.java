package io.fenceline.worker.task;

import java.util.concurrent.ThreadFactory;

/** Creates the threads of batch work, which streams and lease renewals should preempt. */
public final class BatchThreads {
  private BatchThreads() {}

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
  public static ThreadFactory createFactory(String namePrefix) {
    return Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY).name(namePrefix, 0).factory();
  }
}
