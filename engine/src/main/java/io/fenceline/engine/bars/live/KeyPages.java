package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.NO_PAGE;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.RECORD_ID;
import static io.fenceline.engine.bars.live.PagePool.ROWS_PER_PAGE;
import static io.fenceline.engine.bars.live.PagePool.SUPERSEDED;

import io.fenceline.core.segment.BinarySearch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/**
 * The pages of one key's record versions, sorted by (event time, record id, known time, ordinal).
 * Versions can be inserted in any order. Invariant: no page is empty. Not thread-safe.
 */
final class KeyPages {
  private final PagePool pool;
  private final IntArrayList pages = new IntArrayList();

  KeyPages(PagePool pool) {
    this.pool = pool;
  }

  int getLastPage() {
    return pages.isEmpty() ? NO_PAGE : pages.topInt();
  }

  /** Returns the last page that starts at or before {@code time}, or {@code NO_PAGE}. */
  int findPage(long time) {
    int pageIndex = countPagesThrough(time) - 1;
    return pageIndex < 0 ? NO_PAGE : pages.getInt(pageIndex);
  }

  /** Stores a version that follows all rows in a new page. */
  void appendPage(long[] fields, int offset) {
    pages.add(pool.allocatePage(getLastPage()));
    pool.insertRow(getLastPage(), 0, fields, offset);
  }

  /** Stores a version, unless it is present. The key must have a row. */
  void insertVersion(long[] fields, int offset) {
    int pageIndex = Math.max(0, findFirstPage(page -> startsAfter(page, fields, offset)) - 1);
    int page = pages.getInt(pageIndex);
    int row = pool.countRowsThrough(page, fields[offset + EVENT_TIME]);
    while (row > 0 && compareVersion(page, row - 1, fields, offset) > 0) {
      row--;
    }
    if (row > 0 && isSameRecord(page, row - 1, fields, offset)) {
      if (compareVersion(page, row - 1, fields, offset) == 0) {
        return;
      }
      pool.markSuperseded(page, row - 1);
    }
    if (hasRecordAt(pageIndex, row, fields, offset)) {
      fields[offset + ORDINAL_AND_FLAGS] |= SUPERSEDED;
    }
    if (pool.getRowCount(page) < ROWS_PER_PAGE) {
      pool.insertRow(page, row, fields, offset);
    } else {
      insertIntoFullPage(pageIndex, row, fields, offset);
    }
  }

  /**
   * Frees the pages whose rows are all at or before {@code expiryTime}. Also removes the rows known
   * by {@code archivedTime} from the pages before the last two that start by {@code eventTime}, and
   * returns their greatest event time, or the minimum. The last page stays.
   */
  long trimPages(long eventTime, long archivedTime, long expiryTime) {
    int expiredCount = Math.max(0, countPagesThrough(expiryTime) - 1);
    int oldCount = archivedTime == Long.MIN_VALUE ? 0 : countPagesThrough(eventTime) - 2;
    int endIndex = Math.max(expiredCount, oldCount);
    long removedTime = Long.MIN_VALUE;
    int keptCount = 0;
    for (int index = 0; index < endIndex; index++) {
      int page = pages.getInt(index);
      if (index >= expiredCount) {
        removedTime = Math.max(removedTime, pool.removeRowsKnownBy(page, archivedTime));
      }
      if (index < expiredCount || pool.getRowCount(page) == 0) {
        pool.releasePage(page);
      } else {
        pages.set(keptCount++, page);
      }
    }
    pages.removeElements(keptCount, endIndex);
    for (int index = 0; index <= keptCount && keptCount < endIndex; index++) {
      pool.setPreviousPage(pages.getInt(index), index == 0 ? NO_PAGE : pages.getInt(index - 1));
    }
    return removedTime;
  }

  /** Returns the number of pages that start at or before {@code time}. */
  int countPagesThrough(long time) {
    return findFirstPage(page -> pool.getFirstEventTime(page) > time);
  }

  /** Returns the index of the first such page. It searches from the end, where most changes are. */
  private int findFirstPage(IntPredicate predicate) {
    return BinarySearch.findFirstNear(
        0, pages.size(), pages.size(), index -> predicate.test(pages.getInt(index)));
  }

  private boolean startsAfter(int page, long[] fields, int offset) {
    long time = pool.getFirstEventTime(page);
    return time == fields[offset + EVENT_TIME]
        ? compareVersion(page, 0, fields, offset) > 0
        : time > fields[offset + EVENT_TIME];
  }

  private int compareVersion(int page, int row, long[] fields, int offset) {
    for (int field = EVENT_TIME; field <= KNOWN_TIME; field++) {
      int order = Long.compare(pool.getField(page, row, field), fields[offset + field]);
      if (order != 0) {
        return order;
      }
    }
    return Long.compare(
        pool.getField(page, row, ORDINAL_AND_FLAGS) & ~SUPERSEDED,
        fields[offset + ORDINAL_AND_FLAGS] & ~SUPERSEDED);
  }

  private boolean isSameRecord(int page, int row, long[] fields, int offset) {
    return pool.getField(page, row, EVENT_TIME) == fields[offset + EVENT_TIME]
        && pool.getField(page, row, RECORD_ID) == fields[offset + RECORD_ID];
  }

  /** A {@code row} equal to the page's row count stands for the first row of the next page. */
  private boolean hasRecordAt(int pageIndex, int row, long[] fields, int offset) {
    int page = pages.getInt(pageIndex);
    if (row < pool.getRowCount(page)) {
      return isSameRecord(page, row, fields, offset);
    }
    return pageIndex + 1 < pages.size() && hasRecordAt(pageIndex + 1, 0, fields, offset);
  }

  private void insertIntoFullPage(int pageIndex, int row, long[] fields, int offset) {
    int page = pages.getInt(pageIndex);
    // Most insertions are just before the key's last row, and should leave the page nearly full.
    int splitRow = Math.clamp(row, ROWS_PER_PAGE / 2, ROWS_PER_PAGE - 1);
    int newPage = pool.splitPage(page, splitRow);
    if (pageIndex + 1 < pages.size()) {
      pool.setPreviousPage(pages.getInt(pageIndex + 1), newPage);
    }
    pages.add(pageIndex + 1, newPage);
    if (row > splitRow) {
      pool.insertRow(newPage, row - splitRow, fields, offset);
    } else {
      pool.insertRow(page, row, fields, offset);
    }
  }
}
