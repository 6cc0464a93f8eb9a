package io.fenceline.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action at once and then repeatedly until closed. A failure is logged and retried. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final CountDownLatch closeSignal = new CountDownLatch(1);

  private PeriodicTask() {}

  /** Starts a virtual thread that waits for {@code interval} between runs of {@code action}. */
  public static PeriodicTask start(String name, Duration interval, Runnable action) {
    return startThread(Thread.ofVirtual().name(name), interval, action);
  }

  /** Starts a platform thread instead, for an action that computes or waits for a disk. */
  public static PeriodicTask startOnPlatformThread(
      String name, Duration interval, Runnable action) {
    return startThread(Thread.ofPlatform().daemon().name(name), interval, action);
  }

  /** Stops later runs. A run in progress is not interrupted. */
  @Override
  public void close() {
    closeSignal.countDown();
  }

  private static PeriodicTask startThread(
      Thread.Builder builder, Duration interval, Runnable action) {
    var task = new PeriodicTask();
    builder.start(() -> task.repeatAction(interval, action));
    return task;
  }

  private void repeatAction(Duration interval, Runnable action) {
    try {
      do {
        runAction(action);
      } while (!closeSignal.await(interval.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      FencelineException failure = FencelineException.from(e);
      LOGGER
          .atWarn()
          .setCause(failure.getErrorCode() == ErrorCode.INTERNAL ? e : null)
          .log("Task {} failed: {}", Thread.currentThread().getName(), failure.getMessage());
    }
  }
}
