package io.fenceline.worker.bars;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.worker.memory.CacheKey;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.HostFile;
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
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a worker's readers pin and read in place: those of the {@link HostCache}, and
 * private ones in native memory for which that has no room.
 *
 * <p>Private blocks are evicted by Greedy-Dual-Size-Frequency, which takes the unpinned block that
 * saves the least time for each byte, and ages all others. Each has its own arena, so a read after
 * its release throws instead of returning other bytes. Thread-safe.
 */
final class BlockMemory {
  /** Covers a block's objects on the heap, and so bounds their number. */
  private static final int MIN_BLOCK_BYTE_COUNT = 16 << 10;

  /** A transfer takes this long, and a nanosecond for each byte. */
  private static final long TRANSFER_LATENCY_NANOS = 200_000;

  /** Nothing signals that another worker has released its blocks. */
  private static final long MAX_POLL_NANOS = 100_000_000;

  private final HostCache host;
  private final int hostWorkerCount;
  private final long shareByteCount;
  private final Duration maxWait;
  private final Executor releaser;
  private final Map<ContentHash, PrivateEntry> entries = new HashMap<>();
  private final NavigableSet<PrivateEntry> unpinnedEntries =
      new TreeSet<>(
          Comparator.<PrivateEntry>comparingDouble(entry -> entry.priority)
              .thenComparingLong(entry -> entry.releaseNumber));

  private long byteCount;
  private long unpinnedByteCount;

  /** The evicted blocks that the releaser has yet to free. */
  private long releasingByteCount;

  private long releaseCount;

  /** The priority of the last evicted block. */
  private double basePriority;

  /** A block that is valid while it is pinned. */
  sealed interface Entry {
    BarBlock block();

    long checksum();
  }

  /** A block that all workers of the host can map. */
  record SharedEntry(HostFile file) implements Entry {
    @Override
    public BarBlock block() {
      return file.decodeContent(BarBlock.class, BarBlock::fromMemory);
    }

    @Override
    public long checksum() {
      return file.getChecksum();
    }
  }

  private static final class PrivateEntry implements Entry {
    private final ContentHash id;
    private final BarBlock block;
    private final long checksum;
    private final Arena arena;
    private final long costNanos;
    private int pinCount;
    private int useCount;
    private double priority;
    private long releaseNumber;

    private PrivateEntry(ContentHash id, Arena arena, MemorySegment memory, long costNanos) {
      this.id = id;
      this.arena = arena;
      this.costNanos = costNanos;
      block = BarBlock.fromMemory(memory);
      checksum = MappedCopy.computeChecksum(memory);
    }

    @Override
    public BarBlock block() {
      return block;
    }

    @Override
    public long checksum() {
      return checksum;
    }

    private long getWeight() {
      return computeWeight(block.getByteCount());
    }
  }

  /** The blocks that one reader uses. A block that arrives after {@link #close} is not pinned. */
  final class Pins implements AutoCloseable {
    private final List<PrivateEntry> pinnedEntries = new ArrayList<>();
    private final List<HostFile> pinnedFiles = new ArrayList<>();
    private boolean isClosed;
    private long closeNanos;

    /** Pins and returns a block, or returns null unless this worker has used it. Never blocks. */
    @Nullable Entry pinBlock(ContentHash id) {
      HostFile file = host.findMappedFile(createKey(id));
      if (file != null) {
        return pinEntry(new SharedEntry(file));
      }
      synchronized (BlockMemory.this) {
        Entry entry = entries.get(id);
        return entry == null ? null : pinEntry(entry);
      }
    }

    /** As {@link #pinBlock}, but it also maps the blocks of the host's other workers. */
    @Nullable Entry loadBlock(ContentHash id) {
      HostFile file = host.findFile(createKey(id));
      return file == null ? pinBlock(id) : pinEntry(new SharedEntry(file));
    }

    /** A private entry must be pinned by another reader, or be in memory under the same lock. */
    Entry pinEntry(Entry entry) {
      synchronized (BlockMemory.this) {
        if (isClosed) {
          return entry;
        }
        switch (entry) {
          case SharedEntry(HostFile file) -> {
            pinnedFiles.add(file);
            host.pinFile(file);
          }
          case PrivateEntry own -> {
            pinnedEntries.add(own);
            own.useCount++;
            if (own.pinCount++ == 0 && unpinnedEntries.remove(own)) {
              unpinnedByteCount -= own.getWeight();
            }
          }
        }
        return entry;
      }
    }

    /** Throws if a shared block has changed. Call it after reading, and before using the result. */
    void verifyBlocks() {
      List<HostFile> files;
      synchronized (BlockMemory.this) {
        files = List.copyOf(pinnedFiles);
      }
      if (!files.stream().allMatch(HostFile::isIntact)) {
        throw new FencelineException(
            ErrorCode.BLOB_UNAVAILABLE, "Another process has changed a shared block");
      }
    }

    /** Tells whether the host's readers together leave room to pin blocks ahead of need. */
    boolean allowsReadAhead(BlockPriority priority) {
      long sharedByteCount = host.getPinnedByteCount() / hostWorkerCount;
      return !host.isOverfull()
          && getPinnedPrivateByteCount() + sharedByteCount
              < (priority.isLong() ? shareByteCount / 2 : shareByteCount);
    }

    boolean isClosedFor(Duration duration) {
      synchronized (BlockMemory.this) {
        return isClosed && System.nanoTime() - closeNanos >= duration.toNanos();
      }
    }

    @Override
    public void close() {
      synchronized (BlockMemory.this) {
        isClosed = true;
        closeNanos = System.nanoTime();
        pinnedFiles.forEach(host::unpinFile);
        pinnedFiles.clear();
        pinnedEntries.forEach(BlockMemory.this::unpinEntry);
        pinnedEntries.clear();
        evictEntries(0);
        BlockMemory.this.notifyAll();
      }
    }
  }

  /**
   * {@code shareByteCount} limits the private blocks plus one worker's part of {@code host}. Pinned
   * blocks can exceed it by half. Past that, a new block waits for up to {@code maxWait}. {@code
   * releaser} closes arenas, which waits for all threads to respond. A new private block also waits
   * while the releaser's backlog exceeds half of {@code shareByteCount}.
   */
  BlockMemory(
      HostCache host,
      int hostWorkerCount,
      long shareByteCount,
      Duration maxWait,
      Executor releaser) {
    this.host = host;
    this.hostWorkerCount = hostWorkerCount;
    this.shareByteCount = shareByteCount;
    this.maxWait = maxWait;
    this.releaser = releaser;
  }

  Pins openPins() {
    return new Pins();
  }

  /**
   * Copies in a block, and pins it in {@code pins}, which must be open.
   *
   * @param costNanos the time that its computation took, or 0 if it was fetched
   */
  Entry addBlock(ContentHash id, MemorySegment content, long costNanos, Pins pins) {
    long transferNanos = TRANSFER_LATENCY_NANOS + content.byteSize();
    // A scan takes about as long as a transfer, but needs its segments too.
    HostFile file = host.writeFile(createKey(id), content, 2 + costNanos / transferNanos);
    return file != null
        ? pins.pinEntry(new SharedEntry(file))
        : addPrivateBlock(id, content, Math.max(costNanos, transferNanos), pins);
  }

  @SuppressWarnings("MustBeClosedChecker") // Eviction closes the arena.
  private Entry addPrivateBlock(ContentHash id, MemorySegment content, long costNanos, Pins pins) {
    long weight = computeWeight(content.byteSize());
    reserveBytes(weight);
    Arena arena = Arena.ofShared();
    PrivateEntry entry;
    try {
      MemorySegment copy = arena.allocateFrom(JAVA_BYTE, content, JAVA_BYTE, 0, content.byteSize());
      entry = new PrivateEntry(id, arena, copy, costNanos);
    } catch (RuntimeException | Error e) {
      freeArena(arena, weight);
      throw e;
    }
    synchronized (this) {
      PrivateEntry existing = entries.putIfAbsent(id, entry);
      if (existing != null) {
        freeArena(arena, weight);
        entry = existing;
      }
      return pins.pinEntry(entry);
    }
  }

  synchronized long getPrivateByteCount() {
    return byteCount;
  }

  long getPinnedByteCount() {
    return getPinnedPrivateByteCount() + host.getPinnedByteCount();
  }

  private synchronized long getPinnedPrivateByteCount() {
    return byteCount - unpinnedByteCount;
  }

  /** Returns the private blocks plus this worker's part of the host's files. */
  private long getUsedByteCount() {
    return byteCount + host.getResidentByteCount() / hostWorkerCount;
  }

  /** Forgets all blocks. Those that are pinned stay valid for their readers. */
  void clear() {
    host.deleteFiles(CacheKey.Kind.BLOCK);
    synchronized (this) {
      while (!unpinnedEntries.isEmpty()) {
        evictFirstEntry();
      }
      entries.clear();
    }
  }

  private synchronized void reserveBytes(long weight) {
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    // A slow releaser delays the block, but never fails it.
    while (releasingByteCount > shareByteCount / 2 && System.nanoTime() - deadlineNanos < 0) {
      awaitChange(deadlineNanos);
    }
    deadlineNanos = System.nanoTime() + maxWait.toNanos();
    for (evictEntries(weight);
        getUsedByteCount() + weight > shareByteCount * 3 / 2;
        evictEntries(weight)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new FencelineException(
            ErrorCode.OVERLOADED,
            "The blocks in use take %d MiB, and leave no room for %d MiB more. Shorten the lookback or raise --worker-heap"
                .formatted(getUsedByteCount() >> 20, Math.ceilDiv(weight, 1 << 20)));
      }
      awaitChange(deadlineNanos);
    }
    byteCount += weight;
  }

  private synchronized void awaitChange(long deadlineNanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(
          this, Math.min(MAX_POLL_NANOS, deadlineNanos - System.nanoTime()));
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }

  private void unpinEntry(PrivateEntry entry) {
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
    while (!unpinnedEntries.isEmpty() && getUsedByteCount() + neededByteCount > shareByteCount) {
      evictFirstEntry();
    }
  }

  private void evictFirstEntry() {
    PrivateEntry entry = unpinnedEntries.removeFirst();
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

  private static CacheKey createKey(ContentHash id) {
    return new CacheKey(CacheKey.Kind.BLOCK, id);
  }

  private static long computeWeight(long blockByteCount) {
    return Math.max(blockByteCount, MIN_BLOCK_BYTE_COUNT);
  }
}
