package io.fenceline.engine.bars.live;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;

/**
 * Pages of rows outside the heap. A page stores its 64-bit fields column by column. Released pages
 * are reused, so the memory stays at its high-water mark. Not thread-safe.
 */
final class PagePool {
  /** Not a power of two, so that a page's columns do not compete for the same cache sets. */
  static final int ROWS_PER_PAGE = 120;

  private static final int SLAB_SHIFT = 10;
  private static final int PAGES_PER_SLAB = 1 << SLAB_SHIFT;

  private final SegmentAllocator allocator;
  private final int fieldCount;
  private final IntArrayList freePages = new IntArrayList();
  private MemorySegment[] slabs = {};
  private byte[] rowCounts = {};

  PagePool(SegmentAllocator allocator, int fieldCount) {
    this.allocator = allocator;
    this.fieldCount = fieldCount;
  }

  int allocatePage() {
    if (freePages.isEmpty()) {
      MemorySegment slab = allocator.allocate(8L * PAGES_PER_SLAB * ROWS_PER_PAGE * fieldCount, 8);
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      slabs[slabs.length - 1] = slab;
      rowCounts = Arrays.copyOf(rowCounts, slabs.length * PAGES_PER_SLAB);
      for (int index = 1; index <= PAGES_PER_SLAB; index++) {
        freePages.add(rowCounts.length - index);
      }
    }
    return freePages.popInt();
  }

  void releasePage(int page) {
    rowCounts[page] = 0;
    freePages.add(page);
  }

  int getRowCount(int page) {
    return rowCounts[page];
  }

  long getField(int page, int field, int row) {
    return getSlab(page).get(JAVA_LONG_UNALIGNED, getOffset(page, field, row));
  }

  void setRow(int page, int row, long[] fields) {
    MemorySegment slab = getSlab(page);
    for (int field = 0; field < fieldCount; field++) {
      slab.set(JAVA_LONG_UNALIGNED, getOffset(page, field, row), fields[field]);
    }
  }

  /** Inserts a row into a page that is not full. */
  void insertRow(int page, int row, long[] fields) {
    if (row < rowCounts[page]) {
      copyRows(page, row, page, row + 1);
    }
    rowCounts[page]++;
    setRow(page, row, fields);
  }

  /** Moves the rows from {@code row} on to a new page, and returns that page. */
  int splitPage(int page, int row) {
    int newPage = allocatePage();
    copyRows(page, row, newPage, 0);
    rowCounts[newPage] = (byte) (rowCounts[page] - row);
    rowCounts[page] = (byte) row;
    return newPage;
  }

  void readLongs(int page, int field, int fromRow, long[] target, int offset, int count) {
    MemorySegment.copy(
        getSlab(page), JAVA_LONG_UNALIGNED, getOffset(page, field, fromRow), target, offset, count);
  }

  void readDoubles(int page, int field, int fromRow, double[] target, int offset, int count) {
    MemorySegment.copy(
        getSlab(page),
        JAVA_DOUBLE_UNALIGNED,
        getOffset(page, field, fromRow),
        target,
        offset,
        count);
  }

  private void copyRows(int page, int fromRow, int targetPage, int targetRow) {
    for (int field = 0; field < fieldCount; field++) {
      MemorySegment.copy(
          getSlab(page),
          getOffset(page, field, fromRow),
          getSlab(targetPage),
          getOffset(targetPage, field, targetRow),
          8L * (rowCounts[page] - fromRow));
    }
  }

  private MemorySegment getSlab(int page) {
    return slabs[page >>> SLAB_SHIFT];
  }

  private long getOffset(int page, int field, int row) {
    return 8 * (((long) (page & (PAGES_PER_SLAB - 1)) * fieldCount + field) * ROWS_PER_PAGE + row);
  }
}
