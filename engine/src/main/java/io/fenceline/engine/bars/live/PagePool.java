package io.fenceline.engine.bars.live;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Pages of record versions outside the heap. A row's 64-bit fields are adjacent, because a feed
 * batch has one or two rows for each key: an append then misses the cache once, not once a field.
 * Released pages are reused, so the memory stays at its high-water mark.
 *
 * <p>Invariant: a faulty disk can change a mapped slab at any time, so its pages are read only
 * through verified copies. Reads may run concurrently, but not with a change.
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
  private final PageChecksums checksums;

  /** The fields of the rows that {@link #removeRowsFrom} removed last. */
  private final long[] removedFields;

  private MemorySegment[] slabs = {};
  private byte[] rowCounts = {};
  private int[] previousPages = {};

  /** Each page's first event time, so that a search reads only one page. */
  private long[] firstEventTimes = {};

  PagePool(SegmentAllocator allocator, int fieldCount) {
    this.allocator = allocator;
    this.fieldCount = fieldCount;
    checksums = new PageChecksums(ROWS_PER_PAGE * fieldCount);
    removedFields = new long[ROWS_PER_PAGE * fieldCount];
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
    if (isMapped(page)) {
      checksums.clearPage(page);
    }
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

  /** Throws a retryable error if a read on any thread has found a damaged page. */
  void checkUndamaged() {
    checksums.checkUndamaged();
  }

  long getField(int page, int row, int field) {
    return isMapped(page)
        ? readVerifiedPage(page)[row * fieldCount + field]
        : getSlab(page).get(JAVA_LONG_UNALIGNED, getOffset(page, row, field));
  }

  /** Loads a field into the CPU cache. The result has no meaning. */
  long prefetchField(int page, int row, int field) {
    return getSlab(page).get(JAVA_LONG_UNALIGNED, getOffset(page, row, field));
  }

  void markSuperseded(int page, int row) {
    int removedCount = removeRowsFrom(page, row);
    removedFields[ORDINAL_AND_FLAGS] |= SUPERSEDED;
    appendRows(page, removedFields, 0, removedCount);
  }

  /** Returns the number of a page's rows with an event time of at most {@code time}. */
  int countRowsThrough(int page, long time) {
    return countRowsThrough(page, isMapped(page) ? readVerifiedPage(page) : null, time);
  }

  private int countRowsThrough(int page, long @Nullable [] verifiedFields, long time) {
    for (int row = rowCounts[page] - 1; row >= 0; row--) {
      long eventTime =
          verifiedFields == null
              ? getField(page, row, EVENT_TIME)
              : verifiedFields[row * fieldCount + EVENT_TIME];
      if (eventTime <= time) {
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
    if (isMapped(page)) {
      checksums.addWords(page, firstRow * fieldCount, fields, offset, wordCount);
    }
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
    long[] verifiedFields = isMapped(page) ? readVerifiedPage(page) : null;
    int fromRow =
        firstEventTimes[page] > afterTime ? 0 : countRowsThrough(page, verifiedFields, afterTime);
    int toRow =
        throughTime == Long.MAX_VALUE
            ? rowCounts[page]
            : countRowsThrough(page, verifiedFields, throughTime);
    int rowCount = toRow - fromRow;
    if (verifiedFields == null) {
      copyRows(page, fromRow, rowCount, target, offset);
    } else {
      System.arraycopy(verifiedFields, fromRow * fieldCount, target, offset, rowCount * fieldCount);
    }
    return rowCount;
  }

  /** Moves the rows from {@code row} on to {@link #removedFields}, and returns their count. */
  private int removeRowsFrom(int page, int row) {
    int removedCount = rowCounts[page] - row;
    if (isMapped(page)) {
      int wordCount = removedCount * fieldCount;
      System.arraycopy(readVerifiedPage(page), row * fieldCount, removedFields, 0, wordCount);
      checksums.removeWords(page, row * fieldCount, removedFields, wordCount);
    } else {
      copyRows(page, row, removedCount, removedFields, 0);
    }
    rowCounts[page] = (byte) row;
    return removedCount;
  }

  private long[] readVerifiedPage(int page) {
    long[] fields = new long[rowCounts[page] * fieldCount];
    copyRows(page, 0, rowCounts[page], fields, 0);
    checksums.verifyPage(page, fields);
    return fields;
  }

  private void copyRows(int page, int fromRow, int rowCount, long[] target, int offset) {
    long rowOffset = getOffset(page, fromRow, 0);
    MemorySegment.copy(
        getSlab(page), JAVA_LONG_UNALIGNED, rowOffset, target, offset, rowCount * fieldCount);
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

  private boolean isMapped(int page) {
    return getSlab(page).isMapped();
  }

  private MemorySegment getSlab(int page) {
    return slabs[page >>> SLAB_SHIFT];
  }

  private long getOffset(int page, int row, int field) {
    return 8 * (((long) (page & (PAGES_PER_SLAB - 1)) * ROWS_PER_PAGE + row) * fieldCount + field);
  }
}
