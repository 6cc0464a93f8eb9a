package io.fenceline.gateway.runs;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.RetryAfterException;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the submissions that a gateway compiles at once, and lets the users who have recently
 * submitted least go first. Hundreds of runnable planners would otherwise starve the gateway's
 * other threads, such as those of feeds and downloads. Thread-safe.
 */
final class PlanningQueue {
  /** A planner that takes longer waits for something, such as a scan, and no longer counts. */
  static final long PERMIT_TIMEOUT_NANOS = Times.SECOND;

  /** A third of the clients' read timeout. */
  static final long WAIT_TIMEOUT_NANOS = 20 * Times.SECOND;

  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final double HALF_LIFE_NANOS = 10e9;
  private static final long MIN_RETRY_DELAY_SECONDS = 5;

  /** A user's submissions until {@code lastNanos}, each halved in every half-life since. */
  private record Usage(double submissionCount, long lastNanos) {
    double getCount(long nowNanos) {
      return submissionCount * Math.pow(0.5, (double) (nowNanos - lastNanos) / HALF_LIFE_NANOS);
    }
  }

  private record Waiter(double submissionCount, long sequence, CountDownLatch grant) {}

  private final int permitCount;
  private final LongSupplier clock;
  private final Map<String, Usage> usageByUser = new HashMap<>();
  private final SequencedMap<Waiter, Long> grantNanosByHolder = new LinkedHashMap<>();
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingDouble(Waiter::submissionCount).thenComparingLong(Waiter::sequence));
  private long nextSequence;

  /** {@code clock} returns monotonic nanoseconds. */
  PlanningQueue(int permitCount, LongSupplier clock) {
    this.permitCount = permitCount;
    this.clock = clock;
  }

  /**
   * Calls {@code planner} on this thread once it has a permit.
   *
   * @throws RetryAfterException if it gets none within {@link #WAIT_TIMEOUT_NANOS}
   */
  <R> R callWithPermit(String user, Supplier<R> planner) {
    long startNanos = clock.getAsLong();
    Waiter waiter = addWaiter(user);
    try {
      while (!waiter.grant.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        grantPermits();
        if (waiter.grant.getCount() > 0 && clock.getAsLong() - startNanos > WAIT_TIMEOUT_NANOS) {
          throw createRefusal();
        }
      }
      return planner.get();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    } finally {
      removeWaiter(waiter);
    }
  }

  synchronized int getWaiterCount() {
    return waiters.size();
  }

  private synchronized Waiter addWaiter(String user) {
    long nowNanos = clock.getAsLong();
    double count = usageByUser.getOrDefault(user, new Usage(0, nowNanos)).getCount(nowNanos) + 1;
    usageByUser.put(user, new Usage(count, nowNanos));
    var waiter = new Waiter(count, nextSequence++, new CountDownLatch(1));
    waiters.add(waiter);
    grantPermits();
    return waiter;
  }

  private synchronized void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    grantNanosByHolder.remove(waiter);
    grantPermits();
  }

  private synchronized void grantPermits() {
    long nowNanos = clock.getAsLong();
    while (!grantNanosByHolder.isEmpty()
        && nowNanos - grantNanosByHolder.firstEntry().getValue() > PERMIT_TIMEOUT_NANOS) {
      grantNanosByHolder.pollFirstEntry();
    }
    while (!waiters.isEmpty() && grantNanosByHolder.size() < permitCount) {
      Waiter waiter = waiters.removeFirst();
      grantNanosByHolder.put(waiter, nowNanos);
      waiter.grant.countDown();
    }
  }

  /** The random part keeps the refused requests from returning all at once. */
  private static FencelineException createRefusal() {
    return new RetryAfterException(
        "The gateway has planned other submissions for %d s. Retry later, or add gateways"
            .formatted(WAIT_TIMEOUT_NANOS / Times.SECOND),
        Duration.ofSeconds(
            ThreadLocalRandom.current()
                .nextLong(MIN_RETRY_DELAY_SECONDS, 3 * MIN_RETRY_DELAY_SECONDS)));
  }
}
