package io.fenceline.worker.task;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.fenceline.core.Times;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Controls how Linux schedules this process's threads. On other systems it does nothing.
 *
 * <p>A new thread inherits the priority and policy of the thread that starts it, and cannot raise
 * them without privileges. So batch threads must not start the threads that other work shares.
 */
public final class KernelThreads {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final int SCHED_IDLE = 5;
  private static final int CALLING_THREAD = 0;
  private static final int CARRIERS_PER_PROCESSOR = 8;
  private static final int MIN_CARRIER_COUNT = 32;
  private static final int POLL_INTERVAL_MICROS = 2_000;
  private static final long START_TIMEOUT_NANOS = 2 * Times.SECOND;

  private static final @Nullable MethodHandle SET_SCHEDULER =
      findFunction(
          "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
  private static final @Nullable MethodHandle SLEEP =
      findFunction("usleep", FunctionDescriptor.ofVoid(JAVA_INT));

  private KernelThreads() {}

  /**
   * Starts the JDK's timer and all carriers of virtual threads. The JDK would start each on the
   * first thread that needs it, and replies would then run at the priority of a long run.
   */
  public static void startSharedThreads() {
    var _ = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MILLISECONDS);
    if (SLEEP == null) {
      return;
    }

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
        blockCarrier(SLEEP, unstartedCount, deadlineNanos);
      });
    }
    blockCarrier(SLEEP, unstartedCount, deadlineNanos);
  }

  /**
   * Makes the kernel treat the calling thread's core as idle, so that any process's waking thread
   * takes it at once. If the kernel refuses, the thread keeps its nice value.
   */
  static void enterIdlePolicy() {
    if (SET_SCHEDULER == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      var _ =
          (int)
              SET_SCHEDULER.invokeExact(
                  CALLING_THREAD, SCHED_IDLE, arena.allocateFrom(JAVA_INT, 0));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call sched_setscheduler", e);
    }
  }

  /** Unlike {@link Thread#sleep}, a native sleep keeps the carrier from running another thread. */
  private static void blockCarrier(
      MethodHandle sleep, AtomicInteger unstartedCount, long deadlineNanos) {
    try {
      while (unstartedCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
        sleep.invokeExact(POLL_INTERVAL_MICROS);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call usleep", e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return IS_LINUX
        ? linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
        : null;
  }
}
