package io.fenceline.node;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.disk.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Maps the pages of a growing heap before a collection copies objects into them. On a virtual
 * machine, those page faults take up to 2 ms a megabyte, and caused all the longest pauses:
 * journal/collector-pauses.md. Not thread-safe.
 */
final class HeapPrefaulter {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** A node that has had little work stays small. */
  private static final long MIN_SURVIVING_BYTE_COUNT = 96 << 20;

  /** Under a rising load, each collection can double what has survived. */
  private static final int GROWTH_FACTOR = 6;

  /** The most that one check maps without load. A restarted node thus takes part of a core. */
  private static final long IDLE_STEP_BYTE_COUNT = 32 << 20;

  /** The regions of a worker's young generation and of its survivors are a seventh of the heap. */
  private static final int HEAP_TO_YOUNG_RATIO = 7;

  /** A fixed heap has a quarter mapped beyond what has survived, including its young regions. */
  private static final int HEAP_TO_HEADROOM_RATIO = 4;

  private static final Pattern G1_HEAP_START =
      Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+),");

  private final List<MemoryPoolMXBean> survivorPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
          .toList();

  private @Nullable OptionalLong heapAddress;
  private long populatedByteCount;

  /** Whether the whole heap is committed. Its headroom is then mapped before there is any load. */
  private final boolean isHeapFixed = Boolean.getBoolean("fenceline.hasFixedHeap");

  private HeapPrefaulter() {}

  /** Does nothing unless the launcher has set the property {@code fenceline.prefaultsHeap}. */
  static void startIfEnabled() {
    if (Boolean.getBoolean("fenceline.prefaultsHeap")) {
      var _ =
          PeriodicTask.startOnPlatformThread(
              "heap-prefaulter", CHECK_INTERVAL, new HeapPrefaulter()::populateHeap);
    }
  }

  /** Returns nothing under another collector, whose committed pages are elsewhere. */
  static OptionalLong findHeapAddress() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object description =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      Matcher start = G1_HEAP_START.matcher(description.toString());
      return start.find()
          ? OptionalLong.of(Long.parseLong(start.group(1), 16))
          : OptionalLong.empty();
    } catch (JMException _) {
      return OptionalLong.empty();
    }
  }

  static long chooseByteCount(long survivingByteCount, long committedByteCount) {
    return survivingByteCount < MIN_SURVIVING_BYTE_COUNT
        ? 0
        : Math.min(committedByteCount, GROWTH_FACTOR * survivingByteCount);
  }

  static long chooseFixedHeapByteCount(
      long survivingByteCount, long heapByteCount, long populatedByteCount) {
    long maxByteCount =
        Math.min(heapByteCount, survivingByteCount + heapByteCount / HEAP_TO_HEADROOM_RATIO);
    return Math.clamp(
        populatedByteCount + IDLE_STEP_BYTE_COUNT,
        chooseByteCount(survivingByteCount, maxByteCount),
        maxByteCount);
  }

  /**
   * Returns the offset of the page that is mapped after {@code populatedByteCount}. G1 allocates in
   * the highest regions of a fixed heap, so those come first, and promotes into the lowest ones.
   */
  static long getFixedHeapOffset(long heapByteCount, long populatedByteCount) {
    long youngByteCount = heapByteCount / HEAP_TO_YOUNG_RATIO & -LinuxCalls.HUGE_PAGE_BYTE_COUNT;
    return populatedByteCount < youngByteCount
        ? heapByteCount - populatedByteCount - LinuxCalls.HUGE_PAGE_BYTE_COUNT
        : populatedByteCount - youngByteCount;
  }

  /** A call blocks the process's mmap calls, so it is short. */
  private void populateHeap() {
    long committedByteCount = Runtime.getRuntime().totalMemory();
    long survivingByteCount =
        survivorPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    populatedByteCount = Math.min(populatedByteCount, committedByteCount);
    long byteCount =
        isHeapFixed
            ? chooseFixedHeapByteCount(survivingByteCount, committedByteCount, populatedByteCount)
            : chooseByteCount(survivingByteCount, committedByteCount);
    if (populatedByteCount >= byteCount) {
      return;
    }
    heapAddress = heapAddress == null ? findHeapAddress() : heapAddress;
    while (heapAddress.isPresent() && populatedByteCount < byteCount) {
      long offset =
          isHeapFixed
              ? getFixedHeapOffset(committedByteCount, populatedByteCount)
              : populatedByteCount;
      LinuxCalls.populateHugePage(MemorySegment.ofAddress(heapAddress.getAsLong() + offset));
      populatedByteCount += LinuxCalls.HUGE_PAGE_BYTE_COUNT;
    }
  }
}
