package io.fenceline.worker.session;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a batch task while its grant is being logged, and keeps its parts until then.
 *
 * <p>Invariant: it has no token, so it stages, commits and reports only through a leased attempt
 * with the same spec and windows. If it ends before that, nothing outside the worker has changed.
 */
final class EarlyAttempt implements TaskAttempt {
  private final Assignment assignment;

  /** Completes with null if the attempt ends without a lease. */
  private final CompletableFuture<@Nullable TaskAttempt> promotion = new CompletableFuture<>();

  private final List<Consumer<TaskAttempt>> deferredCalls = new ArrayList<>();

  EarlyAttempt(Assignment assignment) {
    this.assignment = assignment;
  }

  /** {@code onSettled} runs when the attempt gets its lease, or ends without one. */
  void startTimeout(Duration timeout, Runnable onSettled) {
    promotion.completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS).thenRun(onSettled);
  }

  /** Returns false, and ends without a lease, unless it computes the task of {@code leased}. */
  synchronized boolean promote(TaskAttempt leased) {
    Assignment granted = leased.getAssignment();
    boolean isSameTask =
        granted.windows().equals(assignment.windows())
            && granted.run().hasSameContent(assignment.run());
    if (!promotion.complete(isSameTask ? leased : null) || !isSameTask) {
      return false;
    }
    deferredCalls.forEach(call -> call.accept(leased));
    deferredCalls.clear();
    return true;
  }

  @Override
  public Assignment getAssignment() {
    return assignment;
  }

  @Override
  public void stagePart(
      WindowRange windows, byte[] resultBlob, DatasetReads reads, InputState inputs) {
    callOrDefer(leased -> leased.stagePart(windows, resultBlob, reads, inputs));
  }

  @Override
  public void prestagePart(WindowRange windows, byte[] resultBlob) {
    callOrDefer(leased -> leased.prestagePart(windows, resultBlob));
  }

  @Override
  public void commitParts() {
    awaitLease().commitParts();
  }

  @Override
  public void commitCheckpoint(long window, byte[] checkpoint) {
    awaitLease().commitCheckpoint(window, checkpoint);
  }

  @Override
  public void reportCaughtUp(long nextAsOfTime) {}

  @Override
  public void addProgress(long workUnitCount) {
    TaskAttempt leased = promotion.getNow(null);
    if (leased != null) {
      leased.addProgress(workUnitCount);
    }
  }

  @Override
  public void setRunQueueReader(LongSupplier runQueueNanos) {
    callOrDefer(leased -> leased.setRunQueueReader(runQueueNanos));
  }

  @Override
  public void recordMemoryRequest(CompletableFuture<?> grant) {
    callOrDefer(leased -> leased.recordMemoryRequest(grant));
  }

  @Override
  public void addInputTime(long nanos) {
    callOrDefer(leased -> leased.addInputTime(nanos));
  }

  @Override
  public void recordStages() {
    callOrDefer(TaskAttempt::recordStages);
  }

  @Override
  public boolean isRevoked() {
    if (!promotion.isDone()) {
      return false;
    }
    TaskAttempt leased = promotion.join();
    return leased == null || leased.isRevoked();
  }

  @Override
  public void onRevoked(Runnable callback) {
    promotion.thenAccept(leased -> {
      if (leased == null) {
        callback.run();
      } else {
        leased.onRevoked(callback);
      }
    });
  }

  /** A failure before the grant is dropped, because the leased attempt then starts afresh. */
  @Override
  public void reportFailure(Throwable cause) {
    promotion.complete(null);
    callOrDefer(leased -> leased.reportFailure(cause));
  }

  private synchronized void callOrDefer(Consumer<TaskAttempt> call) {
    if (!promotion.isDone()) {
      deferredCalls.add(call);
      return;
    }
    TaskAttempt leased = promotion.join();
    if (leased != null) {
      call.accept(leased);
    }
  }

  private TaskAttempt awaitLease() {
    TaskAttempt leased;
    try (var _ = Trace.enterPhase(Phase.DISPATCH)) {
      leased = Futures.await(promotion);
    }
    if (leased == null) {
      throw new FencelineException(ErrorCode.CANCELLED, "The task has not been granted");
    }
    // The promoting thread holds the monitor until it has passed on the deferred parts.
    synchronized (this) {
      return leased;
    }
  }
}
