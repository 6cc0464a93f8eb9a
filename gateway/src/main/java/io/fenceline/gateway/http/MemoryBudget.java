package io.fenceline.gateway.http;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a gateway's request bodies, downloads and scans may hold together.
 *
 * <p>Invariant: a reservation leaves free the part that only higher priorities may fill. Whoever
 * waits while holding memory waits at a higher priority, so the holders of one priority cannot
 * block each other, and stalled downloads never stop feeds or subscribers. Thread-safe.
 */
public final class MemoryBudget {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final int USER_SHARE_PERCENT = 60;

  /** Up to this usage, a user's first download starts. It exceeds each share. */
  private static final int FIRST_DOWNLOAD_PERCENT = 70;

  /** A download's window above this size counts toward the share of large windows. */
  private static final int SMALL_WINDOW_PERCENT = 1;

  /** The share of all downloads' large windows, below {@link #FIRST_DOWNLOAD_PERCENT}. */
  private static final int LARGE_WINDOW_SHARE_PERCENT = 50;

  /** The share of all users' subscriptions together. */
  private static final int SUBSCRIPTION_SHARE_PERCENT = 60;

  /** The part of that share for users whose subscriptions hold at most a fifth of this part. */
  private static final int SUBSCRIPTION_RESERVE_PERCENT = 10;

  /** The kinds of buffers, from the lowest priority. */
  public enum Priority {
    /** What a download holds for as long as its client reads. */
    DOWNLOAD(50),
    /** The blobs that a download is sending, lookups of single keys, and request bodies. */
    REQUEST(80),
    /** Feed batches and live windows. */
    LIVE(100);

    private final int maxUsedPercent;

    Priority(int maxUsedPercent) {
      this.maxUsedPercent = maxUsedPercent;
    }
  }

  private final long capacity;
  private final MemoryUse use;
  private final Map<String, Long> downloadBytesByUser = new HashMap<>();
  private final Map<String, MemoryBudget> sharesByUser = new ConcurrentHashMap<>();
  private final Map<String, MemoryBudget> subscriptionSharesByUser = new ConcurrentHashMap<>();
  private final @Nullable MemoryBudget parent;
  private final boolean isSubscriptionShare;
  private long usedByteCount;
  private long largeWindowByteCount;

  /** In the root, the sum of all subscription shares. */
  private long subscriptionByteCount;

  public MemoryBudget(long capacity) {
    this(capacity, MemoryUse.HTTP_BUFFERS, null, false);
  }

  private MemoryBudget(
      long capacity, MemoryUse use, @Nullable MemoryBudget parent, boolean isSubscriptionShare) {
    this.capacity = capacity;
    this.use = use;
    this.parent = parent;
    this.isSubscriptionShare = isSubscriptionShare;
  }

  /** Returns the part of this budget that one user's readers of results may hold. */
  public MemoryBudget getShare(String user) {
    return sharesByUser.computeIfAbsent(
        user, _ -> new MemoryBudget(capacity / 100 * USER_SHARE_PERCENT, use, this, false));
  }

  /** As {@link #getShare}, and at most half of the share of all users' subscriptions. */
  public MemoryBudget getSubscriptionShare(String user) {
    return subscriptionSharesByUser.computeIfAbsent(
        user,
        _ ->
            new MemoryBudget(
                capacity / 100 * SUBSCRIPTION_SHARE_PERCENT / 2, use, getShare(user), true));
  }

  /** Leaves the rest of the heap to imports, drift reports and the collector. */
  public static MemoryBudget createForHeap() {
    return new MemoryBudget(MemoryUse.HTTP_BUFFERS.getLimit());
  }

  /** Large windows of subscriptions have their own budget, so that they block no other request. */
  public static MemoryBudget createForLargeWindows() {
    return createFor(MemoryUse.LARGE_WINDOWS);
  }

  /** Returns a separate budget with the limit of {@code use}. */
  public static MemoryBudget createFor(MemoryUse use) {
    return new MemoryBudget(use.getLimit(), use, null, false);
  }

  /** Waits briefly for memory, and then refuses with {@code OVERLOADED}. */
  public void acquireBytes(long byteCount, Priority priority) {
    getRoot().awaitCondition(() -> tryAcquireBytes(byteCount, priority));
  }

  /** As {@link #acquireBytes} for a budget with one priority, whose refusal has {@code message}. */
  public void acquireBytes(long byteCount, String message) {
    try {
      acquireBytes(byteCount, Priority.LIVE);
    } catch (FencelineException e) {
      throw e.getErrorCode() == ErrorCode.OVERLOADED
          ? new FencelineException(ErrorCode.OVERLOADED, message)
          : e;
    }
  }

  /** A request larger than its priority's part runs alone. */
  public boolean tryAcquireBytes(long byteCount, Priority priority) {
    return tryAcquireBytes(byteCount, priority.maxUsedPercent);
  }

  private boolean tryAcquireBytes(long byteCount, int maxUsedPercent) {
    MemoryBudget root = getRoot();
    synchronized (root) {
      if ((usedByteCount > 0 && usedByteCount + byteCount > capacity / 100 * maxUsedPercent)
          || (isSubscriptionShare && !fitsSubscriptionShare(byteCount, maxUsedPercent))
          || (parent != null && !parent.tryAcquireBytes(byteCount, maxUsedPercent))) {
        return false;
      }
      usedByteCount += byteCount;
      root.subscriptionByteCount += isSubscriptionShare ? byteCount : 0;
      if (parent == null) {
        HeapAccount.PROCESS.addBytes(use, byteCount);
      }
      return true;
    }
  }

  private boolean fitsSubscriptionShare(long byteCount, int maxUsedPercent) {
    MemoryBudget root = getRoot();
    long limit = root.capacity / 100 * SUBSCRIPTION_SHARE_PERCENT;
    long reserve = root.capacity / 100 * SUBSCRIPTION_RESERVE_PERCENT;
    return root.subscriptionByteCount == 0
        || root.subscriptionByteCount + byteCount
            <= (usedByteCount + byteCount <= reserve / 5 ? limit : limit - reserve)
                / 100
                * maxUsedPercent;
  }

  public void releaseBytes(long byteCount) {
    MemoryBudget root = getRoot();
    synchronized (root) {
      usedByteCount -= byteCount;
      root.subscriptionByteCount -= isSubscriptionShare ? byteCount : 0;
      if (parent == null) {
        HeapAccount.PROCESS.addBytes(use, -byteCount);
        root.notifyAll();
      } else {
        parent.releaseBytes(byteCount);
      }
    }
  }

  /** Returns the whole budget, whose monitor also guards its shares. */
  private MemoryBudget getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  public synchronized long getUsedByteCount() {
    return usedByteCount;
  }

  /** As {@link #acquireBytes}, within half of the downloads' part for each user. */
  synchronized void acquireDownloadBytes(String user, long byteCount) {
    awaitCondition(() -> {
      long heldByteCount = downloadBytesByUser.getOrDefault(user, 0L);
      return heldByteCount == 0
          ? tryAcquireBytes(byteCount, FIRST_DOWNLOAD_PERCENT)
          : heldByteCount + byteCount <= getLimit(Priority.DOWNLOAD) / 2
              && tryAcquireBytes(byteCount, Priority.DOWNLOAD);
    });
    downloadBytesByUser.merge(user, byteCount, Long::sum);
  }

  synchronized void releaseDownloadBytes(String user, long byteCount) {
    downloadBytesByUser.computeIfPresent(
        user, (_, held) -> held == byteCount ? null : held - byteCount);
    releaseBytes(byteCount);
  }

  /**
   * Grows a download's window reservation from {@code heldByteCount} to {@code byteCount}, if
   * {@code freeByteCount} more would fit as well. Unless it is the only large one, a large window
   * leaves as much of their share free as it adds, so that smaller windows still fit.
   */
  synchronized boolean tryGrowWindowBytes(long heldByteCount, long byteCount, long freeByteCount) {
    long addedByteCount = byteCount - heldByteCount;
    long otherByteCount = largeWindowByteCount - countLargeBytes(heldByteCount);
    boolean exceedsShare =
        countLargeBytes(byteCount) > 0
            && otherByteCount > 0
            && otherByteCount + byteCount + addedByteCount
                > capacity / 100 * LARGE_WINDOW_SHARE_PERCENT;
    if (exceedsShare || !tryAcquireBytes(addedByteCount + freeByteCount, Priority.REQUEST)) {
      return false;
    }
    if (freeByteCount > 0) {
      releaseBytes(freeByteCount);
    }
    largeWindowByteCount = otherByteCount + countLargeBytes(byteCount);
    return true;
  }

  /** As {@link #tryGrowWindowBytes}, but waits as {@link #acquireBytes} does. */
  void growWindowBytes(long heldByteCount, long byteCount, long freeByteCount) {
    awaitCondition(() -> tryGrowWindowBytes(heldByteCount, byteCount, freeByteCount));
  }

  synchronized void releaseWindowBytes(long byteCount) {
    largeWindowByteCount -= countLargeBytes(byteCount);
    releaseBytes(byteCount);
  }

  private long countLargeBytes(long windowByteCount) {
    return windowByteCount > capacity / 100 * SMALL_WINDOW_PERCENT ? windowByteCount : 0;
  }

  static FencelineException createOverloadError() {
    return new FencelineException(
        ErrorCode.OVERLOADED,
        "Downloads and uploads in progress hold the gateway's memory; repeat the request, or run fewer at once");
  }

  long getLimit(Priority priority) {
    return capacity / 100 * priority.maxUsedPercent;
  }

  private synchronized void awaitCondition(BooleanSupplier condition) {
    long deadline = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    try {
      while (!condition.getAsBoolean()) {
        if (deadline - System.nanoTime() <= 0) {
          throw createOverloadError();
        }
        try (var _ = Trace.enterPhase(Phase.MEMORY)) {
          TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
      }
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }
}
