package io.fenceline.ingest.compaction;

import io.fenceline.core.segment.SegmentRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Chooses the segments to compact: a contiguous range of the append order, so that replay and
 * export merge few segments at a time. {@link LateRowPolicy} is the exception.
 *
 * <p>A run is the output of one append, import or compaction. Small runs merge in groups in which
 * the oldest has at most 1/8 of the rows, so a row is rewritten about log8 times. The rows of a
 * fast feed wait until they fill a final run, and are rewritten once.
 *
 * @param minFinalRowCount the size from which a run is left alone
 */
record CompactionPolicy(int minFinalRowCount) {
  private static final int FAN_IN = 8;
  private static final long MIN_FINAL_BYTE_COUNT = 24 << 20;

  /** A compaction holds its group's segments on the heap. */
  private static final long MAX_BYTE_COUNT = 64 << 20;

  private static final long MAX_ROW_COUNT = 8 << 20;
  private static final int MAX_RUN_COUNT = 2048;

  /**
   * A feed that needs more passes to fill a segment is slow enough for its rewrites to be cheap.
   */
  private static final int MAX_DEFERRED_PASS_COUNT = 24;

  private static final int MAX_DEFERRED_SEGMENT_COUNT = 512;

  private record Run(List<SegmentRef> segments) {
    long countRows() {
      return segments.stream().mapToLong(segment -> segment.statistics().rowCount()).sum();
    }

    long countBytes() {
      return segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum();
    }
  }

  /**
   * Returns the oldest group that is worth merging, or none.
   *
   * @param endOrdinal runs that start at or after this ordinal are left alone
   * @param isEager merges any two adjacent small runs
   */
  List<SegmentRef> selectSegments(List<SegmentRef> segments, long endOrdinal, boolean isEager) {
    List<Run> smallRuns = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    for (Run run : groupRuns(segments, endOrdinal)) {
      boolean isFinal = isFinal(run);
      if (!isFinal) {
        smallRuns.add(run);
        rowCount += run.countRows();
        byteCount += run.countBytes();
      }
      // Such a group cannot grow any further.
      if (isFinal
          || rowCount >= MAX_ROW_COUNT
          || byteCount >= MAX_BYTE_COUNT
          || smallRuns.size() == MAX_RUN_COUNT) {
        if (smallRuns.size() > 1) {
          return listSegments(smallRuns);
        }
        smallRuns.clear();
        rowCount = 0;
        byteCount = 0;
      }
    }
    // A small run that is left before a final one would never be merged.
    while (!isEager
        && !smallRuns.isEmpty()
        && rowCount - smallRuns.getFirst().countRows() < minFinalRowCount
        && smallRuns.getFirst().countRows() * FAN_IN > rowCount) {
      rowCount -= smallRuns.removeFirst().countRows();
    }
    return smallRuns.size() > 1 ? listSegments(smallRuns) : List.of();
  }

  /**
   * Returns whether {@code group} should wait for more rows, because the feed will soon make it
   * large enough to be merged only once. {@code segments} are those from which it was selected.
   *
   * @param addedRowCount the rows that the dataset has gained since the previous pass
   */
  boolean shouldDefer(
      List<SegmentRef> group, List<SegmentRef> segments, long endOrdinal, long addedRowCount) {
    var merged = new Run(group);
    long groupEnd = group.getLast().statistics().maxOrdinal() + 1;
    boolean canGrow = groupEnd >= endOrdinal && segments.size() < MAX_DEFERRED_SEGMENT_COUNT;
    return canGrow
        && addedRowCount * MAX_DEFERRED_PASS_COUNT >= minFinalRowCount
        && merged.countBytes() < MIN_FINAL_BYTE_COUNT
        && merged.countRows() < getTargetRowCount(addedRowCount);
  }

  /** A fast feed gets larger segments, because a revision searches each segment after its time. */
  private long getTargetRowCount(long addedRowCount) {
    return Math.clamp(addedRowCount * 3, minFinalRowCount * 9L / 8, minFinalRowCount * 2L);
  }

  /** Returns the ordinal after the last final run that starts before {@code endOrdinal}. */
  OptionalLong findEndOfFinalRuns(List<SegmentRef> segments, long endOrdinal) {
    return groupRuns(segments, endOrdinal).stream()
        .filter(this::isFinal)
        .flatMap(run -> run.segments().stream())
        .mapToLong(segment -> segment.statistics().maxOrdinal() + 1)
        .max();
  }

  private boolean isFinal(Run run) {
    return run.segments().size() > 1
        || run.segments().getFirst().statistics().isLate()
        || run.countRows() >= minFinalRowCount
        || run.countBytes() >= MIN_FINAL_BYTE_COUNT;
  }

  private static List<Run> groupRuns(List<SegmentRef> segments, long endOrdinal) {
    List<SegmentRef> ordered = new ArrayList<>(segments);
    ordered.sort(Comparator.comparingLong(segment -> segment.statistics().minOrdinal()));
    List<Run> runs = new ArrayList<>();
    long maxOrdinal = -1;
    for (SegmentRef segment : ordered) {
      if (segment.statistics().minOrdinal() > maxOrdinal) {
        if (segment.statistics().minOrdinal() >= endOrdinal) {
          break;
        }
        runs.add(new Run(new ArrayList<>()));
      }
      runs.getLast().segments().add(segment);
      maxOrdinal = Math.max(maxOrdinal, segment.statistics().maxOrdinal());
    }
    return runs;
  }

  private static List<SegmentRef> listSegments(List<Run> runs) {
    return runs.stream().flatMap(run -> run.segments().stream()).toList();
  }
}
