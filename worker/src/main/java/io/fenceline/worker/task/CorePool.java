package io.fenceline.worker.task;

import io.fenceline.core.Times;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives long runs the cores that short runs leave, and at least one. Thread priorities alone would
 * still saturate the host, which delays compilers, safepoints and replies. Thread-safe.
 */
public final class CorePool {
  private static final long QUANTUM_NANOS = 50 * Times.MILLISECOND;

  private final int coreCount;
  private final LongSupplier clock;
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int shortCount;
  private int longCount;
  private long grantCount;

  /** One thread's use of a core. Its holder must not wait for other work of a long run. */
  public final class Permit implements AutoCloseable {
    private final boolean isLong;
    private final Consumer<CompletableFuture<?>> waiter;
    private @Nullable CompletableFuture<Boolean> grant;
    private long grantNanos;

    private Permit(boolean isLong, Consumer<CompletableFuture<?>> waiter) {
      this.isLong = isLong;
      this.waiter = waiter;
    }

    /**
     * Waits for a core. In a long run, a repeated call lets the next waiter go first after a
     * quantum.
     */
    public void acquireCore() {
      if (grant != null && (!isLong || clock.getAsLong() - grantNanos < QUANTUM_NANOS)) {
        return;
      }
      close();
      grant = requestCore(isLong);
      waiter.accept(grant);
      grantNanos = clock.getAsLong();
    }

    @Override
    public void close() {
      if (grant != null) {
        releaseCore(isLong, grant);
        grant = null;
      }
    }
  }

  public CorePool(int coreCount, LongSupplier clock) {
    this.coreCount = coreCount;
    this.clock = clock;
  }

  /** {@code waiter} returns once a future has succeeded. */
  public Permit openPermit(boolean isLong, Consumer<CompletableFuture<?>> waiter) {
    return new Permit(isLong, waiter);
  }

  /** Returns a count that grows while any thread gets a core. */
  public synchronized long getGrantCount() {
    return grantCount;
  }

  private synchronized CompletableFuture<Boolean> requestCore(boolean isLong) {
    if (!isLong) {
      shortCount++;
      return CompletableFuture.completedFuture(true);
    }
    var grant = new CompletableFuture<Boolean>();
    waiters.add(grant);
    grantFreeCores();
    return grant;
  }

  private synchronized void releaseCore(boolean isLong, CompletableFuture<Boolean> grant) {
    if (!isLong) {
      shortCount--;
    } else if (grant.cancel(false)) {
      waiters.removeIf(CompletableFuture::isCancelled);
    } else {
      longCount--;
    }
    grantFreeCores();
  }

  private void grantFreeCores() {
    while (!waiters.isEmpty() && longCount < Math.max(1, coreCount - shortCount)) {
      longCount++;
      grantCount++;
      waiters.remove().complete(true);
    }
  }
}
