package io.fenceline.ingest.sort;

import io.fenceline.core.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs one job's tasks on platform threads. Each task holds a permit, which bounds the memory of
 * all the jobs that share the permits. One thread submits.
 *
 * <p>Invariant: the failure reported is that of the earliest submitted task that failed, so an
 * error about bad input does not depend on timing.
 */
public final class TaskGroup implements AutoCloseable {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY).name("ingest-", 0).factory());

  private final Semaphore permits;
  private final Deque<CompletableFuture<?>> tasks = new ArrayDeque<>();

  public TaskGroup(Semaphore permits) {
    this.permits = permits;
  }

  /** Waits for a permit and starts {@code task}, or throws an earlier task's failure. */
  public void submitTask(Runnable task) {
    while (!tasks.isEmpty() && tasks.getFirst().isDone()) {
      awaitFirstTask();
    }
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    tasks.add(CompletableFuture.runAsync(task, THREADS).whenComplete((_, _) -> permits.release()));
  }

  public void awaitTasks() {
    while (!tasks.isEmpty()) {
      awaitFirstTask();
    }
  }

  /** Waits for running tasks and ignores their failures, so that their files can be deleted. */
  @Override
  public void close() {
    tasks.forEach(task -> task.handle((_, _) -> true).join());
  }

  /** A failed task stays first, so that every later wait reports it. */
  private void awaitFirstTask() {
    Futures.await(tasks.getFirst());
    tasks.removeFirst();
  }
}
