package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.worker.memory.MemoryPool;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The account of all heap that the live feed takes on a worker, beside the streams' own states. See
 * journal/feed-memory.md.
 *
 * <p>{@link Holder}s and pinned steps are reserved before they are allocated, and can be refused.
 * All other steps are a cache, which gets what those and the streams leave. A stream's state evicts
 * the cache and then the pins, because it can get its bars in another way. Nothing here waits,
 * because due steps depend on it. Instead it may exceed its grant from the pool by an overdraft.
 *
 * <p>Thread-safe. It calls only logs and the pool while it holds its monitor.
 */
final class FeedMemory {
  /** Pinned steps stay for this long after their last pin, to be fetched and read. */
  static final long PIN_NANOS = 10 * Times.SECOND;

  private static final int OVERDRAFT_DIVISOR = 8;
  private static final int UNBALANCED_DIVISOR = 16;

  private final MemoryPool pool;
  private final MemoryPool.Reservation reservation;
  private final LongSupplier clock;
  private final long maxStepByteCount;
  private final long overdraftByteCount;
  private final Map<StepLog<?>, Long> pinEndNanos = new HashMap<>();
  private final Set<StepLog<?>> logs = new HashSet<>();
  private CompletableFuture<?> grant = CompletableFuture.completedFuture(true);
  private long heldByteCount;
  private long pinnedByteCount;

  /** The sum of those two at the last {@link #balanceMemory}. */
  private long balancedByteCount;

  /** The part of the cache above its limit, in the newest steps that each log must keep. */
  private long excessByteCount;

  private long lastingByteCount;
  private long requestedByteCount;
  private volatile long reportedByteCount;
  private volatile long evictableByteCount;
  private volatile long logByteLimit;

  FeedMemory(MemoryPool pool, LongSupplier clock) {
    this.pool = pool;
    this.clock = clock;
    reservation = pool.openReservation(MemoryPool.Use.LIVE, "The live feed");
    maxStepByteCount = pool.getLimit() / 2;
    overdraftByteCount = pool.getLimit() / OVERDRAFT_DIVISOR;
    logByteLimit = maxStepByteCount;
    pool.setLiveEvictor(this::balanceMemory);
  }

  /**
   * Returns what its aggregators, mirrors and steps have of the pool. It omits brief reservations,
   * for which the scheduler would stop and start standbys.
   */
  long getReservedByteCount() {
    return reportedByteCount;
  }

  /** Returns the part of {@link #getReservedByteCount} that a stream can have instead. */
  long getEvictableByteCount() {
    return evictableByteCount;
  }

  /** Returns the most that a log may keep beside its pinned steps. */
  long getLogByteLimit() {
    return logByteLimit;
  }

  /** Returns the limit of the memory with which one step or range of steps is computed. */
  long getMaxWorkByteCount() {
    return maxStepByteCount / 4;
  }

  /** Returns the growth that {@link #tryPinSteps} would grant now. */
  synchronized long getPinnableByteCount() {
    return Math.min(maxStepByteCount - pinnedByteCount, computeFreeBytes(true));
  }

  /**
   * Lets each log keep its newest steps up to its byte count, for {@link #PIN_NANOS}. The readers
   * of a log share its pin. Pins all the logs or none.
   */
  synchronized boolean tryPinSteps(Map<StepLog<?>, Long> byteCounts) {
    long growth = 0;
    for (Map.Entry<StepLog<?>, Long> pin : byteCounts.entrySet()) {
      growth += Math.max(0, pin.getValue() - pin.getKey().getPinnedByteCount());
    }
    if (growth > 0 && growth > getPinnableByteCount()) {
      return false;
    }
    byteCounts.forEach((log, byteCount) -> {
      log.setPinnedByteCount(Math.max(byteCount, log.getPinnedByteCount()));
      pinEndNanos.put(log, clock.getAsLong() + PIN_NANOS);
      logs.add(log);
    });
    pinnedByteCount += growth;
    balanceMemoryIfGrown();
    return true;
  }

  /** Makes their steps part of the cache again. A reader that still needs them pins them again. */
  synchronized void unpinSteps(Collection<StepLog<?>> pinnedLogs) {
    for (StepLog<?> log : pinnedLogs) {
      pinEndNanos.remove(log);
      pinnedByteCount -= log.getPinnedByteCount();
      log.setPinnedByteCount(0);
    }
  }

  /** Ends the expired pins, and divides the cache among {@code currentLogs}. Call it often. */
  synchronized void updateLogs(List<StepLog<?>> currentLogs) {
    long nowNanos = clock.getAsLong();
    unpinSteps(
        pinEndNanos.entrySet().stream()
            .filter(pin -> nowNanos - pin.getValue() >= 0)
            .<StepLog<?>>map(Map.Entry::getKey)
            .toList());
    logs.clear();
    logs.addAll(currentLogs);
    logs.addAll(pinEndNanos.keySet());
    balanceMemory(0);
  }

  /** Returns an empty holder for an aggregator or a mirror. */
  Holder openLastingHolder() {
    return new Holder(/* isLasting= */ true, Long.MAX_VALUE);
  }

  /** Returns an empty holder for brief work, of up to {@link #getMaxWorkByteCount}. */
  Holder openWorkHolder() {
    return new Holder(/* isLasting= */ false, getMaxWorkByteCount());
  }

  /**
   * Returns an empty holder for the revisions of due steps. Its limit is higher, because a refusal
   * makes every stream that reads them rebuild its state.
   */
  Holder openRevisionHolder() {
    return new Holder(/* isLasting= */ false, maxStepByteCount / 2);
  }

  /** The heap of one aggregator, mirror or computation. Thread-safe. */
  final class Holder implements HeapReserver, AutoCloseable {
    private final boolean isLasting;
    private final long maxByteCount;
    private long byteCount;
    private boolean isClosed;

    private Holder(boolean isLasting, long maxByteCount) {
      this.maxByteCount = maxByteCount;
      this.isLasting = isLasting;
    }

    /** For work that is running, which has priority over new work. */
    @Override
    public boolean tryAddBytes(long change) {
      synchronized (FeedMemory.this) {
        return tryResize(byteCount + change, false);
      }
    }

    /**
     * @param isNewWork whether it must leave memory for the growth of running work
     * @param name starts the error's message
     * @throws FencelineException with {@code LIMIT_EXCEEDED} if {@code newByteCount} can never fit,
     *     and otherwise with {@code OVERLOADED}
     */
    void resize(long newByteCount, boolean isNewWork, String name) {
      if (!tryResize(newByteCount, isNewWork)) {
        String need =
            "%s needs %d MiB of memory".formatted(name, Math.ceilDiv(newByteCount, 1 << 20));
        throw newByteCount > pool.getLimit()
            ? new FencelineException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s, but the worker offers %d MiB. Use fewer aggregates or keys, or raise --worker-heap"
                    .formatted(need, pool.getLimit() >> 20))
            : new FencelineException(
                ErrorCode.OVERLOADED,
                need
                    + ", which the worker's other work has taken. Stop some streams or add workers");
      }
    }

    void shrinkTo(long newByteCount) {
      synchronized (FeedMemory.this) {
        tryResize(Math.min(byteCount, newByteCount), false);
      }
    }

    /** Tells whether new work of {@code newByteCount} fits only once this holder is closed. */
    boolean blocksSuccessor(long newByteCount) {
      synchronized (FeedMemory.this) {
        long freeByteCount = computeFreeBytes(true);
        return newByteCount > freeByteCount && newByteCount <= freeByteCount + byteCount;
      }
    }

    /** Releases its memory for good. */
    @Override
    public void close() {
      synchronized (FeedMemory.this) {
        tryResize(0, false);
        isClosed = true;
      }
    }

    private boolean tryResize(long newByteCount, boolean isNewWork) {
      synchronized (FeedMemory.this) {
        long growth = newByteCount - byteCount;
        if (isClosed) {
          return growth <= 0;
        }
        if (growth > 0 && (newByteCount > maxByteCount || growth > computeFreeBytes(isNewWork))) {
          return false;
        }
        byteCount = newByteCount;
        heldByteCount += growth;
        lastingByteCount += isLasting ? growth : 0;
        balanceMemoryIfGrown();
        return true;
      }
    }
  }

  /** Returns what can be reserved now, at the cache's expense. */
  private long computeFreeBytes(boolean isNewWork) {
    return reservation.getByteCount()
        + pool.getFreeLiveByteCount(false)
        + (isNewWork ? overdraftByteCount / 2 : overdraftByteCount)
        - heldByteCount
        - pinnedByteCount
        - excessByteCount;
  }

  /** A balance visits every log, so small changes wait for the next one. */
  private void balanceMemoryIfGrown() {
    if (heldByteCount + pinnedByteCount - balancedByteCount
        > overdraftByteCount / UNBALANCED_DIVISOR) {
      balanceMemory(0);
    }
  }

  /**
   * Trims the cache, and resizes the reservation so that it frees {@code shortage} bytes for a
   * stream.
   */
  private synchronized void balanceMemory(long shortage) {
    long shareByteCount =
        reservation.getByteCount() + (shortage > 0 ? -shortage : pool.getFreeLiveByteCount(true));
    if (shortage > 0 && shareByteCount < Math.max(0, heldByteCount - overdraftByteCount)) {
      return; // The stream would not fit even without any steps.
    }
    if (shortage > 0 && shareByteCount < heldByteCount + pinnedByteCount) {
      unpinSteps(List.copyOf(pinEndNanos.keySet()));
    }
    long requiredByteCount = heldByteCount + pinnedByteCount;
    // Even a full worker keeps the steps that arrive while a stream builds its state.
    long cacheLimit =
        Math.max(
            overdraftByteCount / 2,
            Math.min(
                Math.min(
                    maxStepByteCount - pinnedByteCount, computeFreeBytes(false) + excessByteCount),
                shareByteCount - requiredByteCount));
    logByteLimit = StepBudget.computeLogByteLimit(cacheLimit, measureCachedSteps());
    balancedByteCount = requiredByteCount;
    long cachedByteCount = 0;
    for (StepLog<?> log : logs) {
      log.trimBytes(logByteLimit);
      cachedByteCount += log.getUnpinnedByteCount();
    }
    excessByteCount = Math.max(0, cachedByteCount - cacheLimit);
    long byteCount = requiredByteCount + cachedByteCount;
    if (shortage > 0 || byteCount > requestedByteCount || byteCount < requestedByteCount / 2) {
      requestedByteCount = Math.clamp(shareByteCount, 0, byteCount + byteCount / 8);
      reservation.shrinkTo(requestedByteCount);
    }
    long keptByteCount = lastingByteCount + logs.stream().mapToLong(StepLog::getByteCount).sum();
    reportedByteCount = Math.min(requestedByteCount, keptByteCount + keptByteCount / 8);
    evictableByteCount = Math.max(0, reportedByteCount - lastingByteCount);
    if (grant.isDone()) {
      grant = reservation.requestGrowthWithoutEviction(requestedByteCount);
    }
  }

  private long[] measureCachedSteps() {
    return logs.stream().mapToLong(StepLog::getUnpinnedByteCount).toArray();
  }
}
