package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.engine.bars.block.BarBlock;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Blocks in native memory, which readers pin and read in place.
 *
 * <p>Eviction is Greedy-Dual-Size-Frequency: it takes the unpinned block that saves the least time
 * for each byte, and ages all others. Each block has its own arena, so a read after its release
 * throws instead of returning other bytes. Thread-safe.
 */
final class BlockMemory {
  /** Covers a block's objects on the heap, and so bounds their number. */
  private static final int MIN_BLOCK_BYTE_COUNT = 16 << 10;

  private final long maxByteCount;
  private final Duration maxWait;
  private final Executor releaser;
  private final Map<ContentHash, Entry> entries = new HashMap<>();
  private final NavigableSet<Entry> unpinnedEntries =
      new TreeSet<>(
          Comparator.<Entry>comparingDouble(entry -> entry.priority)
              .thenComparingLong(entry -> entry.releaseNumber));

  private long byteCount;
  private long unpinnedByteCount;

  /** The evicted blocks that the releaser has yet to free. */
  private long releasingByteCount;

  private long releaseCount;

  /** The priority of the last evicted block. */
  private double basePriority;

  /** A block that is valid while it is pinned. */
  static final class Entry {
    final ContentHash id;
    final BarBlock block;
    final long checksum;
    private final Arena arena;
    private final long costNanos;
    private int pinCount;
    private int useCount;
    private double priority;
    private long releaseNumber;

    private Entry(ContentHash id, Arena arena, MemorySegment memory, long costNanos) {
      this.id = id;
      this.arena = arena;
      this.costNanos = costNanos;
      block = BarBlock.fromMemory(memory);
      checksum = MappedCopy.computeChecksum(memory);
    }

    private long getWeight() {
      return computeWeight(block.getByteCount());
    }
  }

  /** The blocks that one reader uses. A block that arrives after {@link #close} is not pinned. */
  final class Pins implements AutoCloseable {
    private final List<Entry> pinnedEntries = new ArrayList<>();
    private boolean isClosed;

    /** Pins and returns a block, or returns null if it is not in memory. */
    @Nullable Entry pinBlock(ContentHash id) {
      synchronized (BlockMemory.this) {
        Entry entry = entries.get(id);
        if (entry != null) {
          pinEntry(entry);
        }
        return entry;
      }
    }

    /** {@code entry} must be pinned by another reader, or be in memory under the same lock. */
    void pinEntry(Entry entry) {
      synchronized (BlockMemory.this) {
        if (!isClosed) {
          pinnedEntries.add(entry);
          entry.useCount++;
          if (entry.pinCount++ == 0 && unpinnedEntries.remove(entry)) {
            unpinnedByteCount -= entry.getWeight();
          }
        }
      }
    }

    /** Tells whether the worker's readers together leave room to pin blocks ahead of need. */
    boolean allowsReadAhead(BlockPriority priority) {
      return getPinnedByteCount() < (priority.isLong() ? maxByteCount / 2 : maxByteCount);
    }

    @Override
    public void close() {
      synchronized (BlockMemory.this) {
        isClosed = true;
        pinnedEntries.forEach(BlockMemory.this::unpinEntry);
        pinnedEntries.clear();
        evictEntries(0);
        BlockMemory.this.notifyAll();
      }
    }
  }

  /**
   * Pinned blocks can exceed {@code maxByteCount} by half. Past that, a new block waits for up to
   * {@code maxWait}. {@code releaser} closes arenas, which waits for all threads to respond. A new
   * block also waits while the releaser's backlog exceeds half of {@code maxByteCount}.
   */
  BlockMemory(long maxByteCount, Duration maxWait, Executor releaser) {
    this.maxByteCount = maxByteCount;
    this.maxWait = maxWait;
    this.releaser = releaser;
  }

  Pins openPins() {
    return new Pins();
  }

  /**
   * Adds the block that {@code reader} allocates, and pins it in {@code pins}, which must be open.
   *
   * @param costNanos the time that it would take to get the block again
   */
  @SuppressWarnings("MustBeClosedChecker") // Eviction closes the arena.
  Entry addBlock(
      ContentHash id,
      long blockByteCount,
      long costNanos,
      Function<Arena, MemorySegment> reader,
      Pins pins) {
    long weight = computeWeight(blockByteCount);
    reserveBytes(weight);
    Arena arena = Arena.ofShared();
    Entry entry;
    try {
      entry = new Entry(id, arena, reader.apply(arena), costNanos);
    } catch (RuntimeException | Error e) {
      freeArena(arena, weight);
      throw e;
    }
    synchronized (this) {
      Entry existing = entries.putIfAbsent(id, entry);
      if (existing != null) {
        freeArena(arena, weight);
        entry = existing;
      }
      pins.pinEntry(entry);
      return entry;
    }
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized long getPinnedByteCount() {
    return byteCount - unpinnedByteCount;
  }

  synchronized boolean isNearlyFull() {
    return byteCount > maxByteCount * 3 / 4;
  }

  /** Forgets all blocks. Those that are pinned stay valid for their readers. */
  synchronized void clear() {
    while (!unpinnedEntries.isEmpty()) {
      evictFirstEntry();
    }
    entries.clear();
  }

  private synchronized void reserveBytes(long weight) {
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    // A slow releaser delays the block, but never fails it.
    while (releasingByteCount > maxByteCount / 2 && System.nanoTime() - deadlineNanos < 0) {
      awaitChange(deadlineNanos);
    }
    deadlineNanos = System.nanoTime() + maxWait.toNanos();
    for (evictEntries(weight); byteCount + weight > maxByteCount * 3 / 2; evictEntries(weight)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new FencelineException(
            ErrorCode.OVERLOADED,
            "The blocks in use take %d MiB, and leave no room for %d MiB more. Shorten the lookback or raise --worker-heap"
                .formatted(byteCount >> 20, Math.ceilDiv(weight, 1 << 20)));
      }
      awaitChange(deadlineNanos);
    }
    byteCount += weight;
  }

  private synchronized void awaitChange(long deadlineNanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }

  private void unpinEntry(Entry entry) {
    if (--entry.pinCount > 0) {
      return;
    }
    if (!entry.equals(entries.get(entry.id))) {
      freeArena(entry.arena, entry.getWeight());
      return;
    }
    entry.priority = basePriority + (double) entry.useCount * entry.costNanos / entry.getWeight();
    entry.releaseNumber = releaseCount++;
    unpinnedEntries.add(entry);
    unpinnedByteCount += entry.getWeight();
  }

  private void evictEntries(long neededByteCount) {
    while (byteCount + neededByteCount > maxByteCount && !unpinnedEntries.isEmpty()) {
      evictFirstEntry();
    }
  }

  private void evictFirstEntry() {
    Entry entry = unpinnedEntries.removeFirst();
    basePriority = entry.priority;
    unpinnedByteCount -= entry.getWeight();
    entries.remove(entry.id);
    freeArena(entry.arena, entry.getWeight());
  }

  private synchronized void freeArena(Arena arena, long weight) {
    byteCount -= weight;
    releasingByteCount += weight;
    releaser.execute(() -> {
      try {
        arena.close();
      } finally {
        recordRelease(weight);
      }
    });
  }

  private synchronized void recordRelease(long weight) {
    releasingByteCount -= weight;
    notifyAll();
  }

  private static long computeWeight(long blockByteCount) {
    return Math.max(blockByteCount, MIN_BLOCK_BYTE_COUNT);
  }
}
