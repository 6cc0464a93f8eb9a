package io.fenceline.ingest.mapping;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A month, a quarter or a year. */
record CalendarPeriod(LocalDate firstDate, int monthCount) {
  private static final Pattern DEFAULT_FORMAT =
      Pattern.compile("(?i)(\\d{4})(?:[-/ ]?Q([1-4])|(?:[-/]?M|[-/]|(?=\\d\\d))(0?[1-9]|1[0-2]))?");

  /** Parses 2024, 2024Q1, 2024-01, 2024M1 or 202401, or else returns null. */
  static @Nullable CalendarPeriod parse(String text) {
    Matcher match = DEFAULT_FORMAT.matcher(text);
    if (!match.matches()) {
      return null;
    }
    return create(
        Integer.parseInt(match.group(1)),
        match.group(2) == null ? 0 : Integer.parseInt(match.group(2)),
        match.group(3) == null ? 0 : Integer.parseInt(match.group(3)));
  }

  /**
   * Returns null unless {@code text} matches, and {@code formatter} has no field below the month.
   */
  static @Nullable CalendarPeriod parse(String text, DateTimeFormatter formatter) {
    try {
      TemporalAccessor fields = formatter.parse(text);
      CalendarPeriod period =
          create(
              fields.get(ChronoField.YEAR),
              fields.isSupported(IsoFields.QUARTER_OF_YEAR)
                  ? IsoFields.QUARTER_OF_YEAR
                      .range()
                      .checkValidIntValue(
                          fields.getLong(IsoFields.QUARTER_OF_YEAR), IsoFields.QUARTER_OF_YEAR)
                  : 0,
              fields.isSupported(ChronoField.MONTH_OF_YEAR)
                  ? fields.get(ChronoField.MONTH_OF_YEAR)
                  : 0);
      // It throws if the pattern has a week, a day or a time.
      var _ = formatter.format(YearMonth.from(period.firstDate));
      return period;
    } catch (DateTimeException e) {
      return null;
    }
  }

  LocalDate getLastDate() {
    return firstDate.plusMonths(monthCount).minusDays(1);
  }

  /** A {@code quarter} or {@code month} of 0 is absent. */
  private static CalendarPeriod create(int year, int quarter, int month) {
    if (month != 0) {
      return new CalendarPeriod(LocalDate.of(year, month, 1), 1);
    }
    return quarter != 0
        ? new CalendarPeriod(LocalDate.of(year, 3 * quarter - 2, 1), 3)
        : new CalendarPeriod(LocalDate.of(year, 1, 1), 12);
  }
}
