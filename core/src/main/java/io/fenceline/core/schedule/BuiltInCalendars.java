package io.fenceline.core.schedule;

import io.fenceline.core.ContentHash;
import java.util.List;
import java.util.Optional;

/** The calendars that every cluster has, before any change. Thread-safe. */
public final class BuiltInCalendars {
  public static final String XNYS = "XNYS";

  /** XNYS with earlier sessions, and so with other bar numbers. No added calendar has a hyphen. */
  public static final String XNYS_2000 = "XNYS-2000";

  public static final List<String> NAMES = List.of(XNYS, XNYS_2000);

  private static final class Recent {
    static final Calendar CALENDAR = NewYorkCalendar.buildCalendar(2015).applyChanges(List.of());
  }

  private static final class Whole {
    static final Calendar CALENDAR = NewYorkCalendar.buildCalendar(2000).applyChanges(List.of());
  }

  private BuiltInCalendars() {}

  public static Optional<Calendar> find(String name) {
    return switch (name) {
      case XNYS -> Optional.of(Recent.CALENDAR);
      case XNYS_2000 -> Optional.of(Whole.CALENDAR);
      default -> Optional.empty();
    };
  }

  /** Returns the name of a built-in {@code calendar}, changed or not. */
  public static String getName(Calendar calendar) {
    return calendar.opens()[0] == Recent.CALENDAR.opens()[0] ? XNYS : XNYS_2000;
  }

  /** Returns the original against which the changes of {@code original} are made. */
  public static Calendar getChangeBase(Calendar original) {
    return getChangeKey(original).equals(Recent.CALENDAR.getId()) ? Recent.CALENDAR : original;
  }

  /** Calendars with one id give the same flow ids, so they must have the same changes. */
  public static ContentHash getChangeKey(Calendar calendar) {
    return (isXnys2000(calendar) ? Recent.CALENDAR : calendar).getId();
  }

  /** Tells whether the original sessions of {@code calendar} are those of {@link #XNYS_2000}. */
  public static boolean isXnys2000(Calendar calendar) {
    return calendar.opens()[0] < Recent.CALENDAR.opens()[0]
        && calendar.getId().equals(Whole.CALENDAR.getId());
  }
}
