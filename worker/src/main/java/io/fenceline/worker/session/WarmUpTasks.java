package io.fenceline.worker.session;

import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.worker.task.CorePool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a few {@link WarmUpAttempt}s at a time, and ignores the other offers. Thread-safe. */
final class WarmUpTasks {
  /** Leaves cores to the compiler. */
  private static final int MAX_TASK_COUNT = 2;

  private static final long TIMEOUT_SECONDS = 10;

  private final Consumer<TaskAttempt> executor;
  private final long maxTaskMemoryBytes;
  private final Semaphore slots = new Semaphore(MAX_TASK_COUNT);
  private final LongAdder endedTaskCount = new LongAdder();

  WarmUpTasks(WorkerCapacity capacity, Consumer<TaskAttempt> executor) {
    this.executor = executor;
    maxTaskMemoryBytes = capacity.memoryBytes() / (2 * MAX_TASK_COUNT);
  }

  void offerTask(Assignment completed) {
    if (completed.run().flow().cost().memoryBytes() > maxTaskMemoryBytes) {
      // Counted, so that a load of large flows does not keep this worker idle.
      endedTaskCount.increment();
    } else if (slots.tryAcquire()) {
      var completion = new CompletableFuture<@Nullable Void>();
      completion
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .whenComplete((_, _) -> {
            endedTaskCount.increment();
            slots.release();
          });
      executor.accept(new WarmUpAttempt(rankAsLong(completed), completion));
    }
  }

  /** Nobody waits for a copy, whose slow code must not take the cores of short runs. */
  private static Assignment rankAsLong(Assignment task) {
    return new Assignment(
        task.lease(),
        task.kind(),
        task.run(),
        task.windows(),
        task.isPublished(),
        task.attemptIndex(),
        Math.max(task.workNanos(), CorePool.Use.LONG.workNanos()),
        task.sliceCount(),
        task.threadCount());
  }

  long getEndedTaskCount() {
    return endedTaskCount.sum();
  }
}
