package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.ROWS_PER_PAGE;

import io.fenceline.core.segment.BinarySearch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The newest known version of each record of one key, in pages sorted by (event time, record id).
 *
 * <p>A deletion stays as a row, so versions can be applied in any order. Invariant: no page is
 * empty. Not thread-safe.
 */
final class KeyRecords {
  static final int EVENT_TIME = 0;
  static final int RECORD_ID = 1;
  static final int KNOWN_TIME = 2;

  /** Twice the ordinal, plus 1 for a deletion. */
  static final int ORDINAL_AND_DELETED = 3;

  static final int FIRST_VALUE = 4;

  private final PagePool pool;
  private final IntArrayList pages = new IntArrayList();

  /** Each page's first event time, so that a search reads only one page. */
  private final LongArrayList firstEventTimes = new LongArrayList();

  private long lastEventTime = Long.MIN_VALUE;

  KeyRecords(PagePool pool) {
    this.pool = pool;
  }

  int getPage(int pageIndex) {
    return pages.getInt(pageIndex);
  }

  long getLastEventTime() {
    return lastEventTime;
  }

  /** Returns the index of the last page that starts at or before {@code time}, or -1. */
  int findPageIndex(long time) {
    return findFirstFromEnd(pages.size(), each -> firstEventTimes.getLong(each) > time) - 1;
  }

  /** Returns the number of a page's rows with an event time of at most {@code time}. */
  int countRowsThrough(int pageIndex, long time) {
    int page = pages.getInt(pageIndex);
    int rowCount = pool.getRowCount(page);
    return time >= lastEventTime
        ? rowCount
        : findFirstFromEnd(rowCount, row -> pool.getField(page, EVENT_TIME, row) > time);
  }

  /** Stores a version unless a later one is present, and may drop rows up to {@code expiryTime}. */
  void applyVersion(long[] fields, long expiryTime) {
    if (isAfterLastRow(fields)) {
      appendRow(fields, expiryTime);
      return;
    }
    int pageIndex =
        Math.max(0, findFirstFromEnd(pages.size(), each -> startsAfter(each, fields)) - 1);
    int page = pages.getInt(pageIndex);
    int rowCount = pool.getRowCount(page);
    int row = findFirstFromEnd(rowCount, each -> comparePair(page, each, EVENT_TIME, fields) >= 0);
    if (row == rowCount || comparePair(page, row, EVENT_TIME, fields) != 0) {
      insertRow(pageIndex, row, fields);
      releaseExpiredPages(expiryTime);
    } else if (comparePair(page, row, KNOWN_TIME, fields) < 0) {
      pool.setRow(page, row, fields);
    }
  }

  /** Reports the event time of each row whose version became known after {@code knownTime}. */
  void listChangedTimes(long knownTime, LongConsumer consumer) {
    for (int page : pages.toIntArray()) {
      for (int row = 0; row < pool.getRowCount(page); row++) {
        if (pool.getField(page, KNOWN_TIME, row) > knownTime) {
          consumer.accept(pool.getField(page, EVENT_TIME, row));
        }
      }
    }
  }

  /** Searches [0, count) from its end, where most changes and reads are. */
  private static int findFirstFromEnd(int count, IntPredicate predicate) {
    return BinarySearch.findFirstNear(0, count, count, predicate);
  }

  private boolean isAfterLastRow(long[] fields) {
    if (fields[EVENT_TIME] != lastEventTime) {
      return fields[EVENT_TIME] > lastEventTime;
    }
    int page = pages.topInt();
    return comparePair(page, pool.getRowCount(page) - 1, EVENT_TIME, fields) < 0;
  }

  private boolean startsAfter(int pageIndex, long[] fields) {
    long time = firstEventTimes.getLong(pageIndex);
    return time == fields[EVENT_TIME]
        ? comparePair(pages.getInt(pageIndex), 0, EVENT_TIME, fields) > 0
        : time > fields[EVENT_TIME];
  }

  /** Compares a row to {@code fields} by {@code field} and then the next field. */
  private int comparePair(int page, int row, int field, long[] fields) {
    int order = Long.compare(pool.getField(page, field, row), fields[field]);
    return order != 0
        ? order
        : Long.compare(pool.getField(page, field + 1, row), fields[field + 1]);
  }

  private void appendRow(long[] fields, long expiryTime) {
    if (pages.isEmpty() || pool.getRowCount(pages.topInt()) == ROWS_PER_PAGE) {
      releaseExpiredPages(expiryTime);
      pages.add(pool.allocatePage());
      firstEventTimes.add(fields[EVENT_TIME]);
    }
    pool.insertRow(pages.topInt(), pool.getRowCount(pages.topInt()), fields);
    lastEventTime = fields[EVENT_TIME];
  }

  private void insertRow(int pageIndex, int row, long[] fields) {
    int page = pages.getInt(pageIndex);
    if (pool.getRowCount(page) == ROWS_PER_PAGE) {
      int newPage = pool.splitPage(page, ROWS_PER_PAGE / 2);
      pages.add(pageIndex + 1, newPage);
      firstEventTimes.add(pageIndex + 1, pool.getField(newPage, EVENT_TIME, 0));
      if (row > ROWS_PER_PAGE / 2) {
        pool.insertRow(newPage, row - ROWS_PER_PAGE / 2, fields);
        return;
      }
    }
    pool.insertRow(page, row, fields);
    if (row == 0) {
      firstEventTimes.set(pageIndex, fields[EVENT_TIME]);
    }
  }

  private void releaseExpiredPages(long expiryTime) {
    int count = 0;
    while (count + 1 < pages.size() && firstEventTimes.getLong(count + 1) <= expiryTime) {
      pool.releasePage(pages.getInt(count++));
    }
    if (count == 0) {
      return;
    }
    pages.removeElements(0, count);
    firstEventTimes.removeElements(0, count);
  }
}
