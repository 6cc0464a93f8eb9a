package io.fenceline.core.schedule;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.function.IntFunction;

/**
 * The properties of a session that depend on later sessions. {@link CalendarHistory} defines them
 * for a changed calendar.
 *
 * @param sessionsLeftInMonth NaN if the calendar ends before the month does
 */
public record Outlook(boolean endsWeek, boolean endsMonth, double sessionsLeftInMonth) {

  /**
   * {@code getLaterDate} gives the dates of the {@code laterCount} later sessions, from offset 0.
   */
  static Outlook computeOutlook(
      LocalDate date, int laterCount, IntFunction<LocalDate> getLaterDate) {
    LocalDate monthEnd = YearMonth.from(date).atEndOfMonth();
    int count = 0;
    while (count < laterCount && !getLaterDate.apply(count).isAfter(monthEnd)) {
      count++;
    }
    LocalDate lastDate = laterCount == 0 ? date : getLaterDate.apply(laterCount - 1);
    return new Outlook(
        laterCount == 0 || Period.WEEK.separatesDates(date, getLaterDate.apply(0)),
        count == 0,
        lastDate.isBefore(monthEnd) ? Double.NaN : count);
  }
}
