package io.fenceline.gateway.runs;

import io.fenceline.core.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;

/** Counts the last bars of windows whose records all came after the as-of time. Not thread-safe. */
final class LateBars {
  private static final int MAX_LISTED_BAR_COUNT = 5;

  private final List<Long> firstBarEnds = new ArrayList<>();
  private long barCount;
  private long lateBarCount;
  private long requiredDelay;
  private boolean isUnchecked;

  /** Returns the result for a range whose records are too many to read. */
  static LateBars createUnchecked() {
    var bars = new LateBars();
    bars.isUnchecked = true;
    return bars;
  }

  boolean isUnchecked() {
    return isUnchecked;
  }

  /** Adds windows that follow those added before. */
  void addWindows(Schedule schedule, LastBarTimes times) {
    for (long window = times.getWindows().start(); window < times.getWindows().end(); window++) {
      long knownTime = times.getKnownTime(window);
      if (knownTime == LastBarTimes.NO_RECORD) {
        continue;
      }
      barCount++;
      if (knownTime > schedule.getAsOfTime(window)) {
        requiredDelay = Math.max(requiredDelay, knownTime - schedule.getWindowEnd(window));
        if (++lateBarCount <= MAX_LISTED_BAR_COUNT) {
          firstBarEnds.add(schedule.getWindowEnd(window));
        }
      }
    }
  }

  /** Returns the number of bars that have records. */
  long getBarCount() {
    return barCount;
  }

  long getLateBarCount() {
    return lateBarCount;
  }

  /** Returns the ends of the first few late bars. */
  List<Long> getFirstBarEnds() {
    return firstBarEnds;
  }

  /** Returns the least delay at which each late bar has a record. */
  long getRequiredDelay() {
    return requiredDelay;
  }
}
