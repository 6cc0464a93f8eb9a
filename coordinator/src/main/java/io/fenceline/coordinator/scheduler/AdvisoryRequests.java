package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Requests whose answers no work depends on. Their number grows with the queue of runs, so they get
 * a bounded part of the scheduler's thread. Not thread-safe.
 */
final class AdvisoryRequests {
  static final long MAX_WAIT_NANOS = Times.SECOND;

  /** Answers take at most one part in this many of the time, beyond {@link #BURST_NANOS}. */
  static final int TIME_DIVISOR = 8;

  private static final long BURST_NANOS = 5 * Times.MILLISECOND;

  private record Request(long arrivalNanos, Runnable answer, Runnable refusal) {}

  private final LongSupplier clock;
  private final Queue<Request> requests = new ArrayDeque<>();

  /** The time at which the answers so far are paid for. */
  private long paidNanos;

  AdvisoryRequests(LongSupplier clock) {
    this.clock = clock;
    paidNanos = clock.getAsLong();
  }

  /** {@code refusal} replaces {@code answer} if that has waited too long, and must be cheap. */
  void addRequest(Runnable answer, Runnable refusal) {
    requests.add(new Request(clock.getAsLong(), answer, refusal));
  }

  void answerRequests() {
    while (!requests.isEmpty()) {
      long startNanos = clock.getAsLong();
      if (paidNanos - startNanos < TIME_DIVISOR * BURST_NANOS) {
        requests.remove().answer().run();
        // A pause of the process or its first, slow answer must not refuse the next request.
        long costNanos =
            Math.min(TIME_DIVISOR * (clock.getAsLong() - startNanos), MAX_WAIT_NANOS / 2);
        paidNanos = Math.max(paidNanos, startNanos) + costNanos;
      } else if (startNanos - requests.element().arrivalNanos() > MAX_WAIT_NANOS) {
        requests.remove().refusal().run();
      } else {
        return;
      }
    }
  }
}
