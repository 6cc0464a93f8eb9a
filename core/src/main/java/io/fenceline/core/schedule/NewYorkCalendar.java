package io.fenceline.core.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Times;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The sessions of the New York Stock Exchange from 2000 to 2027.
 *
 * <p>The calendar's content is part of flow ids, so UTC offsets come from the daylight-saving rule
 * in this class and not from the JDK's time zone database, which differs between nodes.
 */
final class NewYorkCalendar {

  private static final LocalDate END_DATE = LocalDate.of(2028, 1, 1);
  private static final LocalTime OPEN = LocalTime.of(9, 30);
  private static final LocalTime CLOSE = LocalTime.of(16, 0);

  /**
   * The closures that were announced after the first session of their month, by the last session
   * that opened before the announcement.
   */
  private static final Map<LocalDate, Integer> LATE_CLOSURE_COUNTS =
      Map.of(
          LocalDate.of(2001, 9, 10), 4, LocalDate.of(2004, 6, 7), 1, LocalDate.of(2012, 10, 26), 2);

  /** The only session that became the last of its week after it had closed. */
  private static final LocalDate UNSCHEDULED_WEEK_END = LocalDate.of(2001, 9, 10);

  private NewYorkCalendar() {}

  /** Moves that end to the next session's close, so that all windows keep their indexes. */
  static long[] deferUnscheduledWeekEnd(Calendar calendar, long[] weekEnds) {
    return LongStream.of(weekEnds)
        .mapToInt(calendar::findSession)
        .map(session ->
            calendar.getDate(session).equals(UNSCHEDULED_WEEK_END) ? session + 1 : session)
        .mapToLong(session -> calendar.closes()[session])
        .toArray();
  }

  /** Counts the closures in the month of {@code date} that were announced after its open. */
  static int countUnannouncedClosures(LocalDate date) {
    return LATE_CLOSURE_COUNTS.entrySet().stream()
        .filter(entry -> YearMonth.from(entry.getKey()).equals(YearMonth.from(date)))
        .filter(entry -> !date.isAfter(entry.getKey()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  static Calendar buildCalendar(int firstYear) {
    Map<String, String> exceptions = readExceptions();
    LongStream.Builder opens = LongStream.builder();
    LongStream.Builder closes = LongStream.builder();
    for (LocalDate date = LocalDate.of(firstYear, 1, 1);
        date.isBefore(END_DATE);
        date = date.plusDays(1)) {
      String closeTime = exceptions.get(date.toString());
      if (date.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0 && !"closed".equals(closeTime)) {
        opens.add(toNanos(date, OPEN));
        closes.add(toNanos(date, closeTime == null ? CLOSE : LocalTime.parse(closeTime)));
      }
    }
    return new Calendar(opens.build().toArray(), closes.build().toArray());
  }

  private static long toNanos(LocalDate date, LocalTime time) {
    boolean hasEarlierRule = date.getYear() < 2007;
    LocalDate daylightStart = hasEarlierRule ? findSunday(date, 4, 1) : findSunday(date, 3, 2);
    LocalDate daylightEnd = hasEarlierRule ? findSunday(date, 10, -1) : findSunday(date, 11, 1);
    int offsetHours = !date.isBefore(daylightStart) && date.isBefore(daylightEnd) ? -4 : -5;
    return Times.toNanos(date.atTime(time).toInstant(ZoneOffset.ofHours(offsetHours)));
  }

  /** An {@code ordinal} of -1 is the last Sunday of {@code month}, in the year of {@code date}. */
  private static LocalDate findSunday(LocalDate date, int month, int ordinal) {
    return date.withMonth(month)
        .with(TemporalAdjusters.dayOfWeekInMonth(ordinal, DayOfWeek.SUNDAY));
  }

  /** Maps the ISO date of each holiday to {@code closed}, and of each early close to its time. */
  private static Map<String, String> readExceptions() {
    try (InputStream stream = NewYorkCalendar.class.getResourceAsStream("xnys.csv")) {
      return new String(stream.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(",", 2))
          .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
