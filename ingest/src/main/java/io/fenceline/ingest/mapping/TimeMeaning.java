package io.fenceline.ingest.mapping;

import java.time.LocalDate;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;

/** Which time of a record a parsed date or instant stands for. Thread-safe. */
interface TimeMeaning {
  long resolveDate(LocalDate date, @Nullable TimeZoneRules zone);

  /** Resolves the period from {@code date} to {@code otherEnd}, which can be before it. */
  default long resolvePeriod(LocalDate date, LocalDate otherEnd, @Nullable TimeZoneRules zone) {
    return resolveDate(date, zone);
  }

  default long resolveInstant(long time) {
    return time;
  }

  /** Resolves a count since the epoch, which has no written offset. */
  default long resolveEpochTime(long time) {
    return resolveInstant(time);
  }

  /** Resolves a midnight without an offset, unless {@link #readsMidnightAsDate}. */
  default long resolveLocalMidnight(LocalDate date, TimeZoneRules zone) {
    return resolveInstant(TimeRange.toNanos(zone.toInstant(date.atStartOfDay())));
  }

  /** Tells whether a flag says that the column has dates, which data frames hold as midnights. */
  default boolean readsMidnightAsDate() {
    return false;
  }

  /** Tells whether every instant stands for itself. */
  default boolean keepsInstants() {
    return !readsMidnightAsDate();
  }

  static TimeZoneRules requireZone(@Nullable TimeZoneRules zone) {
    if (zone == null) {
      throw new CellException(
          "has no UTC offset. Name its time zone, as in --timezone UTC or --timezone"
              + " America/New_York");
    }
    return zone;
  }

  /**
   * An event time plus a shift. A date is its start, and is shifted on the local clock.
   *
   * @param mayBeDate whether a local midnight can stand for a date
   */
  record EventTime(long shiftNanos, boolean mayBeDate) implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return TimeRange.toNanos(
          requireZone(zone).findFirstInstant(date.atStartOfDay().plusNanos(shiftNanos)));
    }

    @Override
    public long resolveInstant(long time) {
      return TimeRange.addDuration(time, shiftNanos);
    }

    @Override
    public long resolveLocalMidnight(LocalDate date, TimeZoneRules zone) {
      long time = TimeMeaning.super.resolveLocalMidnight(date, zone);
      if (mayBeDate && time != resolveDate(date, zone)) {
        throw new CellException(
            "can be a date or a time, which --event-time-shift moves differently across a daylight-saving change. Write the column as dates, or with its time zone or offset");
      }
      return time;
    }

    @Override
    public boolean keepsInstants() {
      return shiftNanos == 0;
    }
  }

  /** The event times of a column that has only midnights, which stand for dates. */
  record EventDate() implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      return TimeRange.toNanos(requireZone(zone).findFirstInstant(date.atStartOfDay()));
    }

    @Override
    public long resolveLocalMidnight(LocalDate date, TimeZoneRules zone) {
      return resolveDate(date, zone);
    }
  }

  /** A known time. A date is at {@code timeOfDay}, or else at its last nanosecond. */
  record KnownTime(@Nullable LocalTime timeOfDay) implements TimeMeaning {
    @Override
    public long resolveDate(LocalDate date, @Nullable TimeZoneRules zone) {
      TimeZoneRules rules = requireZone(zone);
      return TimeRange.toNanos(
          timeOfDay == null
              ? rules.findFirstInstant(date.plusDays(1).atStartOfDay()).minusNanos(1)
              : rules.toInstant(date.atTime(timeOfDay)));
    }

    @Override
    public boolean readsMidnightAsDate() {
      return timeOfDay != null;
    }
  }
}
