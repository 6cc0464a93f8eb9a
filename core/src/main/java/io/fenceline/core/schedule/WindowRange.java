package io.fenceline.core.schedule;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.List;
import java.util.stream.Stream;

/** The windows with indexes in {@code [start, end)} of one flow's schedule. */
public record WindowRange(long start, long end) {
  /** The end of a live run that has not been stopped. Differences from it do not overflow. */
  public static final long UNBOUNDED_END = 1L << 61;

  public static final WindowRange ALL = new WindowRange(-UNBOUNDED_END, UNBOUNDED_END);

  public WindowRange {
    if (end < start) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Window range has end=%d below start=%d".formatted(end, start));
    }
  }

  public static WindowRange startingAt(long start) {
    return new WindowRange(start, UNBOUNDED_END);
  }

  public long getWindowCount() {
    return end - start;
  }

  public boolean isEmpty() {
    return end == start;
  }

  public boolean contains(long windowIndex) {
    return start <= windowIndex && windowIndex < end;
  }

  public boolean contains(WindowRange other) {
    return start <= other.start && other.end <= end;
  }

  /** Returns the windows in both ranges, which can be none. */
  public WindowRange intersect(WindowRange other) {
    long commonStart = Math.max(start, other.start);
    return new WindowRange(commonStart, Math.max(commonStart, Math.min(end, other.end)));
  }

  /** Returns the least range that holds both. */
  public WindowRange span(WindowRange other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new WindowRange(Math.min(start, other.start), Math.max(end, other.end));
  }

  /** Returns the non-empty parts of this range outside {@code other}, in order. */
  public List<WindowRange> subtract(WindowRange other) {
    return Stream.of(new WindowRange(ALL.start, other.start), startingAt(other.end))
        .map(this::intersect)
        .filter(part -> !part.isEmpty())
        .toList();
  }

  @Override
  public String toString() {
    return "[" + start + ", " + (end == UNBOUNDED_END ? "unbounded" : end) + ")";
  }
}
