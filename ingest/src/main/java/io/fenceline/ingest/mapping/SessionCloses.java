package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a date as the last close of a calendar on that day. A close at midnight ends the day
 * before. A date before the calendar gets its latest closing time, so that no row is early.
 */
final class SessionCloses implements TimeMeaning {
  private static final TimeZoneRules BUILT_IN_ZONE = TimeZoneRules.parseName("America/New_York");

  private final String name;
  private final Calendar calendar;
  private final @Nullable TimeZoneRules calendarZone;
  private final long shiftNanos;
  private final Map<LocalDate, Integer> sessionsByDate = new HashMap<>();
  private final LocalDate firstDate;
  private final LocalDate lastDate;
  private final Duration latestClosingTime;
  private volatile boolean hasEarlierDates;

  SessionCloses(String name, Calendar calendar, @Nullable TimeZoneRules zone, long shiftNanos) {
    this.name = name;
    this.calendar = calendar;
    this.shiftNanos = shiftNanos;
    calendarZone = zone;
    Duration latest = Duration.ZERO;
    for (int session = 0; session < calendar.getSessionCount(); session++) {
      LocalDate date = getDate(session);
      checkZone(session, date);
      sessionsByDate.put(date, session);
      var closingTime =
          Duration.between(date.atStartOfDay(), toLocalTime(calendar.closes()[session]));
      latest = closingTime.compareTo(latest) > 0 ? closingTime : latest;
    }
    latestClosingTime = latest;
    firstDate = getDate(0);
    lastDate = getDate(calendar.getSessionCount() - 1);
  }

  @Override
  public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
    return TimeRange.addDuration(
        date.isBefore(firstDate) ? assumeClose(date) : findClose(date), shiftNanos);
  }

  @Override
  public long resolveInstant(long time) {
    throw new CellException(
        "has a time of day in --timezone %s, but --session-close needs a date or a midnight"
            .formatted(requireNonNullElse(calendarZone, TimeZoneRules.UTC).name()));
  }

  @Override
  public boolean readsMidnightAsDate() {
    return true;
  }

  /** Describes the assumption, if a date so far was before the calendar. */
  Optional<String> findNote() {
    return hasEarlierDates
        ? Optional.of(
            "Calendar %s starts on %s; earlier dates got its latest closing time, %s%s"
                .formatted(
                    name,
                    firstDate,
                    firstDate.atStartOfDay().plus(latestClosingTime).toLocalTime(),
                    name.equals(BuiltInCalendars.XNYS)
                        ? ". XNYS-2000 has the earlier sessions"
                        : ""))
        : Optional.empty();
  }

  /** An added calendar has no zone, so only {@code --timezone} dates its sessions. */
  private void checkZone(int session, LocalDate date) {
    if (calendarZone == null || !BuiltInCalendars.NAMES.contains(name)) {
      return;
    }
    LocalDate exchangeDate =
        BUILT_IN_ZONE.toLocalTime(Times.toInstant(calendar.closes()[session] - 1)).toLocalDate();
    if (!date.equals(exchangeDate)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "In --timezone %s, the session of calendar %s on %s closes on %s, so a row would get another day's close. Pass --timezone %s, and write other local times with their offsets"
              .formatted(calendarZone.name(), name, exchangeDate, date, BUILT_IN_ZONE.name()));
    }
  }

  private long assumeClose(LocalDate date) {
    if (calendarZone == null) {
      throw new CellException(
          ("is before the first session of calendar %s, on %s. Pass the exchange's --timezone to"
                  + " give such dates the calendar's latest closing time")
              .formatted(name, firstDate));
    }
    hasEarlierDates = true;
    return TimeRange.toNanos(
        calendarZone.findFirstInstant(date.atStartOfDay().plus(latestClosingTime)));
  }

  private long findClose(LocalDate date) {
    Integer session = sessionsByDate.get(date);
    if (session == null) {
      throw new CellException(
          ("is not the day of a session of calendar %s, which ends on %s. Check --timezone, remove"
                  + " the row, or add a calendar that has this session with `calendar add`")
              .formatted(name, lastDate));
    }
    if (calendarZone == null
        && !toLocalTime(calendar.opens()[session]).toLocalDate().equals(date)) {
      throw new CellException(
          "needs the exchange's --timezone, because a session of calendar %s spans two UTC dates"
              .formatted(name));
    }
    return calendar.closes()[session];
  }

  private LocalDate getDate(int session) {
    return toLocalTime(calendar.closes()[session] - 1).toLocalDate();
  }

  private LocalDateTime toLocalTime(long time) {
    return requireNonNullElse(calendarZone, TimeZoneRules.UTC).toLocalTime(Times.toInstant(time));
  }
}
