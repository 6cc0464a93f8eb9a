package io.fenceline.worker.task;

import io.fenceline.core.Times;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs the polls of a {@link CorePool} after a delay, at the priority of its creator. */
public final class PollScheduler implements Executor, AutoCloseable {
  /** How soon a pool notices a change of another worker's threads. */
  private static final long DELAY_NANOS = Times.MILLISECOND;

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("core-poll").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public PollScheduler() {
    timer.prestartCoreThread();
  }

  @Override
  public void execute(Runnable poll) {
    var _ = timer.schedule(poll, DELAY_NANOS, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
