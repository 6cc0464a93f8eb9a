package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses the values of the flags that describe times. */
public final class TimeOptions {

  private TimeOptions() {}

  /** Returns the nanoseconds of a duration such as {@code 15m}. */
  public static long parseDuration(String flag, String text, boolean allowsNegative) {
    OptionalLong nanos = Times.parseDuration(text);
    if (nanos.isPresent() && (nanos.getAsLong() >= 0 || allowsNegative)) {
      return nanos.getAsLong();
    }
    throw createError(
        flag,
        text,
        "an integer and ms, s, m, h or d, from %s to %dd"
            .formatted(
                allowsNegative ? -Times.MAX_DURATION_DAY_COUNT + "d" : "0s",
                Times.MAX_DURATION_DAY_COUNT));
  }

  /** Returns the nanoseconds in one {@code unit}. */
  static OptionalLong parseUnit(String flag, @Nullable String unit) {
    return switch (unit) {
      case null -> OptionalLong.empty();
      case "s" -> OptionalLong.of(Times.SECOND);
      case "ms" -> OptionalLong.of(Times.MILLISECOND);
      case "us" -> OptionalLong.of(1_000);
      case "ns" -> OptionalLong.of(1);
      default -> throw createError(flag, unit, "s, ms, us or ns");
    };
  }

  static @Nullable TimeZoneRules parseZone(ReadOptions options) {
    return options.timezone() == null ? null : TimeZoneRules.parseName(options.timezone());
  }

  static @Nullable LocalTime parseKnownTimeOfDay(ReadOptions options) {
    String text = options.knownTimeOfDay();
    try {
      return text == null ? null : LocalTime.parse(text);
    } catch (DateTimeParseException e) {
      throw createError("--known-time-of-day", text, "a time from 00:00 to 23:59, such as 08:30");
    }
  }

  static FencelineException createError(String flag, @Nullable String value, String expected) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid %s '%s': expected %s".formatted(flag, value, expected));
  }
}
