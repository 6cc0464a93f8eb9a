package io.fenceline.worker.task;

import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives long runs the cores that other work leaves, and at least one. Thread priorities alone would
 * still saturate the host, which delays compilers, safepoints and replies.
 *
 * <p>It counts the threads of short runs. It notices all other load, also that of other processes,
 * when the threads of long runs get less CPU time than they ask for. Thread-safe.
 */
public final class CorePool {
  private static final long QUANTUM_NANOS = 50 * Times.MILLISECOND;

  /** The fraction of its time that a thread runs on a host that is busy but not saturated. */
  private static final double TARGET_CPU_FRACTION = 0.8;

  /** A thread that gets no CPU time lowers the limit by about one core in this time. */
  private static final double RESPONSE_NANOS = 100 * Times.MILLISECOND;

  /** Without streams, and this long after the last short work, long runs may saturate the host. */
  private static final long IDLE_NANOS = 2 * Times.SECOND;

  /** What a thread computes for. */
  public enum Use {
    /** Never waits. */
    SHORT,
    LONG,
    /**
     * A long run's interrupted task, which has a deadline and so goes before the other long work.
     */
    LONG_RETRY
  }

  private final int coreCount;
  private final LongSupplier clock;
  private final LongSupplier threadCpuClock;
  private final BooleanSupplier hasStreams;
  private final Deque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int shortCount;
  private int longCount;
  private long grantCount;
  private double unsaturatedCoreCount;
  private long lastShortNanos;

  /** One thread's use of a core. Its holder must not wait for other work of a long run. */
  public final class Permit implements AutoCloseable {
    private final Supplier<Use> use;
    private final Consumer<CompletableFuture<?>> waiter;
    private @Nullable CompletableFuture<Boolean> grant;
    private boolean isShort;
    private boolean isRunning;
    private long startNanos;
    private long startCpuNanos;

    private Permit(Supplier<Use> use, Consumer<CompletableFuture<?>> waiter) {
      this.use = use;
      this.waiter = waiter;
    }

    /**
     * Waits for a core. In a long run, a repeated call lets the next waiter go first after a
     * quantum.
     */
    public void acquireCore() {
      if (isRunning && (isShort || clock.getAsLong() - startNanos < QUANTUM_NANOS)) {
        return;
      }
      synchronized (CorePool.this) {
        releaseCore();
        isShort = use.get() == Use.SHORT;
        grant = requestCore(use.get());
        grantFreeCores();
      }
      try (var _ = Trace.enterPhase(Phase.THROTTLE)) {
        waiter.accept(grant);
      }
      isRunning = true;
      startNanos = clock.getAsLong();
      startCpuNanos = isShort ? 0 : threadCpuClock.getAsLong();
    }

    @Override
    public void close() {
      synchronized (CorePool.this) {
        releaseCore();
        grantFreeCores();
      }
    }

    private void releaseCore() {
      if (grant == null) {
        return;
      }
      if (isShort) {
        shortCount--;
        lastShortNanos = clock.getAsLong();
      } else if (grant.cancel(false)) {
        waiters.removeIf(CompletableFuture::isCancelled);
      } else {
        longCount--;
        if (isRunning) {
          addSample(clock.getAsLong() - startNanos, threadCpuClock.getAsLong() - startCpuNanos);
        }
      }
      grant = null;
      isRunning = false;
    }
  }

  public CorePool(
      int coreCount, LongSupplier clock, LongSupplier threadCpuClock, BooleanSupplier hasStreams) {
    this.coreCount = coreCount;
    this.clock = clock;
    this.threadCpuClock = threadCpuClock;
    this.hasStreams = hasStreams;
    unsaturatedCoreCount = coreCount;
    lastShortNanos = clock.getAsLong() - IDLE_NANOS;
  }

  /** {@code waiter} returns once a future has succeeded. A long run needs a platform thread. */
  public Permit openPermit(Supplier<Use> use, Consumer<CompletableFuture<?>> waiter) {
    return new Permit(use, waiter);
  }

  /** Returns a count that grows while any thread of a long run gets a core. */
  public synchronized long getGrantCount() {
    return grantCount;
  }

  private CompletableFuture<Boolean> requestCore(Use use) {
    var grant = new CompletableFuture<Boolean>();
    switch (use) {
      case SHORT -> {
        shortCount++;
        grant.complete(true);
      }
      case LONG -> waiters.addLast(grant);
      case LONG_RETRY -> waiters.addFirst(grant);
    }
    return grant;
  }

  private void addSample(long elapsedNanos, long cpuNanos) {
    double change = (cpuNanos - TARGET_CPU_FRACTION * elapsedNanos) / RESPONSE_NANOS;
    // Fewer threads do not end a shortage that other machines or programs cause.
    unsaturatedCoreCount =
        Math.clamp(unsaturatedCoreCount + change, Math.ceilDiv(coreCount, 2), coreCount);
  }

  private void grantFreeCores() {
    while (!waiters.isEmpty() && longCount < computeLongLimit()) {
      longCount++;
      grantCount++;
      waiters.remove().complete(true);
    }
  }

  private int computeLongLimit() {
    boolean hasOtherWork =
        shortCount > 0
            || clock.getAsLong() - lastShortNanos < IDLE_NANOS
            || hasStreams.getAsBoolean();
    return hasOtherWork
        ? Math.clamp(coreCount - shortCount, 1, (int) unsaturatedCoreCount)
        : coreCount;
  }
}
