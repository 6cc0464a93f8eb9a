package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentStatistics;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A segment of a {@link RecordArchive}, which is open only while it is in use. Thread-safe. */
final class ArchivedSegment {
  /** {@code keyIndexes} has, for each slot, the segment's index of the key plus 1, or 0. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Content(Segment segment, int[] keyIndexes) {
    /** Returns -1 if the key has no row. */
    int findKeyIndex(int slot) {
      return slot < keyIndexes.length ? keyIndexes[slot] - 1 : -1;
    }
  }

  final SegmentStatistics statistics;
  private final Supplier<Segment> loader;
  private final AggregatorKeys keys;
  private volatile @Nullable Content content;

  /** The calls of {@link #endReads} since the last read. */
  private volatile int idleCount;

  ArchivedSegment(SegmentStatistics statistics, Supplier<Segment> loader, AggregatorKeys keys) {
    this.statistics = statistics;
    this.loader = loader;
    this.keys = keys;
  }

  /** Loads it if necessary, and so assigns slots to its keys. */
  Content getContent() {
    if (idleCount != 0) {
      idleCount = 0;
    }
    Content loaded = content;
    return loaded == null ? loadContent() : loaded;
  }

  /**
   * Throws if a read since the last call may have seen damaged bytes. Closes the segment after
   * {@code maxIdleCount} calls without a read, and returns the bytes that stay open. No read may be
   * in progress.
   */
  long endReads(int maxIdleCount) {
    Content loaded = content;
    if (loaded == null) {
      return 0;
    }
    int count = idleCount;
    if (count == 0) {
      loaded.segment.verifyReads();
    }
    idleCount = count + 1;
    if (count >= maxIdleCount) {
      content = null;
      MemorySegment memory = loaded.segment.getMemory();
      if (memory.isMapped()) {
        // The worker's cache keeps it mapped, and its pages would count as the process's memory.
        memory.unload();
      }
      return 0;
    }
    return loaded.segment.getMemory().byteSize();
  }

  private synchronized Content loadContent() {
    Content loaded = content;
    if (loaded == null) {
      Segment segment = loader.get();
      int[] slots;
      try {
        slots = keys.resolveSlots(segment.getKeys());
      } finally {
        segment.verifyReads();
      }
      int[] keyIndexes = new int[Arrays.stream(slots).max().orElse(-1) + 1];
      for (int index = 0; index < slots.length; index++) {
        if (slots[index] != AggregatorKeys.NO_SLOT) {
          keyIndexes[slots[index]] = index + 1;
        }
      }
      loaded = new Content(segment, keyIndexes);
      content = loaded;
    }
    return loaded;
  }
}
