package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.memory.CachedFile;
import io.fenceline.worker.memory.DiskCache;
import io.fenceline.worker.task.BatchThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The blocks on a worker's disk. One thread writes them in the background, and omits those that
 * have left the memory by then, so no computation waits for the disk. Thread-safe.
 */
final class BlockFiles implements AutoCloseable {
  /** 10 MB/s. A store can be on the same disk, and its syncs wait behind all dirty pages. */
  private static final long WRITE_NANOS_PER_BYTE = 100;

  private final DiskCache disk;
  private final BlockMemory memory;
  private final Duration writeDelay;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(BatchThreads.createFactory("block-writer-"));

  /** {@code writeDelay} keeps a write from competing with the run that needed the block. */
  BlockFiles(DiskCache disk, BlockMemory memory, Duration writeDelay) {
    this.disk = disk;
    this.memory = memory;
    this.writeDelay = writeDelay;
  }

  /** Estimates the time to read a block from a disk or from another worker. */
  static long estimateTransferNanos(long byteCount) {
    return 200_000 + byteCount;
  }

  /** Saves a computed block if that costs less than its computation did. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write only loses the copy.
  void offerBlock(Entry entry, long costNanos) {
    ContentHash id = entry.id;
    if (costNanos > estimateTransferNanos(entry.block.getByteCount())) {
      long delayNanos = memory.isNearlyFull() ? 0 : writeDelay.toNanos();
      writer.schedule(() -> writeBlock(id), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Loads and pins a block, or returns null if the disk has no intact copy. */
  @Nullable Entry loadBlock(ContentHash id, Pins pins) {
    CachedFile file = disk.findFile(createKey(id)).orElse(null);
    if (file == null) {
      return null;
    }
    long byteCount = file.getByteCount();
    try {
      return memory.addBlock(
          id, byteCount, estimateTransferNanos(byteCount), arena -> readFile(file, arena), pins);
    } catch (UncheckedIOException | FencelineException e) {
      if (FencelineException.from(e).getErrorCode() == ErrorCode.OVERLOADED) {
        throw e;
      }
      disk.discardFile(file, e);
      return null;
    }
  }

  void clear() {
    disk.removeFiles(DiskCache.Kind.BLOCK);
  }

  @Override
  public void close() {
    writer.shutdownNow();
  }

  private void writeBlock(ContentHash id) {
    long byteCount = 0;
    try (Pins pins = memory.openPins()) {
      Entry entry = pins.pinBlock(id);
      if (entry != null && disk.findFile(createKey(id)).isEmpty()) {
        disk.writeFile(createKey(id), entry.block.getMemory(), entry.checksum);
        byteCount = entry.block.getByteCount();
      }
    }
    LockSupport.parkNanos(byteCount * WRITE_NANOS_PER_BYTE);
  }

  private static MemorySegment readFile(CachedFile file, Arena arena) {
    MemorySegment content = arena.allocate(file.getByteCount(), Long.BYTES);
    try {
      file.readContent(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content;
  }

  private static DiskCache.Key createKey(ContentHash id) {
    return new DiskCache.Key(DiskCache.Kind.BLOCK, id);
  }
}
