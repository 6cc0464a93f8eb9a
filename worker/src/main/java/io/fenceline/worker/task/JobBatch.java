package io.fenceline.worker.task;

import io.fenceline.core.trace.PhaseTimes;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The jobs of one call of {@link CoreJobs#runJobs}. Thread-safe. */
final class JobBatch {
  static final int NO_JOB = -1;

  /** Completes once no further job will start. */
  final CompletableFuture<Boolean> exhaustion = new CompletableFuture<>();

  /** Completes once no job is running either. */
  final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  private final int jobCount;
  private final IntConsumer job;
  private final BooleanSupplier isCallerAborted;
  private int nextIndex;
  private int runningCount;
  private volatile int failedIndex = Integer.MAX_VALUE;
  private @Nullable Throwable failure;
  private long helperWorkNanos;
  private PhaseTimes lastHelperTimes = PhaseTimes.EMPTY;

  JobBatch(int jobCount, IntConsumer job, BooleanSupplier isCallerAborted) {
    this.jobCount = jobCount;
    this.job = job;
    this.isCallerAborted = isCallerAborted;
  }

  /** Returns an index for {@link #runJob}, or {@link #NO_JOB}. */
  synchronized int takeJob() {
    int index = nextIndex < jobCount ? nextIndex++ : NO_JOB;
    runningCount += index == NO_JOB ? 0 : 1;
    updateFutures();
    return index;
  }

  /** Calls {@code beforeEnd} before the job counts as ended. */
  void runJob(int index, Runnable beforeEnd) {
    try {
      job.accept(index);
    } catch (RuntimeException | Error e) {
      recordFailure(index, e);
    }
    beforeEnd.run();
    synchronized (this) {
      runningCount--;
      updateFutures();
    }
  }

  /** Starts no further job, and aborts those after {@code index}. */
  synchronized void recordFailure(int index, Throwable cause) {
    if (index < failedIndex) {
      failedIndex = index;
      failure = cause;
    }
    nextIndex = jobCount;
    updateFutures();
  }

  /** Tells whether nothing will use the result of the job {@code index}. */
  boolean isAborted(int index) {
    return failedIndex < index || isCallerAborted.getAsBoolean();
  }

  synchronized void throwFailure() {
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  synchronized void addHelperTimes(long workNanos, PhaseTimes times) {
    helperWorkNanos += workNanos;
    lastHelperTimes = times;
  }

  synchronized long getHelperWorkNanos() {
    return helperWorkNanos;
  }

  /** Returns the phases of the job that ended last on a helper thread. */
  synchronized PhaseTimes getLastHelperTimes() {
    return lastHelperTimes;
  }

  private void updateFutures() {
    if (nextIndex == jobCount) {
      exhaustion.complete(true);
      if (runningCount == 0) {
        completion.complete(true);
      }
    }
  }
}
