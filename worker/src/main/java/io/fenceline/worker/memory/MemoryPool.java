package io.fenceline.worker.memory;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.protocol.gate.MemoryShares;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a worker's computations reserve before they allocate it. Live work and research
 * each have a part that the other cannot take.
 *
 * <p>Invariant: a request waits only for holders that end without waiting for memory themselves, or
 * that release theirs while the pool {@link #isBlocked}. So there is no deadlock. A request that
 * needs the memory of any other holder fails at once. Thread-safe.
 */
public final class MemoryPool implements AutoCloseable {
  private static final int EXCLUSIVE_PART_DIVISOR = 6;

  /**
   * What memory is reserved for. Streams are served first, then urgent work, and the rest by age.
   */
  public enum Use {
    LIVE,
    /** A scan or column that a stream or a retry waits for. */
    URGENT,
    SCAN,
    COLUMN,
    REPLAY,
    TASK,
    /** A scan or column of a medium run. Medium runs are served after short ones. */
    MEDIUM_BLOCK,
    MEDIUM_TASK,
    /** A scan or column of a long run. Long runs are served last, and so delay no other request. */
    LONG_BLOCK,
    LONG_TASK;

    /** Tells whether a holder can keep its memory indefinitely, or ask for more. */
    boolean isLasting() {
      return this == LIVE || this == REPLAY;
    }

    boolean isMedium() {
      return this == MEDIUM_BLOCK || this == MEDIUM_TASK;
    }

    /** Tells whether it belongs to a medium or long run. */
    boolean isLong() {
      return isMedium() || this == LONG_BLOCK || this == LONG_TASK;
    }

    /** Tells whether it computes blocks, of which one cold run can ask for thousands. */
    boolean computesBlocks() {
      return this == SCAN || this == COLUMN;
    }

    int getRank() {
      return switch (this) {
        case LIVE -> 0;
        case URGENT -> 1;
        case SCAN, COLUMN, REPLAY, TASK -> 2;
        case MEDIUM_BLOCK, MEDIUM_TASK -> 3;
        case LONG_BLOCK, LONG_TASK -> 4;
      };
    }
  }

  private record Request(
      Reservation reservation, long byteCount, CompletableFuture<@Nullable Void> grant) {}

  private final HeapAccount account;
  private final long capacity;
  private final Runnable releaseListener = this::retryRequests;
  private final Map<Use, Long> byteCountsByUse = new EnumMap<>(Use.class);
  private final List<Request> requests = new ArrayList<>();

  private volatile LongConsumer liveEvictor = _ -> {};
  private boolean isBlocked;
  private long waitNanos;
  private long lastUpdateNanos;

  public MemoryPool(HeapAccount account) {
    this.account = account;
    capacity = account.getLimit(MemoryUse.COMPUTATIONS);
    account.addReleaseListener(releaseListener);
  }

  @Override
  public void close() {
    account.removeReleaseListener(releaseListener);
  }

  /** Returns the most that live work, or research, can reserve. */
  public long getLimit() {
    return capacity - getExclusiveByteCount();
  }

  /** Returns the part that only live work can reserve, which equals that of only research. */
  public long getExclusiveByteCount() {
    return capacity / EXCLUSIVE_PART_DIVISOR;
  }

  public synchronized long getByteCount(Use use) {
    return byteCountsByUse.getOrDefault(use, 0L);
  }

  /**
   * Returns the most that a computation of research should reserve for further threads: half of the
   * free memory, and no more than the share of its {@code use}, so that it does not wait for them.
   */
  public synchronized long getAffordableByteCount(Use use) {
    long researchByteCount = computeFreeBytes(false, true);
    long freeByteCount = computeFreeBytes(false, false) + computeOverdraft(use, researchByteCount);
    long shareByteCount = use.isLong() ? -computeLongExcess(use, 0, researchByteCount) : capacity;
    return Math.max(0, Math.min(freeByteCount / 2, shareByteCount));
  }

  /** Returns the time during which any request has waited. */
  public synchronized long getWaitMillis() {
    updateWaitTime();
    return waitNanos / Times.MILLISECOND;
  }

  /** Returns whether a request waits for memory that tasks may hold. */
  public synchronized boolean isBlocked() {
    return isBlocked;
  }

  /** Returns an empty reservation. Errors start with {@code name}, such as "Run 12". */
  public Reservation openReservation(Use use, String name) {
    return new Reservation(use, name);
  }

  /**
   * Before a stream or urgent work is refused, {@code evictor} gets the bytes that it lacks. It is
   * called without the pool's monitor.
   */
  public void setLiveEvictor(LongConsumer evictor) {
    liveEvictor = evictor;
  }

  /** Returns what live work can reserve at once, or with {@code mayWait} once tasks have ended. */
  public synchronized long getFreeLiveByteCount(boolean mayWait) {
    return Math.max(0, computeFreeBytes(true, mayWait));
  }

  /** One holder's memory. Only a lasting use may grow more than once. */
  public final class Reservation implements AutoCloseable {
    private final Use use;
    private final String name;
    private long byteCount;

    private Reservation(Use use, String name) {
      this.use = use;
      this.name = name;
    }

    public long getByteCount() {
      synchronized (MemoryPool.this) {
        return byteCount;
      }
    }

    public long getAffordableByteCount() {
      return MemoryPool.this.getAffordableByteCount(use);
    }

    /** Returns an empty reservation for the same use. */
    public Reservation openSibling(String siblingName) {
      return new Reservation(use, siblingName);
    }

    /** Returns another reservation for the same use, if that is affordable at once. */
    public Optional<Reservation> tryReserveMore(long extraByteCount) {
      synchronized (MemoryPool.this) {
        var extra = new Reservation(use, name);
        if (extraByteCount <= getAffordableByteCount()
            && extra.requestGrowthWithoutEviction(extraByteCount).state() == Future.State.SUCCESS) {
          return Optional.of(extra);
        }
        extra.close();
        return Optional.empty();
      }
    }

    /** Blocks until {@link #requestGrowth} is granted. */
    public void growTo(long newByteCount) {
      Futures.await(requestGrowth(newByteCount));
    }

    /**
     * Completes once the reservation has at least {@code newByteCount}. Fails with {@code
     * LIMIT_EXCEEDED} if that can never fit, and with {@code OVERLOADED} if streams or replays hold
     * the memory.
     */
    public CompletableFuture<?> requestGrowth(long newByteCount) {
      long shortage = use == Use.LIVE || use == Use.URGENT ? computeShortage(newByteCount) : 0;
      if (shortage > 0) {
        liveEvictor.accept(shortage);
      }
      return requestGrowthWithoutEviction(newByteCount);
    }

    /** As {@link #requestGrowth}, for the evictor's own reservation. */
    public CompletableFuture<?> requestGrowthWithoutEviction(long newByteCount) {
      synchronized (MemoryPool.this) {
        var request = new Request(this, newByteCount, new CompletableFuture<@Nullable Void>());
        if (newByteCount <= byteCount) {
          request.grant.complete(null);
        } else {
          updateWaitTime();
          requests.add(request);
          requests.sort(Comparator.comparingInt(each -> each.reservation.use.getRank()));
          serveRequests();
        }
        return request.grant;
      }
    }

    /** Returns the memory that it has above {@code newByteCount}. */
    public void shrinkTo(long newByteCount) {
      synchronized (MemoryPool.this) {
        updateWaitTime();
        resize(Math.min(byteCount, newByteCount));
        serveRequests();
      }
    }

    /** Returns all its memory, and withdraws its request. It can grow again afterwards. */
    @Override
    public void close() {
      synchronized (MemoryPool.this) {
        updateWaitTime();
        requests.removeIf(request -> request.reservation == this);
        resize(0);
        serveRequests();
      }
    }

    private long computeShortage(long newByteCount) {
      synchronized (MemoryPool.this) {
        return newByteCount - byteCount - Math.max(0, computeFreeBytes(use == Use.LIVE, true));
      }
    }

    private void resize(long newByteCount) {
      account.addBytes(MemoryUse.COMPUTATIONS, newByteCount - byteCount);
      byteCountsByUse.merge(use, newByteCount - byteCount, Long::sum);
      byteCount = newByteCount;
    }
  }

  private synchronized void retryRequests() {
    updateWaitTime();
    serveRequests();
  }

  private void updateWaitTime() {
    long nowNanos = System.nanoTime();
    waitNanos += requests.isEmpty() ? 0 : nowNanos - lastUpdateNanos;
    lastUpdateNanos = nowNanos;
  }

  /**
   * No request overtakes an earlier one, except that a stream never waits for another, and that
   * those over their share are passed.
   */
  private void serveRequests() {
    isBlocked = false;
    boolean areBlocksOverShare = false;
    for (Request request : List.copyOf(requests)) {
      Reservation reservation = request.reservation;
      boolean isLive = reservation.use == Use.LIVE;
      long growth = request.byteCount - reservation.byteCount;
      long maxGrowth = computeFreeBytes(isLive, true);
      if (growth > maxGrowth) {
        requests.remove(request);
        request.grant.completeExceptionally(
            createShortage(request, reservation.byteCount + maxGrowth));
      } else if (reservation.use.computesBlocks()
          && (areBlocksOverShare || exceedsBlockShare(growth, maxGrowth))) {
        areBlocksOverShare = true;
      } else if (!exceedsLongShare(reservation.use, growth, maxGrowth)) {
        if ((isLive || !isBlocked)
            && growth
                <= computeFreeBytes(isLive, false) + computeOverdraft(reservation.use, maxGrowth)
            && fitsAccount(reservation.use, growth)) {
          requests.remove(request);
          reservation.resize(Math.max(request.byteCount, reservation.byteCount));
          request.grant.complete(null);
        } else {
          isBlocked = true;
        }
      }
    }
  }

  /**
   * A request also waits for the account's large buffers, unless its holder can have one of them.
   */
  private boolean fitsAccount(Use use, long growth) {
    long allowance = account.getAllowance(MemoryUse.COMPUTATIONS);
    return use.isLasting()
        || allowance == capacity
        || account.getByteCount(MemoryUse.COMPUTATIONS) + growth <= allowance;
  }

  /**
   * Block computations leave a third of {@code researchByteCount} to tasks, unless one runs alone.
   */
  private boolean exceedsBlockShare(long growth, long researchByteCount) {
    long byteCount = getByteCount(Use.SCAN) + getByteCount(Use.COLUMN);
    return byteCount > 0 && byteCount + growth > researchByteCount * 2 / 3;
  }

  /**
   * Medium and long runs leave a part of {@code researchByteCount} to shorter ones. One task and
   * one block computation of each class can always run, so that neither waits for the other's end.
   */
  private boolean exceedsLongShare(Use use, long growth, long researchByteCount) {
    return use.isLong()
        && getByteCount(use) > 0
        && computeLongExcess(use, growth, researchByteCount) > 0;
  }

  /** Short runs keep their part even then, because a long task can hold its memory for minutes. */
  private long computeOverdraft(Use use, long researchByteCount) {
    return use.isLong() || use.isLasting()
        ? 0
        : Math.max(0, computeLongExcess(Use.LONG_TASK, 0, researchByteCount));
  }

  private long computeLongExcess(Use use, long growth, long researchByteCount) {
    return getByteCount(Use.MEDIUM_BLOCK)
        + getByteCount(Use.MEDIUM_TASK)
        + getByteCount(Use.LONG_BLOCK)
        + getByteCount(Use.LONG_TASK)
        + growth
        - (use.isMedium()
            ? MemoryShares.computeMediumLimit(researchByteCount, capacity)
            : MemoryShares.computeLongLimit(researchByteCount, capacity));
  }

  private long computeFreeBytes(boolean isLive, boolean countsOnlyLasting) {
    long ownByteCount = 0;
    long totalByteCount = 0;
    for (Use use : Use.values()) {
      long byteCount = countsOnlyLasting && !use.isLasting() ? 0 : getByteCount(use);
      totalByteCount += byteCount;
      ownByteCount += (use == Use.LIVE) == isLive ? byteCount : 0;
    }
    return Math.min(getLimit() - ownByteCount, capacity - totalByteCount);
  }

  private FencelineException createShortage(Request request, long availableByteCount) {
    String need =
        "%s needs %d MiB of memory".formatted(request.reservation.name, request.byteCount >> 20);
    return request.byteCount > getLimit()
        ? new FencelineException(
            ErrorCode.LIMIT_EXCEEDED,
            "%s, but the worker offers %d MiB. Shorten the lookback, use longer bars, narrow the keys or raise --worker-heap"
                .formatted(need, getLimit() >> 20))
        : new FencelineException(
            ErrorCode.OVERLOADED,
            "%s, but the worker's streams and replays leave %d MiB. Stop some of them or add workers"
                .formatted(need, availableByteCount >> 20));
  }
}
