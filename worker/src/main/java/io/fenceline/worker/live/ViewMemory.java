package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.ScratchMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Provides the memory in which live streams and replays keep the records of their lookbacks: native
 * memory while the worker's budget lasts, and then mapped files. Thread-safe.
 */
public final class ViewMemory {
  private final ScratchMemory scratchMemory;
  private final AtomicLong freeNativeByteCount;
  private final long maxAggregatorByteCount;

  public ViewMemory(
      ScratchMemory scratchMemory, long maxNativeByteCount, long maxAggregatorByteCount) {
    this.scratchMemory = scratchMemory;
    freeNativeByteCount = new AtomicLong(maxNativeByteCount);
    this.maxAggregatorByteCount = maxAggregatorByteCount;
  }

  /** Returns one aggregator's allocator, whose memory is valid while its arena is. */
  public SegmentAllocator createAllocator(Supplier<Arena> arenas) {
    Map<MemorySegment.Scope, Long> byteCounts = new WeakHashMap<>();
    return (byteCount, _) -> {
      synchronized (byteCounts) {
        checkAggregatorLimit(byteCounts, byteCount);
        MemorySegment memory = allocate(byteCount, arenas.get());
        byteCounts.merge(memory.scope(), byteCount, Long::sum);
        return memory;
      }
    };
  }

  private void checkAggregatorLimit(Map<MemorySegment.Scope, Long> byteCounts, long newByteCount) {
    if (fitsLimit(byteCounts, newByteCount)) {
      return;
    }
    // A view that was replaced counts until it is collected.
    System.gc();
    if (!fitsLimit(byteCounts, newByteCount)) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("The records in the lookback exceed the worker's limit of %d MiB. A live or replay run"
                  + " keeps all of them: shorten the bar, the bar counts or max_age, or select keys")
              .formatted(maxAggregatorByteCount >> 20));
    }
  }

  private boolean fitsLimit(Map<MemorySegment.Scope, Long> byteCounts, long newByteCount) {
    return byteCounts.values().stream().reduce(newByteCount, Long::sum) <= maxAggregatorByteCount;
  }

  private MemorySegment allocate(long byteCount, Arena arena) {
    if (freeNativeByteCount.addAndGet(-byteCount) >= 0) {
      return arena
          .allocate(byteCount, Long.BYTES)
          .reinterpret(arena, _ -> freeNativeByteCount.addAndGet(byteCount));
    }
    freeNativeByteCount.addAndGet(byteCount);
    return scratchMemory.allocate(byteCount, Long.BYTES);
  }
}
