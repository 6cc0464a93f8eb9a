package io.fenceline.core.schedule;

import java.util.Optional;

/** The calendars that every cluster has. Thread-safe. */
public final class BuiltInCalendars {
  public static final String XNYS = "XNYS";

  private BuiltInCalendars() {}

  public static Optional<Calendar> find(String name) {
    return name.equals(XNYS) ? Optional.of(NewYorkCalendar.CALENDAR) : Optional.empty();
  }
}
