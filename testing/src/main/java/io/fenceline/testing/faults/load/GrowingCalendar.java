package io.fenceline.testing.faults.load;

import io.fenceline.core.Times;

/** A calendar of consecutive one-minute sessions, which its client extends. Not thread-safe. */
final class GrowingCalendar {
  private final HttpApi api;
  private final String name;
  private long endTime;

  /** Covers the time from {@code startTime} until at least {@code minEndTime}. */
  GrowingCalendar(DatasetClient dataset, long startTime, long minEndTime) {
    api = dataset.api();
    name = dataset.name() + "_sessions";
    endTime = startTime - startTime % Times.MINUTE;
    api.upload("calendars/" + name, formatNextSessions(minEndTime)).requireBody();
  }

  String getName() {
    return name;
  }

  void extendUntil(long minEndTime) {
    if (endTime < minEndTime) {
      api.upload("calendars/" + name + "/sessions", formatNextSessions(minEndTime)).requireBody();
    }
  }

  private String formatNextSessions(long minEndTime) {
    var text = new StringBuilder("open,close\n");
    for (; endTime < minEndTime; endTime += Times.MINUTE) {
      text.append(Times.format(endTime) + "," + Times.format(endTime + Times.MINUTE) + "\n");
    }
    return text.toString();
  }
}
