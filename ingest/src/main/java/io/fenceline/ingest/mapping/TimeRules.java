package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.ingest.table.SourceFile;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The validated time options of one import or feed batch. Thread-safe. */
public final class TimeRules {
  private final ReadOptions options;
  private final long nowNanos;
  private final @Nullable TimeZoneRules zone;
  private final TimeMeaning eventMeaning;
  private final TimeMeaning knownMeaning;
  private final TimeConverter eventConverter;
  private final TimeConverter knownConverter;
  private final PeriodLengths periodLengths = new PeriodLengths();

  public TimeRules(ReadOptions options, TimeContext context) {
    this.options = options;
    nowNanos = context.nowNanos();
    zone = TimeOptions.parseZone(options);
    eventMeaning = selectEventMeaning(options, zone, context);
    knownMeaning = new TimeMeaning.KnownTime(TimeOptions.parseKnownTimeOfDay(options));
    eventConverter = new TimeConverter(TimeNotation.ofEventTime(options), zone, eventMeaning);
    knownConverter = new TimeConverter(TimeNotation.ofKnownTimeColumn(options), zone, knownMeaning);
  }

  /** Creates the rules of a feed, whose known times are those of arrival. */
  public static TimeRules createForFeed(ReadOptions options) {
    if (options.knownAt() != null || options.knownTimeFromFilename() != null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "A feed's rows are known when they arrive; --known-at and --known-time-from-filename"
              + " apply only to imports");
    }
    return new TimeRules(options, TimeContext.createLocal());
  }

  /** Selects the one source of an imported file's known times, which must follow the frontier. */
  public KnownTimeRule selectKnownTimeRule(
      SourceFile file, ColumnMapping mapping, @Nullable Long delayNanos) {
    checkKnownTimeSource(file, mapping, options, delayNanos != null);
    if (!mapping.knownTimeIndexes().isEmpty()) {
      return new KnownTimeRule.Recorded();
    }
    return delayNanos == null
        ? new KnownTimeRule.Fixed(parseFileTime(file, knownMeaning))
        : new KnownTimeRule.Delayed(delayNanos);
  }

  /** Refuses a file unless exactly one column or flag states its known times. */
  public static void checkKnownTimeSource(
      SourceFile file, ColumnMapping mapping, ReadOptions options, boolean hasKnownDelay) {
    String flag = findKnownTimeFlag(options, hasKnownDelay);
    if (flag == null && mapping.knownTimeIndexes().isEmpty()) {
      throw file.createError(
          "there is no known_time column, and known time is never invented. Name the column with"
              + " --known-time; state how long after its event time a row was known, as in"
              + " --known-delay 1d; or give the whole file a time with --known-at or"
              + " --known-time-from-filename");
    }
    if (flag != null && !mapping.knownTimeIndexes().isEmpty()) {
      throw file.createError(
          "%s would replace the recorded times in column '%s'; omit it"
              .formatted(flag, mapping.joinNames(mapping.knownTimeIndexes())));
    }
  }

  ReadOptions getOptions() {
    return options;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  @Nullable TimeZoneRules getZone() {
    return zone;
  }

  TimeConverter getEventConverter() {
    return eventConverter;
  }

  TimeConverter getKnownConverter() {
    return knownConverter;
  }

  PeriodLengths getPeriodLengths() {
    return periodLengths;
  }

  Optional<SessionCloses> findMovedCloses() {
    return findSessionCloses().filter(SessionCloses::hasFormerCloses);
  }

  Optional<SessionCloses> findSessionCloses() {
    return eventMeaning instanceof SessionCloses closes ? Optional.of(closes) : Optional.empty();
  }

  /** Describes what was assumed for the rows that were converted so far. */
  public Optional<String> findNote() {
    return eventMeaning instanceof SessionCloses closes ? closes.findNote() : Optional.empty();
  }

  private static @Nullable String findKnownTimeFlag(ReadOptions options, boolean hasKnownDelay) {
    if (hasKnownDelay && options.knownTimeOfDay() != null) {
      throw createConflictError("--known-delay", "--known-time-of-day");
    }
    return Stream.of(
            hasKnownDelay ? "--known-delay" : null,
            options.knownAt() == null ? null : "--known-at",
            options.knownTimeFromFilename() == null ? null : FileNameTimes.FLAG)
        .filter(Objects::nonNull)
        .reduce((first, second) -> {
          throw createConflictError(first, second);
        })
        .orElse(null);
  }

  long parseFileTime(SourceFile file, TimeMeaning meaning) {
    String regex = options.knownTimeFromFilename();
    String flag = regex == null ? "--known-at" : FileNameTimes.FLAG;
    String text =
        regex == null
            ? Objects.requireNonNull(options.knownAt())
            : FileNameTimes.extractTime(regex, file);
    try {
      return new TimeConverter(TimeNotation.ofKnownTime(options), zone, meaning).parseTime(text);
    } catch (CellException e) {
      throw file.createError("the time '%s' of %s %s".formatted(text, flag, e.getMessage()));
    }
  }

  private static FencelineException createConflictError(String flag, String otherFlag) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "%s cannot be combined with %s: each states the known time".formatted(flag, otherFlag));
  }

  private static TimeMeaning selectEventMeaning(
      ReadOptions options, @Nullable TimeZoneRules zone, TimeContext context) {
    String shift = options.eventTimeShift();
    long shiftNanos =
        shift == null ? 0 : TimeOptions.parseDuration("--event-time-shift", shift, true);
    String name = options.sessionClose();
    if (name == null) {
      return new TimeMeaning.EventTime(shiftNanos, true);
    }
    Calendar calendar =
        context
            .calendars()
            .apply(name)
            .orElseThrow(() ->
                TimeOptions.createError(
                    "--session-close",
                    name,
                    "XNYS or, in an import, another calendar that `calendar list` shows"));
    TimeZoneRules exchangeZone =
        BuiltInCalendars.NAMES.contains(name)
            ? TimeZoneRules.parseName("America/New_York")
            : context.calendarZones().apply(name).map(TimeZoneRules::parseName).orElse(null);
    return new SessionCloses(
        name, calendar, exchangeZone, zone, shiftNanos, context.listStoredKeys());
  }
}
