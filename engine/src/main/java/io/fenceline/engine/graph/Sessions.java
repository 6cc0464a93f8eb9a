package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;

/**
 * Finds the sessions of bars. It keeps the last one found, because most lookups follow one of a
 * nearby bar. Not thread-safe.
 */
final class Sessions {
  private final Schedule schedule;
  private int session;
  private long firstBar;
  private long endBar;

  Sessions(Schedule schedule) {
    this.schedule = schedule;
  }

  int getSession(long bar) {
    if (bar < firstBar || bar >= endBar) {
      session = schedule.getSession(bar);
      firstBar = schedule.getFirstBarOfSession(session);
      endBar = firstBar + schedule.getBarCount(session);
    }
    return session;
  }

  int getBarOfSession(long bar) {
    getSession(bar);
    return (int) (bar - firstBar);
  }

  /** Returns the last bar of the session of {@code bar}. */
  long getLastBar(long bar) {
    getSession(bar);
    return endBar - 1;
  }
}
