package io.fenceline.worker.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.fenceline.core.memory.HeapAccount;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Returns the heap of a worker that has become an idle spare to its host, which has memory only for
 * the active workers and one more. Not thread-safe.
 */
public final class IdleHeap {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** A concurrent collection frees only empty regions, and the next one compacts others. */
  private static final int COLLECTION_COUNT = 4;

  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
  private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

  private final BooleanSupplier isIdleSpare;
  private int idleCheckCount;

  public IdleHeap(BooleanSupplier isIdleSpare) {
    this.isIdleSpare = isIdleSpare;
  }

  /** The first idle check does nothing, because the worker may be activated again at once. */
  public void checkHeap() {
    idleCheckCount = isIdleSpare.getAsBoolean() ? idleCheckCount + 1 : 0;
    if (idleCheckCount > 1 && idleCheckCount <= 1 + COLLECTION_COUNT) {
      releaseHeap();
    }
  }

  private static void releaseHeap() {
    HeapAccount.PROCESS.trimCaches();

    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String minFreePercent = options.getVMOption(MIN_FREE_OPTION).getValue();
    String maxFreePercent = options.getVMOption(MAX_FREE_OPTION).getValue();
    options.setVMOption(MIN_FREE_OPTION, "0");
    options.setVMOption(MAX_FREE_OPTION, "10");
    System.gc();
    options.setVMOption(MAX_FREE_OPTION, maxFreePercent);
    options.setVMOption(MIN_FREE_OPTION, minFreePercent);
  }
}
