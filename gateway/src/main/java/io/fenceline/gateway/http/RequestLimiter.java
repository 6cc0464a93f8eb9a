package io.fenceline.gateway.http;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds each user's request rate and open requests, and the gateway's open requests of each {@link
 * RequestClass}. It refuses at once instead of queueing. Thread-safe.
 */
final class RequestLimiter {
  private final TimeSource timeSource;
  private final Map<String, Usage> usageByUser = new HashMap<>();
  private final Map<RequestClass, Integer> openCounts = new EnumMap<>(RequestClass.class);

  private static final class Usage {
    int openCount;

    /** When the admitted requests would end if they arrived at exactly the permitted rate. */
    long scheduledNanos = Long.MIN_VALUE;
  }

  /** An admitted request, open until it is closed. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  RequestLimiter(TimeSource timeSource) {
    this.timeSource = timeSource;
  }

  synchronized Permit admitRequest(Principal user, RequestClass requestClass) {
    // The console's pages are anonymous too, and must not exclude a health check.
    Usage usage =
        requestClass == RequestClass.HEALTH
            ? new Usage()
            : usageByUser.computeIfAbsent(user.name(), _ -> new Usage());
    Integer maxOpenCount = user.quota().maxConcurrentRequests();
    if (maxOpenCount != null && usage.openCount >= maxOpenCount) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "User %s has reached max_concurrent_requests=%d".formatted(user.name(), maxOpenCount));
    }
    if (openCounts.getOrDefault(requestClass, 0) >= requestClass.slotCount) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "The gateway has reached its limit of %d open requests of class '%s'"
              .formatted(requestClass.slotCount, requestClass.getLabel()));
    }
    chargeRate(user, usage);
    usage.openCount++;
    openCounts.merge(requestClass, 1, Integer::sum);
    return () -> releaseRequest(usage, requestClass);
  }

  /** Allows a burst of one second's requests. */
  private void chargeRate(Principal user, Usage usage) {
    Integer maxRate = user.quota().maxRequestsPerSecond();
    if (maxRate == null) {
      return;
    }
    long nowNanos = timeSource.getMonotonicNanos();
    long scheduledNanos = Math.max(usage.scheduledNanos, nowNanos) + Times.SECOND / maxRate;
    if (scheduledNanos - nowNanos > Times.SECOND) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "User %s has reached max_requests_per_second=%d".formatted(user.name(), maxRate));
    }
    usage.scheduledNanos = scheduledNanos;
  }

  private synchronized void releaseRequest(Usage usage, RequestClass requestClass) {
    usage.openCount--;
    openCounts.merge(requestClass, -1, Integer::sum);
  }
}
