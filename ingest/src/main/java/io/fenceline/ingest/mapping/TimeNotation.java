package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * How the times of one role are written, and the flags that say so.
 *
 * @param period the value of {@code --period}, which applies only to event times
 */
record TimeNotation(
    @Nullable String unit,
    @Nullable String pattern,
    String unitFlag,
    String patternFlag,
    @Nullable String period,
    boolean isEventTime) {
  private static final String KNOWN_UNIT_FLAG = "--known-time-unit";
  private static final String KNOWN_PATTERN_FLAG = "--known-time-format";

  static TimeNotation ofEventTime(ReadOptions options) {
    return new TimeNotation(
        options.timeUnit(),
        options.timeFormat(),
        "--time-unit",
        "--time-format",
        options.period(),
        true);
  }

  /** Inherits the event time's notation, unless the known time has a unit or format of its own. */
  static TimeNotation ofKnownTimeColumn(ReadOptions options) {
    return options.knownTimeUnit() == null
            && options.knownTimeFormat() == null
            && options.period() == null
        ? new TimeNotation(
            options.timeUnit(), options.timeFormat(), "--time-unit", "--time-format", null, false)
        : ofKnownTime(options);
  }

  static TimeNotation ofKnownTime(ReadOptions options) {
    return new TimeNotation(
        options.knownTimeUnit(),
        options.knownTimeFormat(),
        KNOWN_UNIT_FLAG,
        KNOWN_PATTERN_FLAG,
        null,
        false);
  }

  /** Returns the end of an error message about a number that is not in {@code unit}. */
  String suggestUnit() {
    return "Check %s %s; %s gives the known time a unit of its own"
        .formatted(unitFlag, unit, KNOWN_UNIT_FLAG);
  }

  String describeMismatch() {
    return pattern == null
        ? ("is not a valid ISO-8601 time, such as 2024-01-02T14:30:00Z. Describe any other format,"
                + " as in %s '%%d/%%m/%%Y %%H:%%M'")
            .formatted(patternFlag)
        : "is not a valid time in %s '%s'%s"
            .formatted(
                patternFlag,
                pattern,
                patternFlag.equals(KNOWN_PATTERN_FLAG)
                    ? ""
                    : ". A known time can have its own " + KNOWN_PATTERN_FLAG);
  }
}
