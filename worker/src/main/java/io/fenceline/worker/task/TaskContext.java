package io.fenceline.worker.task;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.gate.RunSpec;
import io.fenceline.rpc.gate.session.TaskAttempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The attempts that are evaluated together, as their driver sees them: their plan, their output,
 * and waits that end when all of them are revoked. Confined to the thread that creates it.
 */
public final class TaskContext {
  private static final long PROGRESS_INTERVAL_NANOS = 200 * Times.MILLISECOND;
  private static final long MAX_STANDBY_DELAY_NANOS = 200 * Times.MILLISECOND;

  private final List<TaskAttempt> attempts;
  private final MergedPlan flows;
  private final TaskOutput output;
  private final long firstWindow;
  private final Thread thread = Thread.currentThread();

  /** {@code flows} has a member for each of {@code attempts}, in the same order. */
  public TaskContext(List<TaskAttempt> attempts, MergedPlan flows) {
    this.attempts = attempts;
    this.flows = flows;
    output = new TaskOutput(attempts);
    firstWindow = output.getNextWindow();
    attempts.forEach(attempt -> attempt.onRevoked(() -> LockSupport.unpark(thread)));
  }

  public MergedPlan getFlows() {
    return flows;
  }

  public Plan getPlan() {
    return flows.plan();
  }

  /** Returns the first attempt's run. The others have the same mode, and read the same bars. */
  public RunSpec getRun() {
    return attempts.getFirst().getAssignment().run();
  }

  public TaskOutput getOutput() {
    return output;
  }

  /** Returns whether it is a retry without a finished window, which the gate gives a deadline. */
  public boolean isRecovering() {
    return attempts.getFirst().getAssignment().attemptIndex() > 0
        && output.getNextWindow() == firstWindow;
  }

  public void addProgress(long byteCount) {
    attempts.forEach(attempt -> attempt.addProgress(byteCount));
  }

  /** Commits a stream's windows, and tells the gate that it waits only for its next as-of time. */
  public void commitBeforeIdling() {
    output.commitWindows();
    attempts.forEach(TaskAttempt::reportCaughtUp);
  }

  /** Commits a stream's windows, and sleeps until {@code nextStep} is complete. */
  public void idleUntil(CompletableFuture<?> nextStep) {
    commitBeforeIdling();
    nextStep.whenComplete((_, _) -> LockSupport.unpark(thread));
    while (!nextStep.isDone()) {
      parkThread(Long.MAX_VALUE);
    }
    long delayNanos =
        Math.min(MAX_STANDBY_DELAY_NANOS, getPlan().getSchedule().getBarDuration() / 2);
    attempts.forEach(attempt -> attempt.yieldToLeaseHolders(delayNanos));
  }

  public <T> T await(CompletableFuture<T> future) {
    return awaitWork(future, () -> 0);
  }

  /** Waits for work that is shared with other tasks, and reports the growth of its progress. */
  public <T> T awaitWork(CompletableFuture<T> future, LongSupplier sharedProgress) {
    if (!future.isDone()) {
      future.whenComplete((_, _) -> LockSupport.unpark(thread));
      parkThread(PROGRESS_INTERVAL_NANOS);
    }
    while (!future.isDone()) {
      long startProgress = sharedProgress.getAsLong();
      parkThread(PROGRESS_INTERVAL_NANOS);
      addProgress(sharedProgress.getAsLong() - startProgress);
    }
    return Futures.await(future);
  }

  /** Sleeps until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      parkThread(deadlineNanos - System.nanoTime());
    }
  }

  private void parkThread(long timeoutNanos) {
    output.checkNotCancelled();
    LockSupport.parkNanos(timeoutNanos);
  }
}
