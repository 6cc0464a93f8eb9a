package io.fenceline.gateway.http;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks and converts the fields of requests. */
public final class Arguments {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1_000;

  private Arguments() {}

  /** Throws {@code INVALID_ARGUMENT} with {@code message} unless {@code condition} holds. */
  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  public static void checkRange(String name, long value, long min, long max) {
    checkArgument(
        min <= value && value <= max,
        name + "=" + value + " must be between " + min + " and " + max);
  }

  public static void checkTimeOrder(@Nullable Instant from, @Nullable Instant to) {
    checkArgument(
        from == null || to == null || !from.isAfter(to), "from=" + from + " is after to=" + to);
  }

  /** Returns the length of a listing. */
  public static int resolveLimit(@Nullable Integer limit) {
    int value = Objects.requireNonNullElse(limit, DEFAULT_LIMIT);
    checkRange("limit", value, 1, MAX_LIMIT);
    return value;
  }

  public static long toNanos(@Nullable Instant time, long defaultNanos) {
    return time == null ? defaultNanos : Times.toNanos(time);
  }
}
