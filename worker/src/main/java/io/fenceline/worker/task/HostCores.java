package io.fenceline.worker.task;

import io.fenceline.cluster.CpuMeter;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ProcessTable;
import io.fenceline.core.Times;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What one {@link CorePool} knows of its host: the threads of the other workers' pools, and the
 * load outside all pools, such as streams, collectors, compilers and other roles. Not thread-safe.
 */
public final class HostCores {
  /** A pool renews its entry several times as often, unless its process is paused. */
  static final long THREAD_TIMEOUT_NANOS = 100 * Times.MILLISECOND;

  static final long WAITER_TIMEOUT_NANOS = 5 * Times.MILLISECOND;
  static final long NO_WAITER = Long.MAX_VALUE;

  /** The weight of a new sample of the other load. */
  private static final double SAMPLE_WEIGHT = 0.5;

  // An entry's fields. The CPU time only grows, also across the entry's owners.
  private static final int SHORT_COUNT = 0;
  private static final int LONG_COUNT = 1;
  private static final int WAITER_DUE_TIME = 2;
  private static final int CPU_NANOS = 3;

  /** The other pools' threads that hold a core, and those pools whose first waiter goes first. */
  record PeerLoad(int shortCount, int longCount, int earlierWaiterCount) {}

  private final int coreCount;
  private final ProcessTable table;
  private final Supplier<Optional<CpuMeter.Usage>> usage;
  private long unpublishedCpuNanos;
  private long sampleNanos;
  private long sampleCpuNanos;
  private double otherCoreCount;

  HostCores(
      int coreCount, ProcessTable table, Supplier<Optional<CpuMeter.Usage>> usage, long nowNanos) {
    this.coreCount = coreCount;
    this.table = table;
    this.usage = usage;
    sampleNanos = nowNanos;
    sampleCpuNanos = sumCpuNanos();
  }

  /**
   * Joins the workers with this process's affinity mask. If their processors cannot be measured,
   * the host consists of this worker and its {@code slotCount} cores.
   */
  public static HostCores open(int hostCoreCount, int slotCount) {
    var meter = new CpuMeter(hostCoreCount);
    return meter.getProcessors().isEmpty()
        ? createPrivate(slotCount, System.nanoTime())
        : new HostCores(
            meter.getProcessors().cardinality(),
            ProcessTable.open(
                "cores",
                Long.toHexString(ContentHash.of(meter.getProcessors().toString()).toLong())),
            meter::measureUsage,
            System.nanoTime());
  }

  static HostCores createPrivate(int coreCount, long nowNanos) {
    return new HostCores(
        coreCount, new ProcessTable(ProcessTable.allocateMemory()), Optional::empty, nowNanos);
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Returns the threads that all pools can run while {@code idleFraction} of the host is idle. */
  int computeThreadLimit(double idleFraction) {
    return (int) Math.round(coreCount * (1 - idleFraction) - otherCoreCount);
  }

  /** Counts CPU time of this pool's threads. */
  void addCpuTime(long nanos) {
    unpublishedCpuNanos += nanos;
  }

  /** {@code waiterDueNanos} is that of this pool's first waiter, or {@link #NO_WAITER}. */
  void publishLoad(int shortCount, int longCount, long waiterDueNanos, long nowNanos) {
    if (table.renewEntry(nowNanos)) {
      table.setField(SHORT_COUNT, shortCount);
      table.setField(LONG_COUNT, longCount);
      table.setField(WAITER_DUE_TIME, waiterDueNanos);
      table.addToField(CPU_NANOS, unpublishedCpuNanos);
    }
    unpublishedCpuNanos = 0;
  }

  PeerLoad readPeerLoad(long waiterDueNanos, long nowNanos) {
    int shortCount = 0;
    int longCount = 0;
    int earlierWaiterCount = 0;
    for (int index = 0; index < ProcessTable.ENTRY_COUNT; index++) {
      if (table.isRecent(index, ProcessTable.UPDATE_TIME, THREAD_TIMEOUT_NANOS, nowNanos)
          && !table.isOwnEntry(index)) {
        shortCount += (int) table.getField(index, SHORT_COUNT);
        longCount += (int) table.getField(index, LONG_COUNT);
        if (table.getField(index, WAITER_DUE_TIME) < waiterDueNanos
            && table.isRecent(index, ProcessTable.UPDATE_TIME, WAITER_TIMEOUT_NANOS, nowNanos)) {
          earlierWaiterCount++;
        }
      }
    }
    return new PeerLoad(shortCount, longCount, earlierWaiterCount);
  }

  /**
   * Subtracts the pools' CPU time from the host's. Idle time alone would not show an excess of
   * threads, because a kernel can leave an eighth of the cores idle beside long run queues.
   */
  void measureOtherLoad(long nowNanos) {
    Optional<CpuMeter.Usage> sample = usage.get();
    if (sample.isPresent() && nowNanos > sampleNanos) {
      long cpuNanos = sumCpuNanos();
      double poolCoreCount = (double) (cpuNanos - sampleCpuNanos) / (nowNanos - sampleNanos);
      double busyCoreCount = coreCount * (1 - sample.get().idleFraction());
      otherCoreCount +=
          SAMPLE_WEIGHT
              * (Math.clamp(busyCoreCount - poolCoreCount, 0, coreCount) - otherCoreCount);
      sampleNanos = nowNanos;
      sampleCpuNanos = cpuNanos;
    }
  }

  private long sumCpuNanos() {
    long nanos = unpublishedCpuNanos;
    for (int index = 0; index < ProcessTable.ENTRY_COUNT; index++) {
      nanos += table.getField(index, CPU_NANOS);
    }
    return nanos;
  }
}
