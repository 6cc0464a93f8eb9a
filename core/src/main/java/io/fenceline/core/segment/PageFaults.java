package io.fenceline.core.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Counts the process's major page faults, which read mapped pages from a disk. Thread-safe. */
public final class PageFaults {
  private static final int RUSAGE_SELF = 0;

  // The layout of struct rusage on 64-bit Linux and macOS.
  private static final long USAGE_BYTE_COUNT = 144;
  private static final long MAJOR_FAULT_OFFSET = 72;

  @SuppressWarnings("restricted")
  private static final MethodHandle GET_USAGE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getrusage"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS));

  private PageFaults() {}

  public static long countMajorFaults() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(USAGE_BYTE_COUNT, Long.BYTES);
      if ((int) GET_USAGE.invokeExact(RUSAGE_SELF, usage) == 0) {
        return usage.get(ValueLayout.JAVA_LONG, MAJOR_FAULT_OFFSET);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call getrusage", e);
    }
    throw new IllegalStateException("getrusage failed");
  }
}
