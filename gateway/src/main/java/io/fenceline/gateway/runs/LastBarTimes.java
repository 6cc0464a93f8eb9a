package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The least known time of the records in each window's last bar. For a bar with a record that is on
 * time, it can be that of any such record. Not thread-safe.
 */
final class LastBarTimes {
  static final long NO_RECORD = Long.MAX_VALUE;
  private static final int BUFFER_ROW_COUNT = 2_048;

  private final Schedule schedule;
  private final WindowRange windows;
  private final long[] knownTimes;

  LastBarTimes(Schedule schedule, WindowRange windows) {
    this.schedule = schedule;
    this.windows = windows;
    knownTimes = new long[Math.toIntExact(windows.getWindowCount())];
    Arrays.fill(knownTimes, NO_RECORD);
  }

  WindowRange getWindows() {
    return windows;
  }

  long getKnownTime(long window) {
    return knownTimes[(int) (window - windows.start())];
  }

  int estimateByteCount() {
    return Long.BYTES * knownTimes.length;
  }

  void addRecord(long eventTime, long knownTime) {
    long window = WindowResolver.findWindowOf(schedule, eventTime);
    if (windows.contains(window)
        && eventTime > schedule.getBarStart(schedule.getLastBarOfWindow(window))) {
      addKnownTime(window, knownTime);
    }
  }

  /**
   * Adds the records of {@code keys}, or all if that is null. It stops once each last bar that the
   * segment overlaps has a record that is on time, which in dense data takes a few keys.
   */
  void addSegment(Segment segment, @Nullable List<String> keys) {
    IntStream keyIndexes =
        keys == null
            ? IntStream.range(0, segment.getKeys().size())
            : segment.getKeys().findIndexes(keys).stream();
    long window = windows.start();
    for (var iterator = keyIndexes.iterator(); iterator.hasNext() && window < windows.end(); ) {
      int key = iterator.nextInt();
      addRows(segment, segment.getKeyStart(key), segment.getKeyStart(key + 1));
      while (window < windows.end() && !needsRecords(window, segment.getStatistics())) {
        window++;
      }
    }
  }

  /** Tells whether a segment can have a record of a last bar that has none on time so far. */
  boolean needsSegment(WindowRange segmentWindows, SegmentStatistics segment) {
    WindowRange shared = windows.intersect(segmentWindows);
    return LongStream.range(shared.start(), shared.end())
        .anyMatch(window -> needsRecords(window, segment));
  }

  private boolean needsRecords(long window, SegmentStatistics segment) {
    return getKnownTime(window) > schedule.getAsOfTime(window)
        && segment.maxEventTime() > schedule.getBarStart(schedule.getLastBarOfWindow(window));
  }

  private void addRows(Segment segment, int startRow, int endRow) {
    long[] eventTimes = new long[Math.min(BUFFER_ROW_COUNT, endRow - startRow)];
    long[] rowKnownTimes = new long[eventTimes.length];
    for (int fromRow = startRow; fromRow < endRow; fromRow += BUFFER_ROW_COUNT) {
      int count = Math.min(BUFFER_ROW_COUNT, endRow - fromRow);
      segment.getEventTimes().read(fromRow, fromRow + count, eventTimes, 0);
      segment.readKnownTimes(fromRow, fromRow + count, eventTimes, rowKnownTimes, 0);
      for (int index = 0; index < count; index++) {
        addRecord(eventTimes[index], rowKnownTimes[index]);
      }
    }
  }

  void addAll(LastBarTimes other) {
    WindowRange shared = windows.intersect(other.windows);
    for (long window = shared.start(); window < shared.end(); window++) {
      addKnownTime(window, other.getKnownTime(window));
    }
  }

  private void addKnownTime(long window, long knownTime) {
    int index = (int) (window - windows.start());
    knownTimes[index] = Math.min(knownTimes[index], knownTime);
  }
}
