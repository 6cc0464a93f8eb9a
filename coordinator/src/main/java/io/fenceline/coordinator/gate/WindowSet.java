package io.fenceline.coordinator.gate;

import io.fenceline.core.schedule.WindowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** A set of window indexes, held as disjoint ranges that do not touch. Not thread-safe. */
public final class WindowSet {
  /**
   * The start and end of each range, strictly ascending. A window index is a member if the number
   * of bounds up to it is odd.
   */
  private long[] bounds = new long[2];

  private int boundCount;

  public static WindowSet of(Collection<WindowRange> ranges) {
    var set = new WindowSet();
    ranges.forEach(set::add);
    return set;
  }

  public void add(WindowRange range) {
    setMembership(range, true);
  }

  public void remove(WindowRange range) {
    setMembership(range, false);
  }

  public boolean isEmpty() {
    return boundCount == 0;
  }

  public boolean contains(WindowRange range) {
    return findFirstAbsent(range.start()) >= range.end();
  }

  /** Returns the smallest index at or after {@code windowIndex} that is not in the set. */
  public long findFirstAbsent(long windowIndex) {
    int boundIndex = countBoundsUpTo(windowIndex);
    return isEnd(boundIndex) ? bounds[boundIndex] : windowIndex;
  }

  /** Returns the number of members inside {@code range}. */
  public long countWindows(WindowRange range) {
    long windowCount = 0;
    for (int index = findRange(range.start()); startsBefore(index, range.end()); index += 2) {
      windowCount +=
          Math.min(bounds[index + 1], range.end()) - Math.max(bounds[index], range.start());
    }
    return windowCount;
  }

  /** Returns the parts of {@code range} that are not in the set, in order. */
  public List<WindowRange> listGaps(WindowRange range) {
    List<WindowRange> gaps = new ArrayList<>();
    long start = range.start();
    for (int index = findRange(start); startsBefore(index, range.end()); index += 2) {
      if (bounds[index] > start) {
        gaps.add(new WindowRange(start, bounds[index]));
      }
      start = bounds[index + 1];
    }
    if (start < range.end()) {
      gaps.add(new WindowRange(start, range.end()));
    }
    return gaps;
  }

  public List<WindowRange> listRanges() {
    var ranges = new WindowRange[boundCount / 2];
    Arrays.setAll(ranges, index -> new WindowRange(bounds[2 * index], bounds[2 * index + 1]));
    return List.of(ranges);
  }

  /**
   * Replaces the bounds that {@code range} covers or touches with those of its own that it needs.
   */
  private void setMembership(WindowRange range, boolean isMember) {
    if (range.isEmpty()) {
      return;
    }
    int prefixLength = countBoundsUpTo(range.start() - 1);
    int suffixIndex = countBoundsUpTo(range.end());
    boolean needsStart = isEnd(prefixLength) != isMember;
    boolean needsEnd = isEnd(suffixIndex) != isMember;
    int newSuffixIndex = prefixLength + (needsStart ? 1 : 0) + (needsEnd ? 1 : 0);
    int suffixLength = boundCount - suffixIndex;
    boundCount = newSuffixIndex + suffixLength;
    if (boundCount > bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    System.arraycopy(bounds, suffixIndex, bounds, newSuffixIndex, suffixLength);
    if (needsStart) {
      bounds[prefixLength] = range.start();
    }
    if (needsEnd) {
      bounds[newSuffixIndex - 1] = range.end();
    }
  }

  /** Returns the index of the start of the first range that ends after {@code windowIndex}. */
  private int findRange(long windowIndex) {
    return countBoundsUpTo(windowIndex) & ~1;
  }

  private boolean startsBefore(int boundIndex, long windowIndex) {
    return boundIndex < boundCount && bounds[boundIndex] < windowIndex;
  }

  private int countBoundsUpTo(long windowIndex) {
    int index = Arrays.binarySearch(bounds, 0, boundCount, windowIndex);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private static boolean isEnd(int boundIndex) {
    return boundIndex % 2 == 1;
  }
}
