package io.fenceline.gateway.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.users.Quota;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.protocol.gate.ByteReservation;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Ack;
import io.fenceline.transport.RequestRouter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Admits the commits of users' runs against {@code max_stored_bytes}. Thread-safe.
 *
 * <p>Invariant: a commit is admitted only if the stored bytes, the reserved ones and its own fit.
 * The reservations are read first, so a commit that ends meanwhile counts twice rather than never.
 */
final class ByteReservations {
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(20);

  private record Reservation(String owner, long byteCount) {}

  private final StorageUsage usage;
  private final Cache<Lease, Reservation> reservations =
      Caffeine.newBuilder().expireAfterWrite(ByteReservation.DURATION).build();
  private final Map<String, Object> locksByOwner = new ConcurrentHashMap<>();

  ByteReservations(StorageUsage usage) {
    this.usage = usage;
  }

  void registerRoutes(RequestRouter router) {
    router.register(ByteReservation.ReserveBytes.class, this::reserveBytes);
    router.register(
        ByteReservation.ReleaseBytes.class,
        request -> {
          reservations.invalidate(request.lease());
          return Ack.INSTANCE;
        });
  }

  private Ack reserveBytes(ByteReservation.ReserveBytes request) {
    while (!tryReserveBytes(request)) {
      Futures.sleep(RECHECK_INTERVAL);
    }
    return Ack.INSTANCE;
  }

  private boolean tryReserveBytes(ByteReservation.ReserveBytes request) {
    String owner = request.owner();
    synchronized (locksByOwner.computeIfAbsent(owner, _ -> new Object())) {
      reservations.invalidate(request.lease());
      long reservedByteCount =
          reservations.asMap().values().stream()
              .filter(each -> each.owner.equals(owner))
              .mapToLong(Reservation::byteCount)
              .sum();
      Quota quota = usage.getQuota(owner);
      long remainingByteCount = usage.getRemainingByteCount(owner, quota);
      if (request.byteCount() > remainingByteCount) {
        // A run that fails with this code is not attempted again.
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED,
            StorageUsage.createQuotaError(
                        "The run's next windows have " + ByteSizes.format(request.byteCount()),
                        owner,
                        quota,
                        remainingByteCount)
                    .getMessage()
                + ". Then use `runs retry`");
      }
      boolean isAdmitted = request.byteCount() <= remainingByteCount - reservedByteCount;
      if (isAdmitted) {
        reservations.put(request.lease(), new Reservation(owner, request.byteCount()));
      }
      return isAdmitted;
    }
  }
}
