package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.Segment;
import java.util.Arrays;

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

  void addSegment(Segment segment) {
    int rowCount = segment.getStatistics().rowCount();
    long[] eventTimes = new long[BUFFER_ROW_COUNT];
    long[] rowKnownTimes = new long[BUFFER_ROW_COUNT];
    for (int fromRow = 0; fromRow < rowCount; fromRow += BUFFER_ROW_COUNT) {
      int count = Math.min(BUFFER_ROW_COUNT, rowCount - fromRow);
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
