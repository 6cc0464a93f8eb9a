package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.worker.memory.CacheKey;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds in native memory the segments for which the disk has no room. Half of its limit caches
 * them. The rest is for those that readers still use, or that the garbage collector has yet to
 * free. Thread-safe.
 */
final class NativeCopies {
  private static final Duration COLLECTION_INTERVAL = Duration.ofMillis(100);

  private final long maxByteCount;
  private final Duration maxWait;
  private final Cache<CacheKey, MappedCopy> copies;
  private final AtomicLong byteCount = new AtomicLong();

  NativeCopies(long maxByteCount, Duration maxWait) {
    this.maxByteCount = maxByteCount;
    this.maxWait = maxWait;
    copies =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxByteCount / 2)
            .weigher((CacheKey _, MappedCopy copy) -> (int) copy.getMemory().byteSize())
            .build();
  }

  Optional<MappedCopy> findCopy(CacheKey key) {
    return Optional.ofNullable(copies.getIfPresent(key));
  }

  void removeCopy(CacheKey key) {
    copies.invalidate(key);
  }

  /** Waits for room, and throws {@code DISK_FULL} if readers leave none. */
  @SuppressWarnings("restricted")
  MappedCopy addCopy(CacheKey key, byte[] bytes) {
    int length = bytes.length;
    reserveBytes(length, System.nanoTime() + maxWait.toNanos());
    Arena arena = Arena.ofAuto();
    var copy =
        new MappedCopy(
            arena
                .allocateFrom(ValueLayout.JAVA_BYTE, bytes)
                .reinterpret(arena, _ -> byteCount.addAndGet(-length)),
            bytes);
    copies.put(key, copy);
    return copy;
  }

  /** One thread at a time collects, and the others wait behind it. */
  private synchronized void reserveBytes(int length, long deadlineNanos) {
    for (int attemptCount = 0; byteCount.get() + length > maxByteCount; attemptCount++) {
      if (attemptCount > 0 && System.nanoTime() - deadlineNanos > 0) {
        throw new FencelineException(
            ErrorCode.DISK_FULL,
            "The worker's disk has no room to cache segments, and those in use fill its %d MiB of memory for them. Free some space"
                .formatted(maxByteCount >> 20));
      }
      if (attemptCount > 0) {
        copies.invalidateAll();
      }
      System.gc();
      Futures.sleep(COLLECTION_INTERVAL);
    }
    byteCount.addAndGet(length);
  }
}
