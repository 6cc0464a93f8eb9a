package io.fenceline.worker.task;

import io.fenceline.core.Times;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Starts the threads that all of a worker's work shares. The JDK would start each on the first
 * thread that needs it, whose priority it inherits, so replies and renewals would run at the
 * priority of a long run.
 */
public final class SharedThreads {
  private static final int CARRIERS_PER_PROCESSOR = 8;
  private static final int MIN_CARRIER_COUNT = 32;
  private static final int POLL_INTERVAL_MICROS = 2_000;
  private static final long START_TIMEOUT_NANOS = 2 * Times.SECOND;

  @SuppressWarnings("restricted")
  private static final MethodHandle SLEEP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("usleep"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  private SharedThreads() {}

  /** Starts the JDK's timer and all carriers of virtual threads, at the caller's priority. */
  public static void startThreads() {
    var _ = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MILLISECONDS);

    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int processorCount = Runtime.getRuntime().availableProcessors();
    int carrierCount =
        Math.min(
            scheduler.getParallelism(),
            Math.max(MIN_CARRIER_COUNT, CARRIERS_PER_PROCESSOR * processorCount));
    scheduler.setParallelism(carrierCount);

    var unstartedCount = new AtomicInteger(carrierCount);
    long deadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
    for (int index = 0; index < carrierCount; index++) {
      Thread.startVirtualThread(() -> {
        unstartedCount.decrementAndGet();
        awaitCarriers(unstartedCount, deadlineNanos);
      });
    }
    awaitCarriers(unstartedCount, deadlineNanos);
  }

  /** Unlike {@link Thread#sleep}, a native sleep keeps its carrier from running another thread. */
  private static void awaitCarriers(AtomicInteger unstartedCount, long deadlineNanos) {
    try {
      while (unstartedCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
        SLEEP.invokeExact(POLL_INTERVAL_MICROS);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call usleep", e);
    }
  }
}
