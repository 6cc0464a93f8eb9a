package io.fenceline.worker.task;

import io.fenceline.protocol.gate.Assignment;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs each attempt on a thread whose priority falls with the time that its user expects to wait.
 * Thread-safe.
 */
public final class TaskThreads implements AutoCloseable {

  private final ExecutorService streamThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("stream-", 0).factory());
  private final ExecutorService retryThreads =
      Executors.newCachedThreadPool(BatchThreads.createRetryFactory("retry-task-"));
  private final ExecutorService shortRunThreads =
      Executors.newCachedThreadPool(BatchThreads.createFactory("task-"));
  private final ExecutorService longRunThreads =
      Executors.newCachedThreadPool(BatchThreads.createLongRunFactory("long-task-"));

  public Executor getExecutor(Assignment assignment) {
    if (assignment.run().isStream()) {
      return streamThreads;
    }
    if (assignment.attemptIndex() > 0) {
      return retryThreads;
    }
    return assignment.isLong() ? longRunThreads : shortRunThreads;
  }

  @Override
  public void close() {
    List.of(streamThreads, retryThreads, shortRunThreads, longRunThreads)
        .forEach(ExecutorService::shutdown);
  }
}
