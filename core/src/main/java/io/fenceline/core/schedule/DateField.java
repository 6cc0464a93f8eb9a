package io.fenceline.core.schedule;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import java.time.LocalDate;

/**
 * A property of a bar's date. With a calendar, that is the UTC date of the middle of its session,
 * which is the exchange's own date even where a session crosses midnight in UTC. Without one, it is
 * the UTC date of the instant before the bar's end.
 */
public enum DateField {
  /** From 1 to 12. */
  MONTH,
  /** From 1 for Monday to 7. */
  DAY_OF_WEEK,
  /** Needs a calendar, and is NaN if that ends before the month does. */
  SESSIONS_LEFT_IN_MONTH,
  /** The same in {@code XNYS-2000}, with the closures that had not been announced yet. */
  SCHEDULED_SESSIONS_LEFT_IN_MONTH,
  /** The bar's end, in seconds since the Unix epoch. */
  BAR_END;

  public double computeValue(Schedule schedule, long bar) {
    Calendar calendar = schedule.getCalendar();
    LocalDate date =
        calendar == null
            ? LocalDate.ofEpochDay(Math.floorDiv(schedule.getBarEnd(bar) - 1, Times.DAY))
            : calendar.getDate(schedule.getSession(bar));
    return switch (this) {
      case BAR_END -> Times.toSeconds(schedule.getBarEnd(bar));
      case MONTH -> date.getMonthValue();
      case DAY_OF_WEEK -> date.getDayOfWeek().getValue();
      case SESSIONS_LEFT_IN_MONTH ->
          requireNonNull(calendar).getOutlook(schedule.getSession(bar)).sessionsLeftInMonth();
      case SCHEDULED_SESSIONS_LEFT_IN_MONTH ->
          SESSIONS_LEFT_IN_MONTH.computeValue(schedule, bar)
              + NewYorkCalendar.countUnannouncedClosures(date);
    };
  }
}
