package io.fenceline.engine.bars.live;

import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a dataset that are read from segments on demand: at least those known by {@link
 * #getArchivedTime} with an event time after an expiry time. Some may appear more than once.
 * Thread-safe.
 */
final class RecordArchive {
  private static final long MAX_OPEN_BYTE_COUNT = 1 << 30;
  private static final int MAX_IDLE_COUNT = 256;

  /**
   * One way to read the archive: a tail snapshot and the segments that it does not stand for, or
   * all segments.
   *
   * @param segments in descending order of their greatest event time
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Level(ArchivedSegment[] segments, @Nullable ArchivedSegment tail, long[] tailTimes) {
    /** Returns the event time after which it has all versions of a key. */
    long getCompleteAfterTime(int slot) {
      int keyIndex = tail == null ? -1 : tail.getContent().findKeyIndex(slot);
      return keyIndex < 0 ? Long.MIN_VALUE : tailTimes[keyIndex];
    }
  }

  private final long archivedTime;
  private final Long2ObjectMap<ArchivedSegment> segmentsById = new Long2ObjectOpenHashMap<>();
  private final IdentityHashMap<EncodedSegment, ArchivedSegment> tails = new IdentityHashMap<>();
  private final List<Level> levels = new ArrayList<>();
  private long openByteCount;

  /** Creates an archive that takes over the open segments of {@code previous}. */
  RecordArchive(
      Recording recording,
      long expiryTime,
      AggregatorContext context,
      @Nullable RecordArchive previous) {
    archivedTime = recording.archivedTime();
    List<SegmentRef> references = recording.listArchivedSegments(expiryTime);
    for (SegmentRef reference : references) {
      long id = Recording.identifySegment(reference);
      ArchivedSegment segment = previous == null ? null : previous.segmentsById.get(id);
      segmentsById.put(
          id,
          segment != null
              ? segment
              : new ArchivedSegment(
                  reference.statistics(), () -> context.loader().load(reference), context.keys()));
    }
    for (TailSnapshot snapshot : recording.tails().snapshots().reversed()) {
      EncodedSegment rows = snapshot.rows();
      if (rows != null && snapshot.endTime() > expiryTime) {
        ArchivedSegment tail = previous == null ? null : previous.tails.get(rows);
        tails.putIfAbsent(
            rows,
            tail != null
                ? tail
                : new ArchivedSegment(
                    rows.statistics(), () -> TailBuilder.openSegment(rows), context.keys()));
        addLevel(
            references.stream().filter(each -> !snapshot.includesSegment(each)),
            tails.get(rows),
            snapshot.completeAfterTimes());
      }
    }
    addLevel(references.stream(), null, new long[0]);
  }

  long getArchivedTime() {
    return archivedTime;
  }

  /** Returns the levels from the fewest segments to all. */
  List<Level> getLevels() {
    return levels;
  }

  /** Returns a bound of the event times that are known by {@code knownTime}. */
  long findMaxEventTime(long knownTime) {
    return segmentsById.values().stream()
        .filter(segment -> segment.statistics.minKnownTime() <= knownTime)
        .mapToLong(segment -> segment.statistics.maxEventTime())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Tells whether a key has more than {@code rowCount} versions in (afterTime, throughTime]. */
  boolean hasMoreRows(int slot, long afterTime, long throughTime, long knownTime, long rowCount) {
    return countRows(slot, afterTime, throughTime, knownTime, false) > rowCount
        && countRows(slot, afterTime, throughTime, knownTime, true) > rowCount;
  }

  /** Assigns slots to the keys with an event time in (afterTime, throughTime]. */
  void discoverKeys(long afterTime, long throughTime, long knownTime) {
    Level level = levels.getFirst();
    if (level.tail != null) {
      level.tail.getContent();
    }
    for (ArchivedSegment segment : level.segments) {
      if (segment.statistics.overlapsEventTimes(afterTime, throughTime)
          && segment.statistics.minKnownTime() <= knownTime) {
        segment.getContent();
      }
    }
  }

  /**
   * Throws if a read since the last call may have seen damaged bytes, and closes idle segments. No
   * read may be in progress.
   */
  void endReads() {
    int maxIdleCount = openByteCount > MAX_OPEN_BYTE_COUNT ? 2 : MAX_IDLE_COUNT;
    openByteCount = 0;
    for (ArchivedSegment segment : levels.getLast().segments) {
      openByteCount += segment.endReads(maxIdleCount);
    }
  }

  /**
   * Unless {@code isExact}, counts all the key's rows in the segments that overlap the interval.
   */
  private long countRows(
      int slot, long afterTime, long throughTime, long knownTime, boolean isExact) {
    long rowCount = 0;
    for (ArchivedSegment source : levels.getLast().segments) {
      if (source.statistics.maxEventTime() <= afterTime) {
        break;
      }
      int keyIndex =
          source.statistics.minEventTime() > throughTime
                  || source.statistics.minKnownTime() > knownTime
              ? -1
              : source.getContent().findKeyIndex(slot);
      if (keyIndex >= 0) {
        Segment segment = source.getContent().segment();
        rowCount +=
            isExact
                ? segment.findFirstRowAfter(keyIndex, throughTime)
                    - segment.findFirstRowAfter(keyIndex, afterTime)
                : segment.getKeyStart(keyIndex + 1) - segment.getKeyStart(keyIndex);
      }
    }
    return rowCount;
  }

  private void addLevel(
      Stream<SegmentRef> references, @Nullable ArchivedSegment tail, long[] tailTimes) {
    ArchivedSegment[] segments =
        Stream.concat(
                references.map(each -> segmentsById.get(Recording.identifySegment(each))),
                Stream.ofNullable(tail))
            .sorted(
                Comparator.comparingLong((ArchivedSegment each) -> each.statistics.maxEventTime())
                    .reversed())
            .toArray(ArchivedSegment[]::new);
    levels.add(new Level(segments, tail, tailTimes));
  }
}
