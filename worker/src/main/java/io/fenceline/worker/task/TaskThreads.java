package io.fenceline.worker.task;

import io.fenceline.core.Times;
import io.fenceline.rpc.gate.RunSpec;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs each attempt on a thread whose priority falls with the time that its user expects to wait.
 * Thread-safe.
 */
public final class TaskThreads implements AutoCloseable {
  private static final long MAX_SHORT_RUN_NANOS = 3 * Times.SECOND;

  private final ExecutorService streamThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("stream-", 0).factory());
  private final ExecutorService shortRunThreads =
      Executors.newCachedThreadPool(BatchThreads.createFactory("task-"));
  private final ExecutorService longRunThreads =
      Executors.newCachedThreadPool(BatchThreads.createLongRunFactory("long-task-"));

  public Executor getExecutor(RunSpec run) {
    if (run.isStream()) {
      return streamThreads;
    }
    return run.flow().cost().estimateTaskNanos(run.windows()) > MAX_SHORT_RUN_NANOS
        ? longRunThreads
        : shortRunThreads;
  }

  @Override
  public void close() {
    List.of(streamThreads, shortRunThreads, longRunThreads).forEach(ExecutorService::shutdown);
  }
}
