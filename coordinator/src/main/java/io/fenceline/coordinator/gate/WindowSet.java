package io.fenceline.coordinator.gate;

import io.fenceline.rpc.gate.WindowRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of window indexes, held as disjoint ranges that do not touch. Not thread-safe. */
public final class WindowSet {
  private final NavigableMap<Long, WindowRange> rangesByEnd = new TreeMap<>();

  public static WindowSet of(Collection<WindowRange> ranges) {
    var set = new WindowSet();
    ranges.forEach(set::add);
    return set;
  }

  public void add(WindowRange range) {
    if (range.isEmpty()) {
      return;
    }
    long start = range.start();
    long end = range.end();
    for (WindowRange neighbor : listIntersecting(start - 1, end + 1)) {
      rangesByEnd.remove(neighbor.end());
      start = Math.min(start, neighbor.start());
      end = Math.max(end, neighbor.end());
    }
    putRange(start, end);
  }

  public void remove(WindowRange range) {
    for (WindowRange member : listIntersecting(range.start(), range.end())) {
      rangesByEnd.remove(member.end());
      putRange(member.start(), range.start());
      putRange(range.end(), member.end());
    }
  }

  public boolean isEmpty() {
    return rangesByEnd.isEmpty();
  }

  public boolean contains(WindowRange range) {
    return findFirstAbsent(range.start()) >= range.end();
  }

  /** Returns the smallest index at or after {@code windowIndex} that is not in the set. */
  public long findFirstAbsent(long windowIndex) {
    var entry = rangesByEnd.higherEntry(windowIndex);
    return entry != null && entry.getValue().contains(windowIndex) ? entry.getKey() : windowIndex;
  }

  /** Returns the number of members inside {@code range}. */
  public long countWindows(WindowRange range) {
    long windowCount = 0;
    for (WindowRange member : listIntersecting(range.start(), range.end())) {
      windowCount += member.intersect(range).getWindowCount();
    }
    return windowCount;
  }

  /** Returns the parts of {@code range} that are not in the set, in order. */
  public List<WindowRange> listGaps(WindowRange range) {
    List<WindowRange> gaps = new ArrayList<>();
    long start = range.start();
    for (WindowRange member : listIntersecting(start, range.end())) {
      if (member.start() > start) {
        gaps.add(new WindowRange(start, member.start()));
      }
      start = member.end();
    }
    if (start < range.end()) {
      gaps.add(new WindowRange(start, range.end()));
    }
    return gaps;
  }

  public List<WindowRange> listRanges() {
    return List.copyOf(rangesByEnd.values());
  }

  private List<WindowRange> listIntersecting(long start, long end) {
    List<WindowRange> members = new ArrayList<>();
    for (var entry = rangesByEnd.higherEntry(start);
        entry != null && entry.getValue().start() < end && start != end;
        entry = rangesByEnd.higherEntry(entry.getKey())) {
      members.add(entry.getValue());
    }
    return members;
  }

  private void putRange(long start, long end) {
    if (start < end) {
      rangesByEnd.put(end, new WindowRange(start, end));
    }
  }
}
