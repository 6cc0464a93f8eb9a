package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The last few versions of each key of a dataset, at some event times that are further apart the
 * older they are. With them {@code latest}, {@code previous} and {@code asof} find a quiet key's
 * records, or that it has none, without reading every segment within {@code max_age}. They are only
 * a cache. Immutable.
 *
 * @param snapshots in order of their end time
 */
public record KeyTails(List<TailSnapshot> snapshots) {
  public static final KeyTails NONE = new KeyTails(List.of());

  /** Tails are worth their cost above this number of segments. */
  public static final int MAX_SEARCHED_SEGMENT_COUNT = 8;

  private static final long MIN_SNAPSHOT_DISTANCE = 3 * Times.MINUTE;

  /** Returns one snapshot, at the end of {@code segments}. There must be one. */
  public static KeyTails computeLastTails(List<SegmentRef> segments, SegmentLoader loader) {
    long endTime =
        segments.stream().mapToLong(each -> each.statistics().maxEventTime()).max().orElseThrow();
    return new KeyTails(List.of(TailSnapshot.merge(endTime, List.of(), segments, loader)));
  }

  /**
   * Returns tails that also stand for {@code segments}, and reads only those that are new to them.
   *
   * @param loader is called from several threads
   */
  public KeyTails addSegments(List<SegmentRef> segments, SegmentLoader loader) {
    NavigableMap<Long, TailSnapshot> existing = new TreeMap<>();
    snapshots.forEach(snapshot -> existing.put(snapshot.endTime(), snapshot));
    NavigableSet<Long> candidateTimes = new TreeSet<>(existing.keySet());
    segments.stream()
        .map(segment -> segment.statistics().maxEventTime())
        .filter(
            time -> existing.isEmpty() || time > existing.lastKey() || time < existing.firstKey())
        .forEach(candidateTimes::add);
    List<TailSnapshot> updated = new ArrayList<>();
    for (long endTime : chooseEndTimes(candidateTimes)) {
      List<TailSnapshot> bases = new ArrayList<>();
      Optional.ofNullable(existing.floorEntry(endTime)).ifPresent(e -> bases.add(e.getValue()));
      if (!updated.isEmpty()) {
        bases.add(updated.getLast());
      }
      updated.add(TailSnapshot.merge(endTime, bases, segments, loader));
    }
    return new KeyTails(List.copyOf(updated));
  }

  public long countMissingSegments(List<SegmentRef> segments) {
    return segments.stream()
        .filter(segment -> snapshots.isEmpty() || !snapshots.getLast().includesSegment(segment))
        .count();
  }

  /** Keeps the newest time, and others that are about as far apart as they are old. */
  private static NavigableSet<Long> chooseEndTimes(NavigableSet<Long> candidates) {
    NavigableSet<Long> chosen = new TreeSet<>();
    for (Long time = candidates.isEmpty() ? null : candidates.last(); time != null; ) {
      chosen.add(time);
      long distance = (long) Math.max(MIN_SNAPSHOT_DISTANCE, (double) candidates.last() - time);
      long oldest = requireNonNull(candidates.ceiling(Schedule.subtractSaturating(time, distance)));
      time = oldest < time ? Long.valueOf(oldest) : candidates.lower(time);
    }
    return chosen;
  }
}
