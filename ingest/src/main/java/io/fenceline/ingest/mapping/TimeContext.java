package io.fenceline.ingest.mapping;

import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * The cluster's clock and its calendars by name.
 *
 * @param calendarZones finds the name of an added calendar's time zone, if it has one
 */
public record TimeContext(
    long nowNanos,
    Function<String, Optional<Calendar>> calendars,
    Function<String, Optional<String>> calendarZones,
    LongPredicate isStoredEventTime) {
  public TimeContext(
      long nowNanos,
      Function<String, Optional<Calendar>> calendars,
      Function<String, Optional<String>> calendarZones) {
    this(nowNanos, calendars, calendarZones, _ -> false);
  }

  /** {@code predicate} tells whether the dataset has a row with an event time. */
  public TimeContext withStoredEventTimes(LongPredicate predicate) {
    return new TimeContext(nowNanos, calendars, calendarZones, predicate);
  }

  /** Creates the context of a feed, whose rows a client may decode without a cluster. */
  public static TimeContext createLocal() {
    return new TimeContext(
        TimeSource.SYSTEM.getWallNanos(), BuiltInCalendars::find, _ -> Optional.empty());
  }
}
