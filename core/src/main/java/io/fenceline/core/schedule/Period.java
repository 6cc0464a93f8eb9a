package io.fenceline.core.schedule;

import io.fenceline.core.Times;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** A window of several sessions. A schedule with a calendar names it by its nominal duration. */
public enum Period {
  /** From Monday to Sunday. */
  WEEK(7 * Times.DAY),
  MONTH(31 * Times.DAY);

  private final long duration;

  Period(long duration) {
    this.duration = duration;
  }

  public long getDuration() {
    return duration;
  }

  static Optional<Period> findByDuration(long duration) {
    return Arrays.stream(values()).filter(period -> period.duration == duration).findAny();
  }

  /** Returns the close of each period's last session. */
  long[] listEnds(Calendar calendar) {
    return IntStream.range(0, calendar.getSessionCount())
        .filter(session ->
            calendar
                .findFixedOutlook(session)
                .map(outlook -> this == WEEK ? outlook.endsWeek() : outlook.endsMonth())
                .orElseGet(() -> isLastSession(calendar, session)))
        .mapToLong(session -> calendar.closes()[session])
        .toArray();
  }

  boolean isLastSession(Calendar calendar, int session) {
    return session == calendar.getSessionCount() - 1
        || separatesDates(calendar.getDate(session), calendar.getDate(session + 1));
  }

  boolean separatesDates(LocalDate date, LocalDate nextDate) {
    return findFirstDate(nextDate).isAfter(date);
  }

  private LocalDate findFirstDate(LocalDate date) {
    return this == WEEK ? date.with(DayOfWeek.MONDAY) : date.withDayOfMonth(1);
  }
}
