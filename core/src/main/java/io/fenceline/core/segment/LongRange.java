package io.fenceline.core.segment;

/** The least and the greatest of some values. */
public record LongRange(long min, long max) {

  /** Returns the range of the non-empty slice [fromIndex, toIndex) of {@code values}. */
  public static LongRange of(long[] values, int fromIndex, int toIndex) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = fromIndex; index < toIndex; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return new LongRange(min, max);
  }

  public LongRange span(LongRange other) {
    return new LongRange(Math.min(min, other.min), Math.max(max, other.max));
  }

  /** Returns {@code max - min} as an unsigned number. */
  long getSpan() {
    return max - min;
  }
}
