package io.fenceline.core.schedule;

import java.util.Arrays;
import java.util.Objects;

/** An ascending sequence of end times, numbered by absolute index. Immutable. */
sealed interface TimeGrid {
  long step();

  long getFirstIndex();

  long getLastIndex();

  long getEnd(long index);

  /** Returns the greatest index whose end is at most {@code time}, or the first index minus 1. */
  long findIndexAtOrBefore(long time);

  /** The multiples of {@code step} since the Unix epoch. */
  record Uniform(long step) implements TimeGrid {
    @Override
    public long getFirstIndex() {
      return Long.MIN_VALUE / step + 1;
    }

    @Override
    public long getLastIndex() {
      return Long.MAX_VALUE / step;
    }

    @Override
    public long getEnd(long index) {
      return Math.multiplyExact(index, step);
    }

    @Override
    public long findIndexAtOrBefore(long time) {
      return Math.floorDiv(time, step);
    }
  }

  /** The ascending {@code ends}. {@code step} only identifies the rule that gave them. */
  record Table(long step, long[] ends) implements TimeGrid {
    @Override
    public long getFirstIndex() {
      return 0;
    }

    @Override
    public long getLastIndex() {
      return ends.length - 1L;
    }

    @Override
    public long getEnd(long index) {
      return ends[Math.toIntExact(index)];
    }

    @Override
    public long findIndexAtOrBefore(long time) {
      int found = Arrays.binarySearch(ends, time);
      return found >= 0 ? found : -found - 2L;
    }
  }

  /**
   * In each session: open + step, open + 2 * step, ... and the close.
   *
   * @param firstIndexes the first index of each session, followed by the total count
   */
  record Sessions(Calendar calendar, long step, long[] firstIndexes) implements TimeGrid {
    static Sessions of(Calendar calendar, long step) {
      long[] firstIndexes = new long[calendar.getSessionCount() + 1];
      for (int session = 0; session < calendar.getSessionCount(); session++) {
        long length = calendar.closes()[session] - calendar.opens()[session];
        firstIndexes[session + 1] = firstIndexes[session] + Math.ceilDiv(length, step);
      }
      return new Sessions(calendar, step, firstIndexes);
    }

    @Override
    public long getFirstIndex() {
      return 0;
    }

    @Override
    public long getLastIndex() {
      return firstIndexes[firstIndexes.length - 1] - 1;
    }

    int getSession(long index) {
      int found = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, getLastIndex() + 1));
      return found >= 0 ? found : -found - 2;
    }

    @Override
    public long getEnd(long index) {
      int session = getSession(index);
      return Math.min(
          calendar.closes()[session],
          calendar.opens()[session] + (index - firstIndexes[session] + 1) * step);
    }

    @Override
    public long findIndexAtOrBefore(long time) {
      int session = calendar.findSession(time);
      if (session == calendar.getSessionCount()) {
        return getLastIndex();
      }
      if (time == calendar.closes()[session]) {
        return firstIndexes[session + 1] - 1;
      }
      long open = calendar.opens()[session];
      return firstIndexes[session] - 1 + (time <= open ? 0 : (time - open) / step);
    }
  }
}
