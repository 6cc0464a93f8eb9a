package io.fenceline.engine.bars.fold;

import java.util.Arrays;

/**
 * One key's bar, divided into consecutive intervals of event time, with each aggregate's partial
 * state in each. A change then costs the rows of a part instead of the bar. Not thread-safe.
 */
public final class CellParts {
  private static final long UNCHANGED = Long.MIN_VALUE;
  private static final int ARRAY_OVERHEAD_BYTE_COUNT = 24;

  /** The doubles in a partial state of each aggregate. */
  private final int[] widths;

  private final double[][] partials;
  private long[] endTimes;

  /** The greatest changed time in each part. The first also has the changes before the bar. */
  private long[] changedTimes;

  CellParts(long[] endTimes, int[] widths) {
    this.endTimes = endTimes;
    this.widths = widths;
    changedTimes = new long[endTimes.length];
    Arrays.fill(changedTimes, UNCHANGED);
    partials = new double[widths.length][];
    Arrays.setAll(partials, index -> new double[widths[index] * endTimes.length]);
  }

  /** Notes a change of a record that the cell may read. One after the bar is ignored. */
  public void markChanged(long eventTime) {
    int part = endTimes.length - 1;
    if (eventTime > endTimes[part]) {
      return;
    }
    if (part > 0 && eventTime <= endTimes[part - 1]) {
      int position = Arrays.binarySearch(endTimes, eventTime);
      part = position < 0 ? ~position : position;
    }
    changedTimes[part] = Math.max(changedTimes[part], eventTime);
  }

  public long getByteCount() {
    long byteCount = 2L * Long.BYTES * endTimes.length + 4 * ARRAY_OVERHEAD_BYTE_COUNT;
    for (double[] states : partials) {
      byteCount += (long) Double.BYTES * states.length + ARRAY_OVERHEAD_BYTE_COUNT;
    }
    return byteCount;
  }

  int getCount() {
    return endTimes.length;
  }

  long getEndTime(int part) {
    return endTimes[part];
  }

  /** Returns the minimum for a part without changes. */
  long getChangedTime(int part) {
    return changedTimes[part];
  }

  double[] getPartials(int aggregateIndex) {
    return partials[aggregateIndex];
  }

  /** Replaces one part by those of {@code replacement}, which has the same interval. */
  void replacePart(int part, CellParts replacement) {
    int addedCount = replacement.getCount() - 1;
    if (addedCount > 0) {
      int movedCount = getCount() - part - 1;
      int newCount = getCount() + addedCount;
      endTimes = Arrays.copyOf(endTimes, newCount);
      changedTimes = Arrays.copyOf(changedTimes, newCount);
      System.arraycopy(endTimes, part + 1, endTimes, newCount - movedCount, movedCount);
      System.arraycopy(changedTimes, part + 1, changedTimes, newCount - movedCount, movedCount);
      for (int index = 0; index < widths.length; index++) {
        int width = widths[index];
        double[] states = Arrays.copyOf(partials[index], width * newCount);
        System.arraycopy(
            states,
            width * (part + 1),
            states,
            width * (newCount - movedCount),
            width * movedCount);
        partials[index] = states;
      }
    }
    System.arraycopy(replacement.endTimes, 0, endTimes, part, addedCount + 1);
    Arrays.fill(changedTimes, part, part + addedCount + 1, UNCHANGED);
    for (int index = 0; index < widths.length; index++) {
      double[] states = replacement.partials[index];
      System.arraycopy(states, 0, partials[index], widths[index] * part, states.length);
    }
  }
}
