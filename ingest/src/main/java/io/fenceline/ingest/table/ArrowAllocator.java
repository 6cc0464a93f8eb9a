package io.fenceline.ingest.table;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.memory.AllocationListener;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferManager;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.memory.ReferenceManager;
import org.apache.arrow.memory.RootAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The native memory of one Arrow reader. The library leaks the buffers of a batch that it fails to
 * load, so closing releases whatever remains. Not thread-safe.
 */
final class ArrowAllocator extends RootAllocator {
  /** Bounds the record batches that all readers hold. */
  private static final long MAX_TOTAL_BYTE_COUNT = 4L << 30;

  private static final AtomicLong TOTAL_BYTE_COUNT = new AtomicLong();
  private static final AllocationListener TOTAL_LIMIT =
      new AllocationListener() {
        @Override
        public void onPreAllocation(long byteCount) {
          if (byteCount < 0 || byteCount > MAX_TOTAL_BYTE_COUNT - TOTAL_BYTE_COUNT.get()) {
            throw new OutOfMemoryException(
                "a buffer of %d bytes would take the open record batches beyond %d bytes"
                    .formatted(byteCount, MAX_TOTAL_BYTE_COUNT));
          }
        }

        @Override
        public void onAllocation(long byteCount) {
          TOTAL_BYTE_COUNT.addAndGet(byteCount);
        }

        @Override
        public void onRelease(long byteCount) {
          TOTAL_BYTE_COUNT.addAndGet(-byteCount);
        }
      };

  private final List<ReferenceManager> allocations = new ArrayList<>();
  private int pruneThreshold;

  ArrowAllocator() {
    super(TOTAL_LIMIT, MAX_TOTAL_BYTE_COUNT);
  }

  static long getTotalByteCount() {
    return TOTAL_BYTE_COUNT.get();
  }

  @Override
  public ArrowBuf buffer(long byteCount, @Nullable BufferManager manager) {
    if (allocations.size() > pruneThreshold) {
      allocations.removeIf(allocation -> allocation.getRefCount() == 0);
      pruneThreshold = 2 * allocations.size();
    }
    ArrowBuf buffer = super.buffer(byteCount, manager);
    if (byteCount > 0) {
      allocations.add(buffer.getReferenceManager());
    }
    return buffer;
  }

  @Override
  public synchronized void close() {
    for (ReferenceManager allocation : allocations) {
      if (allocation.getRefCount() > 0) {
        allocation.release(allocation.getRefCount());
      }
    }
    super.close();
  }
}
