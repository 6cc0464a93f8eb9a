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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a date as the last close of a calendar on that day. A close at midnight ends the day
 * before. A date before the calendar gets its latest closing time, so that no row is early.
 */
final class SessionCloses implements TimeMeaning {
  private final String name;
  private final Calendar calendar;
  private final @Nullable TimeZoneRules calendarZone;
  private final @Nullable TimeZoneRules exchangeZone;
  private final long shiftNanos;
  private final Map<LocalDate, Integer> sessionsByDate = new HashMap<>();
  private final Function<Long, Map<String, Set<Long>>> listStoredKeys;
  private final Map<LocalDate, List<Long>> formerClosesByDate;
  private final Map<Long, Map<String, Set<Long>>> storedKeysByTime = new ConcurrentHashMap<>();
  private final LocalDate firstDate;
  private final LocalDate lastDate;
  private final Duration latestClosingTime;
  private final int latestClosingSession;
  private volatile boolean hasEarlierDates;

  SessionCloses(
      String name,
      Calendar calendar,
      @Nullable TimeZoneRules exchangeZone,
      @Nullable TimeZoneRules zone,
      long shiftNanos,
      Function<Long, Map<String, Set<Long>>> listStoredKeys) {
    this.listStoredKeys = listStoredKeys;
    this.exchangeZone = exchangeZone;
    this.name = name;
    this.calendar = calendar;
    this.shiftNanos = shiftNanos;
    calendarZone = zone;
    Duration latest = Duration.ZERO;
    int latestSession = 0;
    for (int session = 0; session < calendar.getSessionCount(); session++) {
      LocalDate date = getDate(session);
      checkZone(session, date);
      sessionsByDate.put(date, session);
      var closingTime =
          Duration.between(date.atStartOfDay(), toLocalTime(calendar.closes()[session]));
      if (closingTime.compareTo(latest) > 0) {
        latest = closingTime;
        latestSession = session;
      }
    }
    latestClosingTime = latest;
    latestClosingSession = latestSession;
    formerClosesByDate =
        calendar.getFormerCloses().entrySet().stream()
            .filter(entry -> endsDate(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .filter(close -> !isLastClose(close))
            .sorted(Comparator.reverseOrder())
            .collect(Collectors.groupingBy(this::getCloseDate));
    firstDate = getDate(0);
    lastDate = getDate(calendar.getSessionCount() - 1);
  }

  @Override
  public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
    return TimeRange.addDuration(
        date.isBefore(firstDate) ? assumeClose(date) : findClose(date), shiftNanos);
  }

  /** Takes the period's session that is nearest to {@code date}. */
  @Override
  public long resolvePeriod(LocalDate date, LocalDate otherEnd, @Nullable TimeZoneRules zone) {
    LocalDate sessionDate = date;
    while (isHoliday(sessionDate) && !sessionDate.equals(otherEnd)) {
      sessionDate = sessionDate.plusDays(date.isBefore(otherEnd) ? 1 : -1);
    }
    return resolveDate(sessionDate, zone);
  }

  /** Tells whether the calendar covers {@code date}, and has no session on it. */
  boolean isHoliday(LocalDate date) {
    return date.isAfter(firstDate) && date.isBefore(lastDate) && !sessionsByDate.containsKey(date);
  }

  @Override
  public long resolveInstant(long time) {
    throw new CellException(
        "has a time of day in --timezone %s, but --session-close needs a date or a midnight"
            .formatted(getZone().name()));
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

  private void checkZone(int session, LocalDate date) {
    if (exchangeZone == null) {
      return;
    }
    LocalDate exchangeDate =
        exchangeZone.toLocalTime(Times.toInstant(calendar.closes()[session] - 1)).toLocalDate();
    if (!date.equals(exchangeDate)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "In --timezone %s, the session of calendar %s on %s closes on %s, so a row would get another day's close. Pass --timezone %s, and write other local times with their offsets"
              .formatted(getZone().name(), name, exchangeDate, date, exchangeZone.name()));
    }
  }

  /**
   * Without {@link #exchangeZone}, refuses a session that {@code --timezone} moves to another date
   * than UTC does: a night session looks like a day session of another zone.
   */
  private void checkUnambiguousDate(int session) {
    long close = calendar.closes()[session];
    long middle = close - Math.min(close - calendar.opens()[session], Times.DAY) / 2;
    LocalDate utcDate = LocalDate.ofEpochDay(Math.floorDiv(middle, Times.DAY));
    LocalDate date = getDate(session);
    if (exchangeZone == null && !date.equals(utcDate)) {
      throw new CellException(
          ("would get the close %1$s of calendar %2$s, whose session is on %3$s in --timezone %4$s but on %5$s in UTC."
                  + " Pass the exchange's --timezone. If that is %4$s, state it once with"
                  + " `calendar add %2$s FILE --timezone %4$s`")
              .formatted(Times.format(close), name, date, getZone().name(), utcDate));
    }
  }

  private long assumeClose(LocalDate date) {
    if (calendarZone == null) {
      throw new CellException(
          ("is before the first session of calendar %s, on %s. Pass the exchange's --timezone to"
                  + " give such dates the calendar's latest closing time")
              .formatted(name, firstDate));
    }
    checkUnambiguousDate(latestClosingSession);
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
    checkUnambiguousDate(session);
    return calendar.closes()[session];
  }

  boolean hasFormerCloses() {
    return !formerClosesByDate.isEmpty();
  }

  /**
   * Prefers the close at which the dataset has the key's row of that date, so that a repeat stays
   * one: the date's last close, or else the latest that was its last in an earlier version. A null
   * {@code recordId} matches any.
   */
  long selectStoredTime(String key, @Nullable Long recordId, long eventTime) {
    List<Long> formerCloses = formerClosesByDate.get(getCloseDate(eventTime - shiftNanos));
    return formerCloses == null
        ? eventTime
        : Stream.concat(
                Stream.of(eventTime), formerCloses.stream().map(close -> close + shiftNanos))
            .filter(time -> isStored(key, recordId, time))
            .findFirst()
            .orElse(eventTime);
  }

  private boolean isStored(String key, @Nullable Long recordId, long time) {
    Set<Long> recordIds = storedKeysByTime.computeIfAbsent(time, listStoredKeys).get(key);
    return recordIds != null && (recordId == null || recordIds.contains(recordId));
  }

  private boolean endsDate(long close, long nextClose) {
    return nextClose == Long.MAX_VALUE || !getCloseDate(close).equals(getCloseDate(nextClose));
  }

  private boolean isLastClose(long close) {
    Integer session = sessionsByDate.get(getCloseDate(close));
    return session != null && calendar.closes()[session] == close;
  }

  private LocalDate getDate(int session) {
    return getCloseDate(calendar.closes()[session]);
  }

  private LocalDate getCloseDate(long close) {
    return toLocalTime(close - 1).toLocalDate();
  }

  private LocalDateTime toLocalTime(long time) {
    return getZone().toLocalTime(Times.toInstant(time));
  }

  private TimeZoneRules getZone() {
    return requireNonNullElse(calendarZone, TimeZoneRules.UTC);
  }
}
