package io.fenceline.worker.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.concurrent.atomic.AtomicLong;

/** The memory outside the heap in which aggregators keep their recent records. Thread-safe. */
public final class ViewMemory {
  private final long maxByteCount;
  private final AtomicLong usedByteCount = new AtomicLong();

  public ViewMemory(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  public long getUsedByteCount() {
    return usedByteCount.get();
  }

  public Allocator openAllocator() {
    return new Allocator();
  }

  /** One aggregator's memory, which is valid until it is closed. */
  public final class Allocator implements SegmentAllocator, AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private long ownByteCount;

    @Override
    public synchronized MemorySegment allocate(long byteCount, long byteAlignment) {
      if (usedByteCount.addAndGet(byteCount) > maxByteCount) {
        usedByteCount.addAndGet(-byteCount);
        throw new FencelineException(
            ownByteCount + byteCount > maxByteCount
                ? ErrorCode.LIMIT_EXCEEDED
                : ErrorCode.OVERLOADED,
            ("The recent records of live or replay runs exceed the worker's limit of %d MiB. Select"
                    + " fewer keys or columns, or give the workers a larger heap")
                .formatted(maxByteCount >> 20));
      }
      ownByteCount += byteCount;
      return arena.allocate(byteCount, byteAlignment);
    }

    @Override
    public synchronized void close() {
      usedByteCount.addAndGet(-ownByteCount);
      ownByteCount = 0;
      arena.close();
    }
  }
}
