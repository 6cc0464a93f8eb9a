package io.fenceline.core.schedule;

/** The window indexes from {@code start} up to, but without, {@code endExclusive}. */
public record WindowRange(long start, long endExclusive) {
  public WindowRange {
    endExclusive = Math.max(start, endExclusive);
  }

  public long getWindowCount() {
    return endExclusive - start;
  }

  public boolean isEmpty() {
    return endExclusive == start;
  }
}
