package io.fenceline.worker.task;

import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.gate.RunSpec;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives long runs the cores that the host's other work leaves, the smallest run first. Thread
 * priorities alone would fill the kernel's run queues, which delays safepoints.
 *
 * <p>The workers of a host see each other's threads through {@link HostCores}. So a short run takes
 * the cores of any worker's long runs within a window, and the order of long runs is the host's.
 * Thread-safe.
 */
public final class CorePool {
  private static final long QUANTUM_NANOS = 20 * Times.MILLISECOND;
  private static final long MEASUREMENT_INTERVAL_NANOS = 40 * Times.MILLISECOND;

  /**
   * The part of the host that long runs leave idle beside short ones, whose threads need idle
   * cores.
   */
  private static final double TARGET_IDLE_FRACTION = 0.125;

  /**
   * The part of the worker's cores that long runs get on a saturated host, so that none starves.
   */
  private static final double MIN_LONG_SHARE = 0.125;

  /** The part of the host for which runs compete even with other load, such as compilers. */
  private static final double MIN_HOST_SHARE = 0.5;

  /** The part of the recent time for which short runs may take that share too. */
  private static final double MAX_STARVED_FRACTION = 0.25;

  /** The time over which {@link #starvedFraction} is averaged. */
  private static final double STARVED_FRACTION_NANOS = 5 * Times.SECOND;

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
  private final HostCores host;
  private final LongSupplier clock;
  private final Supplier<PhaseTimes> threadTimes;
  private final Executor pollScheduler;
  private final BooleanSupplier hasStreams;
  private final Queue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::dueNanos).thenComparingLong(Waiter::sequence));
  private int shortCount;
  private int longCount;
  private long requestCount;
  private long grantCount;

  /** The part of the recent time in which long runs have waited with less than their share. */
  private double starvedFraction;

  /** The part of their runnable time in which the threads of long runs have recently run. */
  private double cpuFraction = 1;

  private long measurementNanos;
  private long lastShortNanos;
  private boolean isPollScheduled;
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
      PhaseTimes times = readRunningTimes();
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
      startTimes = threadTimes.get();
    }

    @Override
    public void close() {
      PhaseTimes times = readRunningTimes();
      synchronized (CorePool.this) {
        releaseCore(times);
        grantFreeCores();
      }
    }

    private PhaseTimes readRunningTimes() {
      return isRunning ? threadTimes.get() : PhaseTimes.EMPTY;
    }

    private void releaseCore(PhaseTimes times) {
      if (grant == null) {
        return;
      }
      // A stream's trace restarts at each commit.
      long cpuNanos = isRunning ? Math.max(0, times.getWorkNanos() - startTimes.getWorkNanos()) : 0;
      host.addCpuTime(cpuNanos);
      if (isShort) {
        shortCount--;
        lastShortNanos = clock.getAsLong();
      } else if (grant.cancel(false)) {
        waiters.removeIf(each -> each.grant().isCancelled());
      } else {
        if (isRunning) {
          addSample(cpuNanos, times.getNanos(Phase.CORES) - startTimes.getNanos(Phase.CORES));
        }
        longCount--;
      }
      grant = null;
      isRunning = false;
    }
  }

  /**
   * Creates the pool of a worker whose share of {@code host} is {@code slotCount} cores. {@code
   * threadTimes} reads the calling thread's trace. {@code pollScheduler} runs a task after a delay.
   */
  public CorePool(
      int slotCount,
      HostCores host,
      LongSupplier clock,
      Supplier<PhaseTimes> threadTimes,
      Executor pollScheduler,
      BooleanSupplier hasStreams) {
    this.slotCount = slotCount;
    this.host = host;
    this.clock = clock;
    this.threadTimes = threadTimes;
    this.pollScheduler = pollScheduler;
    this.hasStreams = hasStreams;
    measurementNanos = clock.getAsLong();
    lastShortNanos = measurementNanos - IDLE_NANOS;
  }

  /** {@code waiter} returns once a future has succeeded. A long run needs a traced thread. */
  public Permit openPermit(Supplier<Use> use, Consumer<CompletableFuture<?>> waiter) {
    return new Permit(use, waiter);
  }

  /**
   * Returns whether a run should repeat work to use a further core. A short run may displace longer
   * ones for that, and a medium run needs an idle core.
   */
  synchronized boolean hasSpareCore(Use use) {
    long nowNanos = clock.getAsLong();
    measureLoad(nowNanos);
    HostCores.PeerLoad peers = host.readPeerLoad(HostCores.NO_WAITER, nowNanos);
    int threadCount =
        shortCount + peers.shortCount() + (use.isShort() ? 0 : longCount + peers.longCount());
    return use.workNanos() <= (long) RunSpec.MAX_MEDIUM_RUN_NANOS
        && threadCount < host.computeThreadLimit(TARGET_IDLE_FRACTION);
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

  /** Runs only while long runs have threads. */
  private synchronized void pollHost() {
    measureLoad(clock.getAsLong());
    isPollScheduled = false;
    grantFreeCores();
  }

  private void grantFreeCores() {
    long nowNanos = clock.getAsLong();
    if (longCount > 0 || !waiters.isEmpty()) {
      if (!isPollScheduled) {
        measureLoad(nowNanos);
        isPollScheduled = true;
        pollScheduler.execute(this::pollHost);
      }
      grantLongCores(nowNanos);
    }
    host.publishLoad(shortCount, longCount, getFirstDueNanos(), nowNanos);
  }

  private void measureLoad(long nowNanos) {
    long elapsedNanos = nowNanos - measurementNanos;
    if (elapsedNanos >= MEASUREMENT_INTERVAL_NANOS) {
      measurementNanos = nowNanos;
      host.measureOtherLoad(nowNanos);
      double weight = Math.min(1, elapsedNanos / STARVED_FRACTION_NANOS);
      boolean isStarved = isPollScheduled && !waiters.isEmpty() && longCount < countShareThreads();
      starvedFraction += weight * ((isStarved ? 1 : 0) - starvedFraction);
    }
  }

  private void grantLongCores(long nowNanos) {
    while (true) {
      HostCores.PeerLoad peers = host.readPeerLoad(getFirstDueNanos(), nowNanos);
      int hostShortCount = shortCount + peers.shortCount();
      lastShortNanos = hostShortCount > 0 ? nowNanos : lastShortNanos;
      boolean hasOtherWork = nowNanos - lastShortNanos < IDLE_NANOS || hasStreams.getAsBoolean();
      boolean yieldsShare = hostShortCount > 0 && starvedFraction < MAX_STARVED_FRACTION;
      int minCount = !hasOtherWork ? slotCount : yieldsShare ? 0 : countShareThreads();
      int hostLimit =
          Math.max(
              host.computeThreadLimit(hostShortCount > 0 ? TARGET_IDLE_FRACTION : 0),
              (int) (MIN_HOST_SHARE * host.getCoreCount()));
      int maxCount = hostLimit - hostShortCount - peers.longCount();
      if (waiters.isEmpty()
          || longCount >= Math.max(minCount, maxCount - peers.earlierWaiterCount())) {
        isOverLimit = longCount > Math.max(minCount, maxCount);
        return;
      }
      longCount++;
      grantCount++;
      waiters.remove().grant().complete(true);
    }
  }

  /** Returns the threads that give long runs their least share of the CPU time. */
  private int countShareThreads() {
    return Math.clamp(Math.round(MIN_LONG_SHARE * slotCount / cpuFraction), 1, slotCount);
  }

  private long getFirstDueNanos() {
    return waiters.isEmpty() ? HostCores.NO_WAITER : waiters.element().dueNanos();
  }
}
