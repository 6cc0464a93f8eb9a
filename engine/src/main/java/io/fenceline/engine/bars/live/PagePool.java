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
 * Released pages are reused, so the memory stays at its high-water mark. Not thread-safe.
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

  private final SegmentAllocator allocator;
  private final int fieldCount;
  private final IntArrayList freePages = new IntArrayList();
  private MemorySegment[] slabs = {};
  private byte[] rowCounts = {};
  private int[] previousPages = {};

  /** Each page's first event time, so that a search reads only one page. */
  private long[] firstEventTimes = {};

  PagePool(SegmentAllocator allocator, int fieldCount) {
    this.allocator = allocator;
    this.fieldCount = fieldCount;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Returns an empty page whose rows will follow those of {@code previousPage}. */
  int allocatePage(int previousPage) {
    if (freePages.isEmpty()) {
      addSlab();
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

  long getField(int page, int row, int field) {
    return getSlab(page).get(JAVA_LONG_UNALIGNED, getOffset(page, row, field));
  }

  void markSuperseded(int page, int row) {
    long flags = getField(page, row, ORDINAL_AND_FLAGS) | SUPERSEDED;
    getSlab(page).set(JAVA_LONG_UNALIGNED, getOffset(page, row, ORDINAL_AND_FLAGS), flags);
  }

  /** Returns the number of a page's rows with an event time of at most {@code time}. */
  int countRowsThrough(int page, long time) {
    int count = rowCounts[page];
    while (count > 0 && getField(page, count - 1, EVENT_TIME) > time) {
      count--;
    }
    return count;
  }

  /** Inserts the fields from {@code offset} on as a row of a page that is not full. */
  void insertRow(int page, int row, long[] fields, int offset) {
    if (row < rowCounts[page]) {
      copyRows(page, row, page, row + 1);
    }
    rowCounts[page]++;
    if (row == 0) {
      firstEventTimes[page] = fields[offset + EVENT_TIME];
    }
    writeRows(page, row, fields, offset, 1);
  }

  /** Appends the fields from {@code offset} on to a page that is not empty, and has room. */
  void appendRows(int page, long[] fields, int offset, int rowCount) {
    writeRows(page, rowCounts[page], fields, offset, rowCount);
    rowCounts[page] += (byte) rowCount;
  }

  /** Moves the rows from {@code row} on, at least one, to a new page, and returns that page. */
  int splitPage(int page, int row) {
    int newPage = allocatePage(page);
    copyRows(page, row, newPage, 0);
    firstEventTimes[newPage] = getField(page, row, EVENT_TIME);
    rowCounts[newPage] = (byte) (rowCounts[page] - row);
    rowCounts[page] = (byte) row;
    return newPage;
  }

  /** Copies all fields of {@code rowCount} rows to {@code target}, from {@code offset} on. */
  void readRows(int page, int fromRow, int rowCount, long[] target, int offset) {
    MemorySegment.copy(
        getSlab(page),
        JAVA_LONG_UNALIGNED,
        getOffset(page, fromRow, 0),
        target,
        offset,
        rowCount * fieldCount);
  }

  private void writeRows(int page, int row, long[] fields, int offset, int rowCount) {
    long rowOffset = getOffset(page, row, 0);
    MemorySegment.copy(
        fields, offset, getSlab(page), JAVA_LONG_UNALIGNED, rowOffset, rowCount * fieldCount);
  }

  private void addSlab() {
    MemorySegment slab = allocator.allocate(8L * PAGES_PER_SLAB * ROWS_PER_PAGE * fieldCount, 8);
    slabs = Arrays.copyOf(slabs, slabs.length + 1);
    slabs[slabs.length - 1] = slab;
    int pageCount = slabs.length * PAGES_PER_SLAB;
    rowCounts = ByteArrays.grow(rowCounts, pageCount);
    previousPages = IntArrays.grow(previousPages, pageCount);
    firstEventTimes = LongArrays.grow(firstEventTimes, pageCount);
    for (int index = 1; index <= PAGES_PER_SLAB; index++) {
      freePages.add(pageCount - index);
    }
  }

  private void copyRows(int page, int fromRow, int targetPage, int targetRow) {
    MemorySegment.copy(
        getSlab(page),
        getOffset(page, fromRow, 0),
        getSlab(targetPage),
        getOffset(targetPage, targetRow, 0),
        8L * fieldCount * (rowCounts[page] - fromRow));
  }

  private MemorySegment getSlab(int page) {
    return slabs[page >>> SLAB_SHIFT];
  }

  private long getOffset(int page, int row, int field) {
    return 8 * (((long) (page & (PAGES_PER_SLAB - 1)) * ROWS_PER_PAGE + row) * fieldCount + field);
  }
}
