package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.Segment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The least known time of the records in each window's last bar. Not thread-safe. */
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

  /** Adds the records of {@code keys}, or all if that is null. */
  void addSegment(Segment segment, @Nullable List<String> keys) {
    if (keys == null) {
      addRows(segment, 0, segment.getStatistics().rowCount());
    } else {
      segment.getKeys().findIndexes(keys).stream()
          .forEach(key -> addRows(segment, segment.getKeyStart(key), segment.getKeyStart(key + 1)));
    }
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
