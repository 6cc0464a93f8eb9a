package io.fenceline.node;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.disk.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Maps the pages by which G1 has grown the heap, before a collection copies objects into them. On a
 * virtual machine, those page faults take up to 2 ms a megabyte, and caused all the longest pauses:
 * journal/collector-pauses.md. Not thread-safe.
 */
final class HeapPrefaulter {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** A node that has had little work stays small. */
  private static final long MIN_HEAP_BYTE_COUNT = 256 << 20;

  private static final Pattern G1_HEAP_START =
      Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+),");

  private @Nullable OptionalLong heapAddress;
  private long populatedByteCount;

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

  /** G1 commits the lowest regions. A call blocks the process's mmap calls, so each is short. */
  private void populateHeap() {
    long byteCount = Runtime.getRuntime().totalMemory();
    if (byteCount < MIN_HEAP_BYTE_COUNT) {
      populatedByteCount = 0;
      return;
    }
    heapAddress = heapAddress == null ? findHeapAddress() : heapAddress;
    populatedByteCount = Math.min(populatedByteCount, byteCount);
    while (heapAddress.isPresent() && populatedByteCount < byteCount) {
      LinuxCalls.populateHugePage(
          MemorySegment.ofAddress(heapAddress.getAsLong() + populatedByteCount));
      populatedByteCount += LinuxCalls.HUGE_PAGE_BYTE_COUNT;
    }
  }
}
