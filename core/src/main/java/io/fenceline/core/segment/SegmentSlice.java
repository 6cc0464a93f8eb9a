package io.fenceline.core.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a segment that lie in a range of event times.
 *
 * @param runBounds the first row and the end row of each run of consecutive rows, ascending
 */
public record SegmentSlice(Segment segment, int[] runBounds, int rowCount) {
  private static final int BUFFER_ROW_COUNT = 2_048;

  /** Returns the non-empty slices of {@code segments} in (afterTime, throughTime], in order. */
  public static List<SegmentSlice> selectRows(
      List<Segment> segments, long afterTime, long throughTime) {
    long[] buffer = new long[BUFFER_ROW_COUNT];
    return segments.stream()
        .filter(segment -> segment.getStatistics().overlapsEventTimes(afterTime, throughTime))
        .map(segment -> scanEventTimes(segment, afterTime, throughTime, buffer))
        .filter(slice -> slice.rowCount > 0)
        .toList();
  }

  public static long countRows(List<SegmentSlice> slices) {
    return slices.stream().mapToLong(SegmentSlice::rowCount).sum();
  }

  /**
   * Returns consecutive groups, each of which ends with the slice that gives it {@code rowCount}
   * rows.
   */
  public static List<List<SegmentSlice>> groupSlices(List<SegmentSlice> slices, int rowCount) {
    List<List<SegmentSlice>> groups = new ArrayList<>();
    int startIndex = 0;
    long groupRowCount = 0;
    for (int index = 0; index < slices.size(); index++) {
      groupRowCount += slices.get(index).rowCount();
      if (groupRowCount >= rowCount || index == slices.size() - 1) {
        groups.add(slices.subList(startIndex, index + 1));
        startIndex = index + 1;
        groupRowCount = 0;
      }
    }
    return groups;
  }

  private static SegmentSlice scanEventTimes(
      Segment segment, long afterTime, long throughTime, long[] buffer) {
    int endRow = segment.getStatistics().rowCount();
    var bounds = new IntArrayList();
    boolean isInRun = false;
    for (int fromRow = 0; fromRow < endRow; fromRow += buffer.length) {
      int count = Math.min(buffer.length, endRow - fromRow);
      segment.getEventTimes().read(fromRow, fromRow + count, buffer, 0);
      for (int index = 0; index < count; index++) {
        if (isInRun != (buffer[index] > afterTime && buffer[index] <= throughTime)) {
          bounds.add(fromRow + index);
          isInRun = !isInRun;
        }
      }
    }
    if (isInRun) {
      bounds.add(endRow);
    }
    int rowCount = 0;
    for (int index = 0; index < bounds.size(); index += 2) {
      rowCount += bounds.getInt(index + 1) - bounds.getInt(index);
    }
    return new SegmentSlice(segment, bounds.toIntArray(), rowCount);
  }
}
