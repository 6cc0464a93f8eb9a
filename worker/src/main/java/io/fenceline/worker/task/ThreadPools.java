package io.fenceline.worker.task;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates pools whose threads end when they are idle, so that they need no shutdown. */
public final class ThreadPools {
  private ThreadPools() {}

  public static Executor createPool(ThreadFactory factory, int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
