package io.fenceline.ingest.mapping;

import static io.fenceline.ingest.mapping.TimeRange.MAX_TIME;
import static io.fenceline.ingest.mapping.TimeRange.MIN_TIME;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.table.SourceColumn;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the times of one role to nanoseconds. No unit or offset is guessed. Thread-safe. */
final class TimeConverter {
  private static final List<ChronoField> TIME_FIELDS =
      List.of(ChronoField.HOUR_OF_DAY, ChronoField.HOUR_OF_AMPM, ChronoField.MINUTE_OF_HOUR);
  private static final Pattern EPOCH_NUMBER = Pattern.compile("[+-]?\\d{1,30}(\\.\\d{1,30})?");
  private static final List<LocalTime> SHIFTED_MIDNIGHTS =
      List.of(LocalTime.of(23, 0), LocalTime.of(1, 0));

  private final TimeNotation notation;
  private final @Nullable TimeZoneRules zone;
  private final TimeMeaning meaning;
  private final @Nullable DateTimeFormatter formatter;
  private final OptionalLong unitNanos;

  TimeConverter(TimeNotation notation, @Nullable TimeZoneRules zone, TimeMeaning meaning) {
    this.notation = notation;
    this.zone = zone;
    this.meaning = meaning;
    String pattern = notation.pattern();
    formatter =
        pattern == null ? null : TimeFormats.compilePattern(notation.patternFlag(), pattern);
    unitNanos = TimeOptions.parseUnit(notation.unitFlag(), notation.unit());
  }

  TimeNotation getNotation() {
    return notation;
  }

  /** Returns a converter of the same notation and zone. */
  TimeConverter withMeaning(TimeMeaning otherMeaning) {
    return new TimeConverter(notation, zone, otherMeaning);
  }

  long[] convertTimes(ColumnCells cells) {
    try {
      return convertColumn(cells);
    } catch (FencelineException e) {
      // A midnight among other times of day is no date. Few chunks need this further pass.
      if (meaning instanceof TimeMeaning.EventTime(long shiftNanos, _)
          && shiftNanos != 0
          && TimeSampleChecks.countDates(this, cells) < cells.chunk().rowCount()) {
        return withMeaning(new TimeMeaning.EventTime(shiftNanos, false)).convertColumn(cells);
      }
      // A data frame's date stays one where the zone skips or repeats that midnight.
      if (meaning instanceof TimeMeaning.EventTime(long shiftNanos, _)
          && shiftNanos == 0
          && cells.chunk().rowCount() > 1
          && TimeSampleChecks.countDates(this, cells) == cells.chunk().rowCount()) {
        return withMeaning(new TimeMeaning.EventDate()).convertColumn(cells);
      }
      throw e;
    }
  }

  private long[] convertColumn(ColumnCells cells) {
    if (notation.period() != null) {
      return cells.convertCells(row -> parsePeriod(cells.getRequiredText(row)));
    }
    return switch (cells.column()) {
      case SourceColumn.Timestamps timestamps -> convertTimestamps(cells, timestamps);
      case SourceColumn.Typed(ValueColumn column, _)
          when column.type() == ColumnType.INT64 && unitNanos.isPresent() && formatter == null ->
          resolveInstants(
              cells, scaleCounts(cells, column.values(), column.nulls(), unitNanos.getAsLong()));
      case SourceColumn.Typed(ValueColumn column, _) when column.type() == ColumnType.FLOAT64 ->
          cells.convertCells(row -> parseTime(removeExponent(cells.getRequiredText(row))));
      case SourceColumn.Text text when formatter == null ->
          cells.convertCells(row -> parseCell(cells, text, row));
      default -> cells.convertCells(row -> parseTime(cells.getRequiredText(row)));
    };
  }

  /** Throws {@link CellException} if {@code text} is no valid time. */
  long parseTime(String text) {
    try {
      return parseInstantOrDate(text);
    } catch (CellException e) {
      if (notation.isEventTime() && unitNanos.isEmpty() && findPeriod(text) != null) {
        throw new CellException(
            e.getMessage()
                + ". If it is a month, quarter or year, pass --period end or --period start");
      }
      throw e;
    }
  }

  /** Tells whether {@code text} is an event time of {@code options}, whatever it then means. */
  static boolean isEventTime(ReadOptions options, String text) {
    TimeNotation notation = TimeNotation.ofEventTime(options);
    TimeZoneRules zone = requireNonNullElse(TimeOptions.parseZone(options), TimeZoneRules.UTC);
    var converter = new TimeConverter(notation, zone, new TimeMeaning.EventTime(0, false));
    try {
      var _ = notation.period() == null ? converter.parseTime(text) : converter.parsePeriod(text);
      return true;
    } catch (CellException e) {
      return false;
    }
  }

  @Nullable CalendarPeriod findPeriod(String text) {
    return formatter == null ? CalendarPeriod.parse(text) : CalendarPeriod.parse(text, formatter);
  }

  private long parsePeriod(String text) {
    CalendarPeriod period = findPeriod(text);
    if (period == null) {
      throw new CellException(
          "is no month, quarter or year such as 2024-01, 2024Q1 or 2024. Omit --period, or describe the period with --time-format");
    }
    return "start".equals(notation.period())
        ? meaning.resolvePeriod(period.firstDate(), period.getLastDate(), zone)
        : meaning.resolvePeriod(period.getLastDate(), period.firstDate(), zone);
  }

  private long parseInstantOrDate(String text) {
    TemporalAccessor fields = formatter == null ? null : TimeFormats.tryParse(formatter, text);
    if (fields != null) {
      return resolvePatternFields(fields, text);
    }
    if (text.indexOf('-') <= 0 && EPOCH_NUMBER.matcher(text).matches()) {
      return resolveInstant(parseEpochNumber(text));
    }
    fields = IsoTimeParser.parseText(text.toCharArray(), 0, text.length());
    if (fields == null) {
      fields = TimeFormats.parseIso(text);
    }
    // Beside --time-format, only a complete ISO time cannot be a misspelling of that format.
    if (fields != null && (formatter == null || fields.query(TemporalQueries.zone()) != null)) {
      return resolveFields(fields, zone);
    }
    throw new CellException(notation.describeMismatch());
  }

  private long[] convertTimestamps(ColumnCells cells, SourceColumn.Timestamps timestamps) {
    long nanosPerUnit = timestamps.unit().getDuration().toNanos();
    long[] times = scaleCounts(cells, timestamps.counts(), timestamps.nulls(), nanosPerUnit);
    boolean isDate = timestamps.unit() == ChronoUnit.DAYS;
    boolean isUtc = zone != null && zone.rules().equals(TimeZoneRules.UTC.rules());
    if (!isDate && (!timestamps.isLocal() || (isUtc && meaning.keepsInstants()))) {
      return resolveInstants(cells, times);
    }
    return cells.convertCells(row -> {
      var local = LocalDateTime.ofInstant(Times.toInstant(times[row]), ZoneOffset.UTC);
      return resolveLocalTime(local.toLocalDate(), isDate ? null : local.toLocalTime(), zone);
    });
  }

  /** Returns {@code counts} itself if the unit is the nanosecond. */
  private long[] scaleCounts(
      ColumnCells cells, long[] counts, boolean @Nullable [] nulls, long nanosPerUnit) {
    int rowCount = cells.chunk().rowCount();
    int row = findInvalidRow(counts, nulls, rowCount, nanosPerUnit);
    if (row < rowCount) {
      boolean isNull = nulls != null && nulls[row];
      throw cells.locateError(
          row, isNull ? ColumnCells.createMissingValueError() : createNumberRangeError());
    }
    return nanosPerUnit == 1 ? counts : multiplyCounts(counts, nanosPerUnit);
  }

  /** Returns the first row that is null or out of range, or {@code rowCount}. */
  private static int findInvalidRow(
      long[] counts, boolean @Nullable [] nulls, int rowCount, long nanosPerUnit) {
    long minCount = MIN_TIME / nanosPerUnit;
    long maxCount = MAX_TIME / nanosPerUnit;
    for (int row = 0; row < rowCount; row++) {
      if (counts[row] < minCount || counts[row] > maxCount || (nulls != null && nulls[row])) {
        return row;
      }
    }
    return rowCount;
  }

  private static long[] multiplyCounts(long[] counts, long factor) {
    long[] products = new long[counts.length];
    for (int row = 0; row < products.length; row++) {
      products[row] = counts[row] * factor;
    }
    return products;
  }

  private static String removeExponent(String text) {
    return text.contains("E") ? new BigDecimal(text).toPlainString() : text;
  }

  /** Parses the common spellings without creating a string. */
  private long parseCell(ColumnCells cells, SourceColumn.Text column, int row) {
    long count =
        unitNanos.isPresent() ? PlainNumbers.parseInteger(column, row) : PlainNumbers.NOT_PLAIN;
    if (count >= 0 && count <= MAX_TIME / unitNanos.getAsLong()) {
      return resolveInstant(count * unitNanos.getAsLong());
    }
    TemporalAccessor fields =
        IsoTimeParser.parseText(column.characters(), column.starts()[row], column.ends()[row]);
    return fields == null ? parseTime(cells.getRequiredText(row)) : resolveFields(fields, zone);
  }

  private long parseEpochNumber(String text) {
    if (unitNanos.isEmpty()) {
      throw new CellException(
          "is a number. Pass %s s, ms, us or ns for an epoch time, or a format such as %s %%Y%%m%%d"
              .formatted(notation.unitFlag(), notation.patternFlag()));
    }
    BigDecimal nanos = new BigDecimal(text).multiply(BigDecimal.valueOf(unitNanos.getAsLong()));
    if (nanos.compareTo(BigDecimal.valueOf(MIN_TIME)) < 0
        || nanos.compareTo(BigDecimal.valueOf(MAX_TIME)) > 0) {
      throw createNumberRangeError();
    }
    if (nanos.scale() > 0 && nanos.stripTrailingZeros().scale() > 0) {
      throw new CellException("is more precise than a nanosecond");
    }
    return nanos.longValue();
  }

  private long resolvePatternFields(TemporalAccessor fields, String text) {
    ZoneId ownZone = fields.query(TemporalQueries.zoneId());
    if (ownZone == null || fields.isSupported(ChronoField.OFFSET_SECONDS)) {
      return resolveFields(fields, zone);
    }
    if (text.contains(ownZone.getId())) {
      return resolveFields(fields, TimeZoneRules.parseName(ownZone.getId()));
    }
    long time = resolveFields(fields, zone);
    LocalTime timeOfDay = fields.query(TemporalQueries.localTime());
    TimeFormats.checkZoneName(
        text,
        LocalDate.from(fields).atTime(requireNonNullElse(timeOfDay, LocalTime.MIDNIGHT)),
        TimeMeaning.requireZone(zone));
    return time;
  }

  /** {@code localZone} applies if the fields have no offset. */
  private long resolveFields(TemporalAccessor fields, @Nullable TimeZoneRules localZone) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    LocalTime time = fields.query(TemporalQueries.localTime());
    if (date == null || (time == null && TIME_FIELDS.stream().anyMatch(fields::isSupported))) {
      throw new CellException(
          "has no %s in %s '%s'"
              .formatted(
                  date == null ? "year, month and day" : "complete time of day",
                  notation.patternFlag(),
                  notation.pattern()));
    }
    if (date.getYear() < 1677 || date.getYear() > 2262) {
      throw new CellException(TimeRange.VIOLATION);
    }
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    if (offset == null || (localZone != null && isMidnightDate(time))) {
      return resolveLocalTime(date, time, localZone);
    }
    return time == null || isMidnightDate(time)
        ? meaning.resolveDate(date, TimeZoneRules.of(offset))
        : resolveInstant(TimeRange.toNanos(date.atTime(time).toInstant(offset)), true);
  }

  private long resolveLocalTime(
      LocalDate date, @Nullable LocalTime time, @Nullable TimeZoneRules localZone) {
    if (time == null || isMidnightDate(time)) {
      return meaning.resolveDate(date, localZone);
    }
    if (time.equals(LocalTime.MIDNIGHT)) {
      return meaning.resolveLocalMidnight(date, TimeMeaning.requireZone(localZone));
    }
    Instant instant = TimeMeaning.requireZone(localZone).toInstant(date.atTime(time));
    return meaning.resolveInstant(TimeRange.toNanos(instant));
  }

  private long[] resolveInstants(ColumnCells cells, long[] times) {
    return meaning.keepsInstants() ? times : cells.convertCells(row -> resolveInstant(times[row]));
  }

  private long resolveInstant(long time) {
    return resolveInstant(time, false);
  }

  /** Unless {@code hasWrittenOffset}, a midnight in UTC can be a date or a local time of day. */
  private long resolveInstant(long time, boolean hasWrittenOffset) {
    if (meaning.readsMidnightAsDate()) {
      LocalDateTime local =
          requireNonNullElse(zone, TimeZoneRules.UTC).toLocalTime(Times.toInstant(time));
      if (isMidnightDate(local.toLocalTime())) {
        return meaning.resolveDate(local.toLocalDate(), zone);
      }
      if (!hasWrittenOffset && time % ChronoUnit.DAYS.getDuration().toNanos() == 0) {
        // A meaning that accepts only dates gives its own error.
        var _ = meaning.resolveInstant(time);
        throw new CellException(
            "is midnight in UTC and has a time of day in --timezone, but --known-time-of-day needs"
                + " dates or midnights there. Write the column without a zone, or as text with its offset");
      }
      if (!hasWrittenOffset
          && meaning instanceof TimeMeaning.KnownTime(LocalTime timeOfDay)
          && !LocalTime.MIDNIGHT.equals(timeOfDay)
          && SHIFTED_MIDNIGHTS.contains(local.toLocalTime())) {
        throw new CellException(
            ("is %s in --timezone, so it can be a date of a zone with other daylight-saving rules, to which"
                    + " --known-time-of-day would not apply. Write the column without a zone, or as text with its offset")
                .formatted(local.toLocalTime()));
      }
    }
    return hasWrittenOffset ? meaning.resolveInstant(time) : meaning.resolveEpochTime(time);
  }

  private boolean isMidnightDate(@Nullable LocalTime time) {
    return meaning.readsMidnightAsDate() && LocalTime.MIDNIGHT.equals(time);
  }

  private CellException createNumberRangeError() {
    return new CellException(
        TimeRange.VIOLATION + (unitNanos.isEmpty() ? "" : ". " + notation.suggestUnit()));
  }
}
