package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;

/**
 * Finds the sessions of bars. It keeps the last one found, because most lookups follow one of a
 * nearby bar. Not thread-safe.
 */
public final class Sessions {
  private final Schedule schedule;
  private int session;
  private long firstBar;
  private long endBar;

  public Sessions(Schedule schedule) {
    this.schedule = schedule;
  }

  public int getSession(long bar) {
    if (bar < firstBar || bar >= endBar) {
      session = schedule.getSession(bar);
      firstBar = schedule.getFirstBarOfSession(session);
      endBar = firstBar + schedule.getBarCount(session);
    }
    return session;
  }

  public int getBarOfSession(long bar) {
    getSession(bar);
    return (int) (bar - firstBar);
  }

  /** Returns the last bar of the session of {@code bar}. */
  long getLastBar(long bar) {
    getSession(bar);
    return endBar - 1;
  }

  /** Returns -1, which precedes a calendar's first bar, if the scope has no bar of that age. */
  public long findBarOfAge(long bar, int age, Scope scope) {
    if (scope == Scope.ALL) {
      return bar - age;
    }
    int number = getBarOfSession(bar);
    if (scope == Scope.SESSION) {
      return age > number ? -1 : bar - age;
    }
    int earlier = getSession(bar) - age;
    return earlier < 0 || number >= schedule.getBarCount(earlier)
        ? -1
        : schedule.getFirstBarOfSession(earlier) + number;
  }

  /** Returns the oldest bar that a lookback of consecutive bars covers at {@code bar}. */
  public long findFirstBarInScope(long bar, Lookback lookback) {
    long scopeStart =
        lookback.scope() == Scope.SESSION ? bar - getBarOfSession(bar) : schedule.getFirstBar();
    return Math.max(scopeStart, bar - lookback.barCount() + 1);
  }
}
