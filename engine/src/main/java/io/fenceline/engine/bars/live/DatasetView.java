package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.NO_PAGE;
import static io.fenceline.engine.bars.live.PagePool.ROWS_PER_PAGE;

import io.fenceline.flow.plan.Input;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The known versions of one dataset's records that an aggregator's aggregates can read. Appending
 * to a key and reading its newest rows use only dense arrays, not its {@link KeyPages}. Scans may
 * read it concurrently, but not while it changes.
 */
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

    Coverage withExpiryTime(long time) {
      return new Coverage(time, columnNames, keys);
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

  private static final int PREFETCH_ROW_COUNT = 6;
  private static final int SWEPT_KEY_COUNT = 16;

  private final KeySelection selection;
  private final PagePool pool;
  private Coverage coverage;
  private KeyPages[] pagesBySlot = {};
  private int[] lastPages = {};
  private long[] lastEventTimes = {};
  private int sweptSlot;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching reads.
  private long prefetchResult;

  DatasetView(Coverage coverage, AggregatorKeys keys, SegmentAllocator allocator) {
    this.coverage = coverage;
    selection = keys.selectKeys(coverage.keys);
    pool = new PagePool(allocator, PagePool.FIRST_VALUE + coverage.columnNames.size());
  }

  boolean includesSlot(int slot) {
    return selection.contains(slot);
  }

  Coverage getCoverage() {
    return coverage;
  }

  PagePool getPool() {
    return pool;
  }

  /**
   * Lets the view drop the rows at or before {@code time}. A key frees its pages when it needs a
   * new one, and each call sweeps a few keys, because some never do.
   */
  void expireThrough(long time) {
    coverage = coverage.withExpiryTime(Math.max(time, coverage.expiryTime));
    for (int count = Math.min(SWEPT_KEY_COUNT, pagesBySlot.length); count > 0; count--) {
      sweptSlot = (sweptSlot + 1) % pagesBySlot.length;
      pagesBySlot[sweptSlot].releaseExpiredPages(coverage.expiryTime);
    }
  }

  /** Returns the minimum for a key without rows. */
  long getLastEventTime(int slot) {
    return slot < lastEventTimes.length ? lastEventTimes[slot] : Long.MIN_VALUE;
  }

  /** Returns a key's last page that starts at or before {@code time}, or {@code NO_PAGE}. */
  int findPage(int slot, long time) {
    int page = slot < lastPages.length ? lastPages[slot] : NO_PAGE;
    return page == NO_PAGE || pool.getFirstEventTime(page) <= time
        ? page
        : pagesBySlot[slot].findPage(time);
  }

  /** Adds versions that are inside the coverage. */
  void addVersions(int[] slots, long[] fields, int versionCount) {
    prefetchNextRows(slots, versionCount);
    for (int index = 0; index < versionCount; ) {
      if (slots[index] >= lastPages.length) {
        addSlots(2 * slots[index] + 1);
      }
      int count = appendToLastPage(slots, fields, index, versionCount);
      if (count == 0) {
        addToPages(slots[index], fields, index * pool.getFieldCount());
      }
      index += Math.max(1, count);
    }
  }

  /** Loads the newest rows of some keys into the CPU cache, if they are after {@code afterTime}. */
  void prefetchLastRows(int[] slots, int count, long afterTime) {
    long result = 0;
    for (int index = 0; index < count; index++) {
      if (getLastEventTime(slots[index]) > afterTime) {
        int page = lastPages[slots[index]];
        int rowCount = pool.getRowCount(page);
        result += pool.getFirstEventTime(page) + pool.getPreviousPage(page);
        for (int distance = 1; distance <= PREFETCH_ROW_COUNT; distance++) {
          result += pool.prefetchField(page, Math.max(0, rowCount - distance), EVENT_TIME);
        }
      }
    }
    prefetchResult = result;
  }

  /** Reads where the keys' next rows go. These reads are independent, so their misses overlap. */
  private void prefetchNextRows(int[] slots, int count) {
    long result = 0;
    int previousSlot = -1;
    int lastField = pool.getFieldCount() - 1;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      if (slot != previousSlot && slot < lastPages.length && lastPages[slot] != NO_PAGE) {
        previousSlot = slot;
        int page = lastPages[slot];
        int row = Math.min(pool.getRowCount(page), ROWS_PER_PAGE - 1);
        result +=
            pool.prefetchField(page, row, EVENT_TIME) + pool.prefetchField(page, row, lastField);
      }
    }
    prefetchResult = result;
  }

  /** Appends versions while they have one key, ascend and fit its page, and returns their count. */
  private int appendToLastPage(int[] slots, long[] fields, int from, int to) {
    int slot = slots[from];
    int page = lastPages[slot];
    int freeRowCount = page == NO_PAGE ? 0 : ROWS_PER_PAGE - pool.getRowCount(page);
    int fieldCount = pool.getFieldCount();
    int end = from;
    while (end < Math.min(to, from + freeRowCount)
        && slots[end] == slot
        && fields[end * fieldCount + EVENT_TIME] > lastEventTimes[slot]) {
      lastEventTimes[slot] = fields[end++ * fieldCount + EVENT_TIME];
    }
    if (end > from) {
      pool.appendRows(page, fields, from * fieldCount, end - from);
    }
    return end - from;
  }

  /** Reports the event time of each of a key's versions that became known after {@code time}. */
  void listChangedTimes(int slot, long time, LongConsumer consumer) {
    int fieldCount = pool.getFieldCount();
    long[] fields = new long[ROWS_PER_PAGE * fieldCount];
    int page = findPage(slot, Long.MAX_VALUE);
    for (; page != NO_PAGE; page = pool.getPreviousPage(page)) {
      int rowCount = pool.readRows(page, coverage.expiryTime, Long.MAX_VALUE, fields, 0);
      for (int row = 0; row < rowCount; row++) {
        if (fields[row * fieldCount + KNOWN_TIME] > time) {
          consumer.accept(fields[row * fieldCount + EVENT_TIME]);
        }
      }
    }
  }

  private void addToPages(int slot, long[] fields, int offset) {
    KeyPages pages = pagesBySlot[slot];
    if (fields[offset + EVENT_TIME] > lastEventTimes[slot]) {
      pages.appendPage(fields, offset, coverage.expiryTime);
      lastEventTimes[slot] = fields[offset + EVENT_TIME];
    } else {
      pages.insertVersion(fields, offset, coverage.expiryTime);
    }
    lastPages[slot] = pages.getLastPage();
  }

  private void addSlots(int slotCount) {
    int oldCount = lastPages.length;
    pagesBySlot = Arrays.copyOf(pagesBySlot, slotCount);
    lastPages = Arrays.copyOf(lastPages, slotCount);
    lastEventTimes = Arrays.copyOf(lastEventTimes, slotCount);
    for (int slot = oldCount; slot < slotCount; slot++) {
      pagesBySlot[slot] = new KeyPages(pool);
      lastPages[slot] = NO_PAGE;
      lastEventTimes[slot] = Long.MIN_VALUE;
    }
  }
}
