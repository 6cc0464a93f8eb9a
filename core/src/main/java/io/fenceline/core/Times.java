package io.fenceline.core;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the product's time type: a {@code long} of nanoseconds since the Unix epoch, UTC. */
public final class Times {
  public static final long MILLISECOND = 1_000_000L;
  public static final long SECOND = 1_000 * MILLISECOND;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;
  public static final long MAX_DURATION_DAY_COUNT = 36_500;

  private Times() {}

  /** Refuses an instant that a {@code long} cannot hold. */
  public static long toNanos(Instant instant) {
    try {
      return ChronoUnit.NANOS.between(Instant.EPOCH, instant);
    } catch (ArithmeticException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Time %s is outside the supported years 1678 to 2261".formatted(instant),
          e);
    }
  }

  public static Instant toInstant(long nanos) {
    return Instant.ofEpochSecond(0, nanos);
  }

  /** Returns the seconds by which a flow reads a time. Whole seconds are exact. */
  public static double toSeconds(long nanos) {
    return Math.floorDiv(nanos, SECOND) + Math.floorMod(nanos, SECOND) / 1e9;
  }

  /** Returns ISO-8601 with seconds and {@code Z}, and a fraction only where it is not zero. */
  public static String format(long nanos) {
    return toInstant(nanos).toString();
  }

  /** Parses a time argument: ISO-8601 with an offset, or a date alone as midnight UTC. */
  public static long parse(String text) {
    try {
      return toNanos(
          text.contains(":")
              ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
              : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC));
    } catch (DateTimeParseException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid time '%s': expected a date or a time with an offset, like 2024-01-02T14:30:00Z"
              .formatted(text),
          e);
    }
  }

  /** Returns the nanoseconds of a duration such as {@code 15m}, or nothing if it is invalid. */
  public static OptionalLong parseDuration(String text) {
    Matcher matcher = Pattern.compile("(-?\\d{1,18})(ms|s|m|h|d)").matcher(text);
    if (!matcher.matches()) {
      return OptionalLong.empty();
    }
    long unit =
        switch (matcher.group(2)) {
          case "ms" -> MILLISECOND;
          case "s" -> SECOND;
          case "m" -> MINUTE;
          case "h" -> HOUR;
          default -> DAY;
        };
    long count = Long.parseLong(matcher.group(1));
    return Math.abs(count) <= MAX_DURATION_DAY_COUNT * DAY / unit
        ? OptionalLong.of(count * unit)
        : OptionalLong.empty();
  }

  /** Writes a flow's duration literal in the greatest unit that adds at most {@code tolerance}. */
  public static String formatDuration(long nanos, long tolerance) {
    long[] units = {DAY, HOUR, MINUTE, SECOND, MILLISECOND};
    String[] suffixes = {"d", "h", "m", "s", "ms"};
    int index = 0;
    while (index < units.length - 1 && Math.floorMod(-nanos, units[index]) > tolerance) {
      index++;
    }
    return Math.ceilDiv(nanos, units[index]) + suffixes[index];
  }
}
