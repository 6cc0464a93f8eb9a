package io.fenceline.worker.live;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.transport.Payload;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One series of a hosted partition. Its host's monitor guards it. */
final class HostedSeries {
  /** Longer than the interval of a caller's polls. */
  private static final long UNREAD_PERIOD_NANOS = 5 * Times.SECOND;

  final Series series;
  final StepLog<Payload> log = new StepLog<>();

  /** The user's error that has stopped it. */
  @Nullable FencelineException failure;

  long failureNanos;

  /** The newest computation of its past steps. */
  CompletableFuture<?> pastSteps = CompletableFuture.completedFuture(true);

  /** The oldest step that callers have reported as unread, in this period and the one before. */
  private long unreadStep = Long.MAX_VALUE;

  private long earlierUnreadStep = Long.MAX_VALUE;
  private long periodStartNanos = System.nanoTime();

  HostedSeries(Series series) {
    this.series = series;
  }

  void markUnread(long step) {
    unreadStep = Math.min(unreadStep, step);
  }

  /** Returns the oldest step that some stream has recently been waiting to read, or the maximum. */
  long findUnreadStep() {
    if (System.nanoTime() - periodStartNanos > UNREAD_PERIOD_NANOS) {
      periodStartNanos = System.nanoTime();
      earlierUnreadStep = unreadStep;
      unreadStep = Long.MAX_VALUE;
    }
    return Math.min(unreadStep, earlierUnreadStep);
  }

  /** {@code keys} is null for all keys. It needs no monitor. */
  void addUpdate(BarUpdate update, @Nullable Set<String> keys, InputState inputs) {
    Payload payload = Payload.of(update.encode());
    log.addEntry(
        new StepLog.Entry<>(
            update.getStep(), update.getMinBar(), keys, inputs, payload.getByteCount(), payload));
  }

  /**
   * As {@link #addUpdate}, but first pins the log with that step. Returns false if they do not fit
   * {@code heap}.
   */
  boolean tryAddPastStep(
      BarUpdate update, @Nullable Set<String> keys, InputState inputs, FeedMemory heap) {
    boolean isPinned = heap.tryPinSteps(Map.of(log, log.getByteCount() + update.getByteCount()));
    if (isPinned) {
      addUpdate(update, keys, inputs);
    }
    return isPinned;
  }
}
