package io.fenceline.core.memory;

import io.fenceline.core.Futures;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ObjLongConsumer;

/**
 * The heap of one process, which its reservations and caches share. See journal/heap-account.md.
 *
 * <p>Invariant: caches shrink before a reservation that needs their memory is granted. The account
 * calls a cache while it holds its monitor, so a cache must not call the account while it holds its
 * own lock. Thread-safe.
 */
public final class HeapAccount {
  public static final HeapAccount PROCESS = new HeapAccount(Runtime.getRuntime().maxMemory());

  /** The rest of the heap is for objects that are not counted, and for the collector. */
  private static final int CAPACITY_PERCENT = 70;

  /** Caches have this many sizes up to their limit, and keep the first under any reservations. */
  private static final int CACHE_LEVEL_COUNT = 8;

  private record Cache(long limit, ObjLongConsumer<Object> limitSetter) {}

  private final long heapByteCount;
  private final long capacity;
  private final Map<MemoryUse, Long> byteCountsByUse = new EnumMap<>(MemoryUse.class);
  private final Map<Object, Cache> caches = new WeakHashMap<>();
  private final List<Runnable> releaseListeners = new CopyOnWriteArrayList<>();
  private long reservedByteCount;
  private long totalCacheLimit;
  private int cacheLevel = CACHE_LEVEL_COUNT;

  public HeapAccount(long heapByteCount) {
    this.heapByteCount = heapByteCount;
    capacity = heapByteCount * CAPACITY_PERCENT / 100;
  }

  public long getLimit(MemoryUse use) {
    return use.computeLimit(heapByteCount);
  }

  public synchronized long getByteCount(MemoryUse use) {
    return byteCountsByUse.getOrDefault(use, 0L);
  }

  public synchronized long getReservedByteCount() {
    return reservedByteCount;
  }

  /** Returns the most that {@code use} can have beside the present reservations of other uses. */
  public synchronized long getAllowance(MemoryUse use) {
    return Math.clamp(capacity - reservedByteCount + getByteCount(use), 0, getLimit(use));
  }

  /** Returns the present sum of the caches' limits. */
  public synchronized long getCacheLimit() {
    return totalCacheLimit * cacheLevel / CACHE_LEVEL_COUNT;
  }

  /** Charges memory that its owner has admitted, or releases it if {@code change} is negative. */
  public synchronized void addBytes(MemoryUse use, long change) {
    byteCountsByUse.merge(use, change, Long::sum);
    reservedByteCount += change;
    if (computeCacheLevel() != cacheLevel) {
      resizeCaches();
    }
    if (change < 0) {
      notifyAll();
    }
  }

  /**
   * Passes the limit of {@code cache} to {@code limitSetter} now and after each change, until the
   * cache is unreachable. So {@code limitSetter} must not refer to it.
   */
  @SuppressWarnings("unchecked") // A setter only gets its own cache.
  public synchronized <T> T addCache(MemoryUse use, T cache, ObjLongConsumer<T> limitSetter) {
    caches.put(cache, new Cache(getLimit(use), (ObjLongConsumer<Object>) limitSetter));
    resizeCaches();
    return cache;
  }

  /** Makes every cache evict all that it can. Their limits stay as they are. */
  public synchronized void trimCaches() {
    caches.forEach((cache, entry) -> entry.limitSetter.accept(cache, 0));
    resizeCaches();
  }

  /** Calls {@code listener}, without a lock, after each release of a {@link Budget}. */
  public void addReleaseListener(Runnable listener) {
    releaseListeners.add(listener);
  }

  public void removeReleaseListener(Runnable listener) {
    releaseListeners.remove(listener);
  }

  /** Returns a budget with the limit of {@code use}, or {@code maxByteCount} if that is less. */
  public Budget openBudget(MemoryUse use, long maxByteCount) {
    return new Budget(use, Math.min(getLimit(use), maxByteCount));
  }

  /**
   * Memory whose holders wait in order of arrival, until it fits both the limit and the account.
   * One holder can always proceed, so no budget waits for the holders of another.
   */
  public final class Budget {
    private final MemoryUse use;
    private final long limit;
    private final Queue<Object> waiters = new ArrayDeque<>();
    private long usedByteCount;

    private Budget(MemoryUse use, long limit) {
      this.use = use;
      this.limit = limit;
    }

    public long getLimit() {
      return limit;
    }

    /** The caller must hold none of this budget. Throws {@code CANCELLED} if interrupted. */
    public void acquireBytes(long byteCount) {
      var ticket = new Object();
      synchronized (HeapAccount.this) {
        waiters.add(ticket);
        try {
          while (!ticket.equals(waiters.peek()) || !fitsBytes(byteCount)) {
            HeapAccount.this.wait();
          }
          usedByteCount += byteCount;
          addBytes(use, byteCount);
        } catch (InterruptedException e) {
          throw Futures.toCancellation(e);
        } finally {
          waiters.remove(ticket);
          HeapAccount.this.notifyAll();
        }
      }
    }

    public void releaseBytes(long byteCount) {
      if (byteCount > 0) {
        synchronized (HeapAccount.this) {
          usedByteCount -= byteCount;
          addBytes(use, -byteCount);
        }
        releaseListeners.forEach(Runnable::run);
      }
    }

    private boolean fitsBytes(long byteCount) {
      return usedByteCount == 0
          || (usedByteCount + byteCount <= limit && reservedByteCount + byteCount <= capacity);
    }
  }

  private int computeCacheLevel() {
    long freeByteCount = capacity - reservedByteCount;
    return Math.clamp(
        freeByteCount * CACHE_LEVEL_COUNT / Math.max(1, totalCacheLimit), 1, CACHE_LEVEL_COUNT);
  }

  private void resizeCaches() {
    totalCacheLimit = caches.values().stream().mapToLong(Cache::limit).sum();
    cacheLevel = computeCacheLevel();
    caches.forEach((cache, entry) ->
        entry.limitSetter.accept(cache, entry.limit * cacheLevel / CACHE_LEVEL_COUNT));
  }
}
