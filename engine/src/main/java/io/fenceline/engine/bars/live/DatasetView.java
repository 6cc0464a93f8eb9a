package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.FIRST_VALUE;
import static io.fenceline.engine.bars.live.PagePool.NO_PAGE;
import static io.fenceline.engine.bars.live.PagePool.ROWS_PER_PAGE;

import java.util.Arrays;
import java.util.List;

/**
 * The versions of one dataset's records that are known at one time: the recent ones and each key's
 * last ones in memory, and the others in a {@link RecordArchive}.
 *
 * <p>Invariant: after the expiry time, the pages hold every version that the archive lacks, and
 * every version of a key after its {@link #getCompleteAfterTime}. Scans may read the view
 * concurrently, but not while it changes.
 */
final class DatasetView {
  private static final int PREFETCH_ROW_COUNT = 6;

  private final List<String> columnNames;
  private final KeySelection selection;
  private final AggregatorStrings strings;
  private final PagePool pool;
  private RecordArchive archive;
  private long time;
  private long expiryTime;

  // Appending to a key and reading its newest rows use only dense arrays, not its KeyPages.
  private KeyPages[] pagesBySlot = {};
  private int[] lastPages = {};
  private long[] lastEventTimes = {};
  private long[] completeAfterTimes = {};
  private long defaultCompleteAfterTime;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching reads.
  private long prefetchResult;

  /** Creates a view as of {@code time} whose pages are empty. */
  DatasetView(
      ViewCoverage coverage,
      RecordArchive archive,
      long time,
      AggregatorContext context,
      AggregatorStrings strings) {
    this.archive = archive;
    this.time = time;
    this.strings = strings;
    columnNames = List.copyOf(coverage.columnNames());
    expiryTime = coverage.expiryTime();
    selection = context.keys().selectKeys(coverage.keys());
    pool = new PagePool(context.allocator(), FIRST_VALUE + columnNames.size());
    defaultCompleteAfterTime = archive.findMaxEventTime(time);
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  KeySelection getSelection() {
    return selection;
  }

  AggregatorStrings getStrings() {
    return strings;
  }

  PagePool getPool() {
    return pool;
  }

  RecordArchive getArchive() {
    return archive;
  }

  /** The new archive must have what the old one has after the expiry time. */
  void setArchive(RecordArchive newArchive) {
    archive = newArchive;
  }

  /** Returns the known time through which the archive is visible. */
  long getTime() {
    return time;
  }

  void setTime(long newTime) {
    time = newTime;
  }

  /** Returns the event time up to which no version is read. */
  long getExpiryTime() {
    return expiryTime;
  }

  void expireThrough(long newExpiryTime) {
    expiryTime = Math.max(expiryTime, newExpiryTime);
  }

  long getCompleteAfterTime(int slot) {
    return slot < completeAfterTimes.length ? completeAfterTimes[slot] : defaultCompleteAfterTime;
  }

  void setCompleteAfterTime(int slot, long eventTime) {
    reserveSlot(slot);
    completeAfterTimes[slot] = eventTime;
  }

  /**
   * States that the slots from {@code firstSlot} on have no archived row after {@code eventTime}.
   */
  void boundLaterSlots(int firstSlot, long eventTime) {
    reserveSlot(firstSlot);
    defaultCompleteAfterTime = Math.min(defaultCompleteAfterTime, eventTime);
    Arrays.fill(completeAfterTimes, firstSlot, lastPages.length, defaultCompleteAfterTime);
  }

  /** Frees the expired rows, and most of the archived ones up to {@code eventTime}. */
  void trimPages(long eventTime) {
    long archivedTime = Math.min(time, archive.getArchivedTime());
    for (int slot = 0; slot < lastPages.length; slot++) {
      long droppedTime = pagesBySlot[slot].trimPages(eventTime, archivedTime, expiryTime);
      completeAfterTimes[slot] = Math.max(completeAfterTimes[slot], droppedTime);
    }
  }

  /** Returns the minimum for a key without rows in memory. */
  long getLastEventTime(int slot) {
    return slot < lastEventTimes.length ? lastEventTimes[slot] : Long.MIN_VALUE;
  }

  /** Returns a key's last page that starts at or before {@code eventTime}, or {@code NO_PAGE}. */
  int findPage(int slot, long eventTime) {
    int page = slot < lastPages.length ? lastPages[slot] : NO_PAGE;
    return page == NO_PAGE || pool.getFirstEventTime(page) <= eventTime
        ? page
        : pagesBySlot[slot].findPage(eventTime);
  }

  /**
   * Tells whether a key has more than about {@code rowCount} versions in (afterTime, throughTime].
   */
  boolean hasMoreRows(int slot, long afterTime, long throughTime, int rowCount) {
    int pageCount =
        slot < lastPages.length
            ? pagesBySlot[slot].countPagesThrough(throughTime)
                - pagesBySlot[slot].countPagesThrough(afterTime)
            : 0;
    return archive.hasMoreRows(
        slot, afterTime, throughTime, time, rowCount - (long) pageCount * ROWS_PER_PAGE);
  }

  /** Adds versions of selected keys. One that is present is ignored. */
  void addVersions(int[] slots, long[] fields, int versionCount) {
    prefetchNextRows(slots, versionCount);
    for (int index = 0; index < versionCount; ) {
      reserveSlot(slots[index]);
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
          result += pool.getField(page, Math.max(0, rowCount - distance), EVENT_TIME);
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
        result += pool.getField(page, row, EVENT_TIME) + pool.getField(page, row, lastField);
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

  private void addToPages(int slot, long[] fields, int offset) {
    KeyPages pages = pagesBySlot[slot];
    if (fields[offset + EVENT_TIME] > lastEventTimes[slot]) {
      pages.appendPage(fields, offset);
      lastEventTimes[slot] = fields[offset + EVENT_TIME];
    } else {
      pages.insertVersion(fields, offset);
    }
    lastPages[slot] = pages.getLastPage();
  }

  private void reserveSlot(int newSlot) {
    int oldCount = lastPages.length;
    if (newSlot < oldCount) {
      return;
    }
    int slotCount = newSlot + 1 + oldCount / 2;
    pagesBySlot = Arrays.copyOf(pagesBySlot, slotCount);
    lastPages = Arrays.copyOf(lastPages, slotCount);
    lastEventTimes = Arrays.copyOf(lastEventTimes, slotCount);
    completeAfterTimes = Arrays.copyOf(completeAfterTimes, slotCount);
    for (int slot = oldCount; slot < slotCount; slot++) {
      pagesBySlot[slot] = new KeyPages(pool);
      lastPages[slot] = NO_PAGE;
      lastEventTimes[slot] = Long.MIN_VALUE;
      completeAfterTimes[slot] = defaultCompleteAfterTime;
    }
  }
}
