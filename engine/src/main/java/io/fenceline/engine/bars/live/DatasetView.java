package io.fenceline.engine.bars.live;

import io.fenceline.flow.plan.Input;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of one dataset's current view that a folder's aggregates can read. Not thread-safe. */
final class DatasetView {
  /**
   * Which rows and columns a view holds.
   *
   * @param expiryTime the exclusive lower bound of the event times
   * @param keys null for all keys
   */
  record Coverage(long expiryTime, List<String> columnNames, @Nullable Set<String> keys) {
    static final Coverage EMPTY = new Coverage(Long.MAX_VALUE, List.of(), Set.of());

    static Coverage of(Input input, long expiryTime, Set<String> columnNames) {
      return new Coverage(
          expiryTime,
          List.copyOf(columnNames),
          input.keys() == null ? null : Set.copyOf(input.keys()));
    }

    /**
     * Returns a coverage that includes both, and equals this one if this includes {@code other}.
     * New keys widen it to all keys, so that many narrow streams cause only one reload.
     */
    Coverage extend(Coverage other) {
      if (equals(EMPTY)) {
        return other;
      }
      boolean hasKeys = keys != null && other.keys != null && keys.containsAll(other.keys);
      return new Coverage(
          Math.min(expiryTime, other.expiryTime),
          Stream.concat(columnNames.stream(), other.columnNames.stream()).distinct().toList(),
          hasKeys ? keys : null);
    }
  }

  private final IntPredicate keyFilter;
  private final PagePool pool;
  private final VersionBuffer buffer;
  private Coverage coverage;
  private @Nullable KeyRecords[] recordsBySlot = {};

  DatasetView(Coverage coverage, ShardKeys keys, SegmentAllocator allocator) {
    this.coverage = coverage;
    keyFilter = keys.createFilter(coverage.keys);
    int fieldCount = KeyRecords.FIRST_VALUE + coverage.columnNames.size();
    pool = new PagePool(allocator, fieldCount);
    buffer = new VersionBuffer(fieldCount, this::applyVersion);
  }

  boolean includesSlot(int slot) {
    return keyFilter.test(slot);
  }

  Coverage getCoverage() {
    return coverage;
  }

  PagePool getPool() {
    return pool;
  }

  /** Lets the view drop the rows at or before {@code time}. */
  void expireThrough(long time) {
    coverage = new Coverage(time, coverage.columnNames, coverage.keys);
  }

  @Nullable KeyRecords findRecords(int slot) {
    return slot < recordsBySlot.length ? recordsBySlot[slot] : null;
  }

  /** Adds a version that is inside the coverage. It is readable after the next {@link #flush}. */
  void addVersion(int slot, long[] fields) {
    buffer.addVersion(slot, fields);
  }

  void flush() {
    buffer.flush();
  }

  private void applyVersion(int slot, long[] fields) {
    KeyRecords records = findRecords(slot);
    if (records == null) {
      if (slot >= recordsBySlot.length) {
        recordsBySlot = Arrays.copyOf(recordsBySlot, 2 * slot + 1);
      }
      records = new KeyRecords(pool);
      recordsBySlot[slot] = records;
    }
    records.applyVersion(fields, coverage.expiryTime);
  }
}
