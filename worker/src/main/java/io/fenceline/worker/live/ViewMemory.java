package io.fenceline.worker.live;

import io.fenceline.core.segment.ScratchMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Provides the memory in which live streams and replays keep the records of their lookbacks: native
 * memory up to a limit, and mapped files beyond it. Thread-safe.
 */
public final class ViewMemory {
  private final ScratchMemory scratchMemory;
  private final AtomicLong freeNativeByteCount;

  public ViewMemory(ScratchMemory scratchMemory, long maxNativeByteCount) {
    this.scratchMemory = scratchMemory;
    freeNativeByteCount = new AtomicLong(maxNativeByteCount);
  }

  /** Returns zeroed memory that is valid until {@code arena} is closed. */
  public MemorySegment allocate(long byteCount, Arena arena) {
    if (freeNativeByteCount.addAndGet(-byteCount) >= 0) {
      return arena
          .allocate(byteCount, Long.BYTES)
          .reinterpret(arena, _ -> freeNativeByteCount.addAndGet(byteCount));
    }
    freeNativeByteCount.addAndGet(byteCount);
    return scratchMemory.allocate(byteCount, Long.BYTES);
  }
}
