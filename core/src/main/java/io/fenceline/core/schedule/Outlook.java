package io.fenceline.core.schedule;

import java.time.LocalDate;
import java.time.YearMonth;

/**
 * The properties of a session that depend on later sessions. A change of the calendar keeps those
 * of the sessions that have begun, since published results may have used them.
 *
 * @param sessionsLeftInMonth NaN if the calendar ends before the month does
 */
public record Outlook(boolean endsWeek, boolean endsMonth, double sessionsLeftInMonth) {

  static Outlook computeOutlook(Calendar calendar, int session) {
    int lastSession = calendar.getSessionCount() - 1;
    LocalDate date = calendar.getDate(session);
    LocalDate monthEnd = YearMonth.from(date).atEndOfMonth();
    int end = session + 1;
    while (end <= lastSession && !calendar.getDate(end).isAfter(monthEnd)) {
      end++;
    }
    return new Outlook(
        Period.WEEK.isLastSession(calendar, session),
        Period.MONTH.isLastSession(calendar, session),
        calendar.getDate(lastSession).isBefore(monthEnd) ? Double.NaN : end - session - 1);
  }
}
