package io.fenceline.worker.live;

import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.rpc.gate.InputState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands the steps that a {@link SharedAggregator} computes to one stream's thread. Thread-safe. */
public final class Subscription {
  private record ComputedStep(long step, InputState inputs) {}

  private final LiveBarSource source;
  private final Deque<ComputedStep> unreadSteps = new ArrayDeque<>();
  private long nextStep;
  private long awaitedStep;
  private CompletableFuture<InputState> awaitedInputs = new CompletableFuture<>();
  private @Nullable FencelineException failure;

  Subscription(LiveBarSource source) {
    this.source = source;
    nextStep = source.getFirstStep();
    awaitedStep = nextStep;
  }

  public LiveBarSource getSource() {
    return source;
  }

  /**
   * Returns the state of the inputs from which {@code step} was computed, once it has been. Steps
   * must be awaited in order.
   */
  public synchronized CompletableFuture<InputState> awaitStep(long step) {
    awaitedStep = step;
    awaitedInputs = new CompletableFuture<>();
    notifyStream();
    return awaitedInputs;
  }

  /** Returns the first step that the aggregator has not computed. */
  synchronized long getNextStep() {
    return nextStep;
  }

  /** Returns the oldest of the aggregator's steps that the stream may not have read. */
  synchronized long getAwaitedStep() {
    return Math.max(awaitedStep, source.getFirstStep());
  }

  synchronized void addSteps(long lastStep, InputState inputs) {
    nextStep = lastStep + 1;
    unreadSteps.add(new ComputedStep(lastStep, inputs));
    notifyStream();
  }

  /** Ends the subscription after the steps that are already computed. */
  synchronized void fail(FencelineException cause) {
    failure = cause;
    notifyStream();
  }

  private void notifyStream() {
    while (!unreadSteps.isEmpty() && unreadSteps.getFirst().step() < awaitedStep) {
      unreadSteps.removeFirst();
    }
    if (!unreadSteps.isEmpty()) {
      awaitedInputs.complete(unreadSteps.getFirst().inputs());
    } else if (failure != null) {
      awaitedInputs.completeExceptionally(failure);
    }
  }
}
