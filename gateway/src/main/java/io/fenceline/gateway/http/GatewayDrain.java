package io.fenceline.gateway.http;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands a draining gateway's subscribers to the others over several seconds, so that the first ones
 * warm up a gateway that has just started. It refuses no request. Thread-safe.
 */
final class GatewayDrain {
  static final long HANDOVER_NANOS = 8 * Times.SECOND;

  /** A subscriber that does not read must not delay the drain for ever. */
  static final long TIMEOUT_NANOS = 2 * HANDOVER_NANOS;

  private final BooleanSupplier isDraining;
  private final TimeSource timeSource;
  private final AtomicInteger subscriptionCount = new AtomicInteger();
  private final AtomicReference<@Nullable Long> startNanos = new AtomicReference<>();

  /** A subscription that the drain will end. */
  final class Handover implements AutoCloseable {
    private final long delayNanos = ThreadLocalRandom.current().nextLong(HANDOVER_NANOS);

    /** Fails with a code at which clients resume on their next gateway. */
    void checkNotDue() {
      if (measureDrainNanos() >= delayNanos) {
        throw new FencelineException(
            ErrorCode.UNAVAILABLE,
            "The gateway is draining. Subscribe again after the last window, on another gateway");
      }
    }

    @Override
    public void close() {
      subscriptionCount.decrementAndGet();
    }
  }

  GatewayDrain(BooleanSupplier isDraining, TimeSource timeSource) {
    this.isDraining = isDraining;
    this.timeSource = timeSource;
  }

  boolean isDrained() {
    return measureDrainNanos() >= (subscriptionCount.get() == 0 ? 0 : TIMEOUT_NANOS);
  }

  boolean isDraining() {
    return measureDrainNanos() >= 0;
  }

  /** Returns null during a drain, because that subscriber has found no other gateway. */
  @Nullable Handover addSubscription() {
    if (isDraining()) {
      return null;
    }
    subscriptionCount.incrementAndGet();
    return new Handover();
  }

  /** Returns -1 while the gateway is in service. */
  private long measureDrainNanos() {
    boolean isActive = isDraining.getAsBoolean();
    if (!isActive && startNanos.get() == null) {
      return -1;
    }
    long nowNanos = timeSource.getMonotonicNanos();
    Long start =
        startNanos.updateAndGet(earlier -> isActive ? requireNonNullElse(earlier, nowNanos) : null);
    return start == null ? -1 : Math.max(0, nowNanos - start);
  }
}
