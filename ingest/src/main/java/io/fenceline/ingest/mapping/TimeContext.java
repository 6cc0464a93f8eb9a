package io.fenceline.ingest.mapping;

import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The cluster's clock and its calendars by name.
 *
 * @param calendarZones finds the name of an added calendar's time zone, if it has one
 */
public record TimeContext(
    long nowNanos,
    Function<String, Optional<Calendar>> calendars,
    Function<String, Optional<String>> calendarZones,
    Function<Long, Map<String, Set<Long>>> listStoredKeys) {
  public TimeContext(
      long nowNanos,
      Function<String, Optional<Calendar>> calendars,
      Function<String, Optional<String>> calendarZones) {
    this(nowNanos, calendars, calendarZones, _ -> Map.of());
  }

  /**
   * {@code listKeys} returns the keys of the dataset's rows with an event time, each with its
   * record ids.
   */
  public TimeContext withStoredKeys(Function<Long, Map<String, Set<Long>>> listKeys) {
    return new TimeContext(nowNanos, calendars, calendarZones, listKeys);
  }

  /** Creates the context of a feed, whose rows a client may decode without a cluster. */
  public static TimeContext createLocal() {
    return new TimeContext(
        TimeSource.SYSTEM.getWallNanos(), BuiltInCalendars::find, _ -> Optional.empty());
  }
}
