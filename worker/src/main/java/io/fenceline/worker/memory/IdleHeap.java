package io.fenceline.worker.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.fenceline.core.memory.HeapAccount;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Returns the heap of a worker that has become an idle spare to its host, which has memory only for
 * the active workers and one more. Not thread-safe.
 */
public final class IdleHeap {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The second collection follows the expiry of the feed's mirrors and partitions. */
  private static final Set<Integer> COLLECTING_CHECK_COUNTS = Set.of(2, 12);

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
    if (COLLECTING_CHECK_COUNTS.contains(idleCheckCount)) {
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
    try {
      // A histogram runs a full collection. That of System.gc is concurrent, and compacts nothing.
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "gcClassHistogram",
              new Object[] {new String[0]},
              new String[] {String[].class.getName()});
    } catch (JMException e) {
      throw new IllegalStateException("Cannot run a full collection", e);
    } finally {
      options.setVMOption(MAX_FREE_OPTION, maxFreePercent);
      options.setVMOption(MIN_FREE_OPTION, minFreePercent);
    }
  }
}
