package io.fenceline.engine.bars.live;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;

/**
 * Pages of record versions outside the heap. A row's 64-bit fields are adjacent, because a feed
 * batch has one or two rows for each key: an append then misses the cache once, not once a field.
 * Released pages are reused, so the memory stays at its high-water mark.
 *
 * <p>Reads may run concurrently, but not with a change.
 */
final class PagePool {
  // Rows are ordered by these four fields.
  static final int EVENT_TIME = 0;
  static final int RECORD_ID = 1;
  static final int KNOWN_TIME = 2;
  static final int ORDINAL_AND_FLAGS = 3;
  static final int FIRST_VALUE = 4;

  static final int DELETED = 1;

  /** The key's next row is a later version of the same record. */
  static final int SUPERSEDED = 2;

  static final int ORDINAL_SHIFT = 2;
  static final int NO_PAGE = -1;
  static final int ROWS_PER_PAGE = 32;

  private static final int SLAB_SHIFT = 12;
  private static final int PAGES_PER_SLAB = 1 << SLAB_SHIFT;

  /** The first slab grows by this factor up to the full size, so few rows take little memory. */
  private static final int GROWTH_FACTOR = 8;

  private final SegmentAllocator allocator;
  private final int fieldCount;
  private final IntArrayList freePages = new IntArrayList();

  /** The fields of the rows that {@link #removeRowsFrom} removed last. */
  private final long[] removedFields;

  private MemorySegment[] slabs = {};
  private int pageCount;
  private byte[] rowCounts = {};
  private int[] previousPages = {};

  /** Each page's first event time, so that a search reads only one page. */
  private long[] firstEventTimes = {};

  PagePool(SegmentAllocator allocator, int fieldCount) {
    this.allocator = allocator;
    this.fieldCount = fieldCount;

    removedFields = new long[ROWS_PER_PAGE * fieldCount];
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Returns an empty page whose rows will follow those of {@code previousPage}. */
  int allocatePage(int previousPage) {
    if (freePages.isEmpty()) {
      addPages();
    }
    int page = freePages.popInt();
    previousPages[page] = previousPage;

    return page;
  }

  void releasePage(int page) {
    rowCounts[page] = 0;
    freePages.add(page);
  }

  int getRowCount(int page) {
    return rowCounts[page];
  }

  long getFirstEventTime(int page) {
    return firstEventTimes[page];
  }

  int getPreviousPage(int page) {
    return previousPages[page];
  }

  void setPreviousPage(int page, int previousPage) {
    previousPages[page] = previousPage;
  }

  int getUsedPageCount() {
    return pageCount - freePages.size();
  }

  long getUsedByteCount() {
    return (long) Long.BYTES * ROWS_PER_PAGE * fieldCount * getUsedPageCount();
  }

  long getField(int page, int row, int field) {
    return getSlab(page).get(JAVA_LONG_UNALIGNED, getOffset(page, row, field));
  }

  void markSuperseded(int page, int row) {
    long flags = getField(page, row, ORDINAL_AND_FLAGS) | SUPERSEDED;
    getSlab(page).set(JAVA_LONG_UNALIGNED, getOffset(page, row, ORDINAL_AND_FLAGS), flags);
  }

  /**
   * Removes a page's rows that are known by {@code knownTime}, and returns their greatest event
   * time, or the minimum.
   */
  long removeRowsKnownBy(int page, long knownTime) {
    long removedTime = Long.MIN_VALUE;
    int rowCount = removeRowsFrom(page, 0);
    for (int offset = 0; offset < rowCount * fieldCount; offset += fieldCount) {
      if (removedFields[offset + KNOWN_TIME] <= knownTime) {
        removedTime = removedFields[offset + EVENT_TIME];
      } else {
        appendRows(page, removedFields, offset, 1);
      }
    }
    return removedTime;
  }

  /** Returns the number of a page's rows with an event time of at most {@code time}. */
  int countRowsThrough(int page, long time) {
    for (int row = rowCounts[page] - 1; row >= 0; row--) {
      if (getField(page, row, EVENT_TIME) <= time) {
        return row + 1;
      }
    }
    return 0;
  }

  /** Inserts the fields from {@code offset} on as a row of a page that is not full. */
  void insertRow(int page, int row, long[] fields, int offset) {
    int removedCount = removeRowsFrom(page, row);
    appendRows(page, fields, offset, 1);
    appendRows(page, removedFields, 0, removedCount);
  }

  /** Appends the fields from {@code offset} on to a page that has room for them. */
  void appendRows(int page, long[] fields, int offset, int rowCount) {
    int firstRow = rowCounts[page];
    if (firstRow == 0) {
      firstEventTimes[page] = fields[offset + EVENT_TIME];
    }
    int wordCount = rowCount * fieldCount;
    MemorySegment.copy(
        fields,
        offset,
        getSlab(page),
        JAVA_LONG_UNALIGNED,
        getOffset(page, firstRow, 0),
        wordCount);

    rowCounts[page] += (byte) rowCount;
  }

  /** Moves the rows from {@code row} on, at least one, to a new page, and returns that page. */
  int splitPage(int page, int row) {
    int newPage = allocatePage(page);
    appendRows(newPage, removedFields, 0, removeRowsFrom(page, row));
    return newPage;
  }

  /**
   * Copies all fields of the rows with an event time in (afterTime, throughTime] to {@code target},
   * from {@code offset} on, and returns the number of those rows.
   */
  int readRows(int page, long afterTime, long throughTime, long[] target, int offset) {
    int fromRow = firstEventTimes[page] > afterTime ? 0 : countRowsThrough(page, afterTime);
    int toRow =
        throughTime == Long.MAX_VALUE ? rowCounts[page] : countRowsThrough(page, throughTime);
    copyRows(page, fromRow, toRow - fromRow, target, offset);
    return toRow - fromRow;
  }

  /** Moves the rows from {@code row} on to {@link #removedFields}, and returns their count. */
  private int removeRowsFrom(int page, int row) {
    int removedCount = rowCounts[page] - row;
    copyRows(page, row, removedCount, removedFields, 0);
    rowCounts[page] = (byte) row;
    return removedCount;
  }

  private void copyRows(int page, int fromRow, int rowCount, long[] target, int offset) {
    long rowOffset = getOffset(page, fromRow, 0);
    MemorySegment.copy(
        getSlab(page), JAVA_LONG_UNALIGNED, rowOffset, target, offset, rowCount * fieldCount);
  }

  private void addPages() {
    int slabPageCount = Math.clamp((long) GROWTH_FACTOR * pageCount, GROWTH_FACTOR, PAGES_PER_SLAB);
    MemorySegment slab = allocator.allocate(8L * slabPageCount * ROWS_PER_PAGE * fieldCount, 8);
    int slabIndex = pageCount >>> SLAB_SHIFT;
    if (slabIndex < slabs.length) {
      slab.copyFrom(slabs[slabIndex]);
    }
    slabs = Arrays.copyOf(slabs, slabIndex + 1);
    slabs[slabIndex] = slab;
    int oldPageCount = pageCount;
    pageCount = slabIndex * PAGES_PER_SLAB + slabPageCount;
    rowCounts = ByteArrays.grow(rowCounts, pageCount);
    previousPages = IntArrays.grow(previousPages, pageCount);
    firstEventTimes = LongArrays.grow(firstEventTimes, pageCount);
    for (int page = pageCount - 1; page >= oldPageCount; page--) {
      freePages.add(page);
    }
  }

  private MemorySegment getSlab(int page) {
    return slabs[page >>> SLAB_SHIFT];
  }

  private long getOffset(int page, int row, int field) {
    return 8 * (((long) (page & (PAGES_PER_SLAB - 1)) * ROWS_PER_PAGE + row) * fieldCount + field);
  }
}
