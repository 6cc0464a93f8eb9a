package io.fenceline.worker.task;

import io.fenceline.cluster.CpuMeter;
import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.gate.RunSpec;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives long runs the cores that the host's other work leaves, the smallest run first. Thread
 * priorities alone would fill the kernel's run queues, which delays safepoints.
 *
 * <p>It counts the threads of short runs. It notices all other load, also that of other processes,
 * by the host's idle time. So the workers of a host share no state, and one that is killed or
 * paused holds no core. Thread-safe.
 */
public final class CorePool {
  private static final long QUANTUM_NANOS = 20 * Times.MILLISECOND;
  private static final long ADJUSTMENT_INTERVAL_NANOS = 50 * Times.MILLISECOND;

  /** The part of the host that long runs leave idle, so that a thread that wakes finds a core. */
  private static final double TARGET_IDLE_FRACTION = 0.1;

  /** The part of the limit that an interval without idle time removes. */
  private static final double MAX_DECREASE_FRACTION = 0.2;

  /**
   * The part of the worker's cores that long runs get on a saturated host, so that none starves.
   */
  private static final double MIN_LONG_SHARE = 0.125;

  /** The runnable time over which {@link #cpuFraction} is averaged. */
  private static final double CPU_FRACTION_NANOS = 2 * Times.SECOND;

  /** A waiter lets smaller runs go first for this part of its run's work, so that none starves. */
  private static final int WORK_PER_DELAY = 32;

  private static final long MAX_DELAY_NANOS = Times.SECOND;

  /** Without streams, and this long after the last short work, long runs may saturate the host. */
  private static final long IDLE_NANOS = 2 * Times.SECOND;

  /** What a thread computes for: a run that needs {@code workNanos} of CPU time. */
  public record Use(long workNanos) {
    /** Never waits. */
    public static final Use SHORT = new Use(0);

    /** A long run's interrupted task, which has a deadline and so goes before other long work. */
    public static final Use LONG_RETRY = new Use((long) RunSpec.MAX_SHORT_RUN_NANOS + 1);

    /** A block of a medium run, which goes before the tasks of most such runs. */
    public static final Use MEDIUM = new Use((long) (0.5 * RunSpec.MAX_MEDIUM_RUN_NANOS));

    /** A block of a larger run. */
    public static final Use LONG = new Use((long) (1.5 * RunSpec.MAX_MEDIUM_RUN_NANOS));

    boolean isShort() {
      return workNanos <= (long) RunSpec.MAX_SHORT_RUN_NANOS;
    }
  }

  private record Waiter(long dueNanos, long sequence, CompletableFuture<Boolean> grant) {}

  private final int slotCount;
  private final int maxCoreCount;
  private final LongSupplier clock;
  private final Supplier<PhaseTimes> threadTimes;
  private final Supplier<Optional<CpuMeter.Usage>> hostUsage;
  private final BooleanSupplier hasStreams;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::dueNanos).thenComparingLong(Waiter::sequence));
  private int shortCount;
  private int longCount;
  private long requestCount;
  private long grantCount;

  /** The threads of short and long runs that leave the host its idle time. */
  private double unsaturatedCoreCount;

  /** The part of their runnable time in which the threads of long runs have recently run. */
  private double cpuFraction = 1;

  private long nextAdjustmentNanos;
  private long lastShortNanos;
  private volatile boolean isOverLimit;

  /** One thread's use of a core. Its holder must not wait for other work of a long run. */
  public final class Permit implements AutoCloseable {
    private final Supplier<Use> use;
    private final Consumer<CompletableFuture<?>> waiter;
    private @Nullable CompletableFuture<Boolean> grant;
    private boolean isShort;
    private boolean isRunning;
    private long startNanos;
    private PhaseTimes startTimes = PhaseTimes.EMPTY;

    private Permit(Supplier<Use> use, Consumer<CompletableFuture<?>> waiter) {
      this.use = use;
      this.waiter = waiter;
    }

    /**
     * Waits for a core. In a long run, a repeated call gives the core up if short work needs it,
     * and after each quantum to a waiter that is due earlier.
     */
    public void acquireCore() {
      if (isRunning
          && (isShort || !isOverLimit)
          && clock.getAsLong() - startNanos < QUANTUM_NANOS) {
        return;
      }

      Use nextUse = use.get();
      if (!nextUse.isShort()) {
        adjustLimit();
      }
      PhaseTimes times = readLongTimes();
      synchronized (CorePool.this) {
        releaseCore(times);
        isShort = nextUse.isShort();
        grant = requestCore(nextUse);
        grantFreeCores();
      }
      try (var _ = grant.isDone() ? null : Trace.enterPhase(Phase.THROTTLE)) {
        waiter.accept(grant);
      }
      isRunning = true;
      startNanos = clock.getAsLong();
      startTimes = readLongTimes();
    }

    @Override
    public void close() {
      PhaseTimes times = readLongTimes();
      synchronized (CorePool.this) {
        releaseCore(times);
        grantFreeCores();
      }
    }

    private PhaseTimes readLongTimes() {
      return isRunning && !isShort ? threadTimes.get() : PhaseTimes.EMPTY;
    }

    private void releaseCore(PhaseTimes times) {
      if (grant == null) {
        return;
      }
      if (isShort) {
        shortCount--;
        lastShortNanos = clock.getAsLong();
      } else if (grant.cancel(false)) {
        waiters.removeIf(each -> each.grant().isCancelled());
      } else {
        if (isRunning) {
          addSample(
              times.getWorkNanos() - startTimes.getWorkNanos(),
              times.getNanos(Phase.CORES) - startTimes.getNanos(Phase.CORES));
        }
        longCount--;
      }
      grant = null;
      isRunning = false;
    }
  }

  /**
   * Creates the pool of a worker whose share of the host is {@code slotCount} cores, and which may
   * use up to {@code maxCoreCount}. {@code threadTimes} reads the calling thread's trace. Without
   * {@code hostUsage}, it keeps to its share.
   */
  public CorePool(
      int slotCount,
      int maxCoreCount,
      LongSupplier clock,
      Supplier<PhaseTimes> threadTimes,
      Supplier<Optional<CpuMeter.Usage>> hostUsage,
      BooleanSupplier hasStreams) {
    this.slotCount = slotCount;
    this.maxCoreCount = maxCoreCount;
    this.clock = clock;
    this.threadTimes = threadTimes;
    this.hostUsage = hostUsage;
    this.hasStreams = hasStreams;
    nextAdjustmentNanos = clock.getAsLong();
    unsaturatedCoreCount = slotCount;
    lastShortNanos = clock.getAsLong() - IDLE_NANOS;
  }

  /** {@code waiter} returns once a future has succeeded. A long run needs a traced thread. */
  public Permit openPermit(Supplier<Use> use, Consumer<CompletableFuture<?>> waiter) {
    return new Permit(use, waiter);
  }

  /** Returns a count that grows while any thread of a long run gets a core. */
  public synchronized long getGrantCount() {
    return grantCount;
  }

  private CompletableFuture<Boolean> requestCore(Use use) {
    var grant = new CompletableFuture<Boolean>();
    if (use.isShort()) {
      shortCount++;
      grant.complete(true);
    } else {
      long delayNanos = Math.min(use.workNanos() / WORK_PER_DELAY, MAX_DELAY_NANOS);
      waiters.add(new Waiter(clock.getAsLong() + delayNanos, requestCount++, grant));
    }
    return grant;
  }

  private void addSample(long cpuNanos, long runQueueNanos) {
    double runnableNanos = (double) (cpuNanos + runQueueNanos);
    if (runnableNanos > 0) {
      double weight = Math.min(1, runnableNanos / CPU_FRACTION_NANOS);
      cpuFraction += weight * (cpuNanos / runnableNanos - cpuFraction);
    }
  }

  /** An additive increase and a multiplicative decrease give a host's workers equal shares. */
  private void adjustLimit() {
    synchronized (this) {
      if (clock.getAsLong() - nextAdjustmentNanos < 0) {
        return;
      }
      nextAdjustmentNanos = clock.getAsLong() + ADJUSTMENT_INTERVAL_NANOS;
    }
    hostUsage.get().ifPresent(usage -> applyIdleFraction(usage.idleFraction()));
  }

  private synchronized void applyIdleFraction(double idleFraction) {
    double surplus = idleFraction - TARGET_IDLE_FRACTION;
    double change =
        surplus < 0
            ? unsaturatedCoreCount * MAX_DECREASE_FRACTION * surplus / TARGET_IDLE_FRACTION
            : slotCount * surplus;
    // A limit that no thread waits for does not grow beyond the worker's share.
    double maxCount = waiters.isEmpty() ? Math.max(slotCount, unsaturatedCoreCount) : maxCoreCount;
    unsaturatedCoreCount = Math.clamp(unsaturatedCoreCount + change, 1, maxCount);
  }

  private void grantFreeCores() {
    int limit = computeLongLimit();
    while (!waiters.isEmpty() && longCount < limit) {
      longCount++;
      grantCount++;
      waiters.remove().grant().complete(true);
    }
    isOverLimit = longCount > limit;
  }

  private int computeLongLimit() {
    boolean hasOtherWork =
        shortCount > 0
            || clock.getAsLong() - lastShortNanos < IDLE_NANOS
            || hasStreams.getAsBoolean();
    int minCount =
        hasOtherWork
            ? Math.clamp(Math.round(MIN_LONG_SHARE * slotCount / cpuFraction), 1, slotCount)
            : slotCount;
    return Math.max(minCount, (int) unsaturatedCoreCount - shortCount);
  }
}
