package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ReadOptions;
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
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts time columns to nanoseconds. No unit or offset is guessed. Thread-safe. */
final class TimeConverter {
  private static final long MIN_TIME = Times.parse("1678-01-01");
  private static final long MAX_TIME = Times.parse("2262-01-01") - 1;
  private static final List<ChronoField> TIME_FIELDS =
      List.of(ChronoField.HOUR_OF_DAY, ChronoField.HOUR_OF_AMPM, ChronoField.MINUTE_OF_HOUR);
  private static final List<DateTimeFormatter> ZONE_NAMES =
      List.of(
          DateTimeFormatter.ofPattern("zzz", Locale.US),
          DateTimeFormatter.ofPattern("zzzz", Locale.US));
  private static final Pattern EPOCH_NUMBER = Pattern.compile("[+-]?\\d{1,30}(\\.\\d{1,30})?");

  private final @Nullable ZoneId zone;
  private final @Nullable String pattern;
  private final @Nullable DateTimeFormatter formatter;
  private final OptionalLong unitNanos;

  TimeConverter(ReadOptions options) {
    zone = options.findZone().orElse(null);
    pattern = options.timeFormat();
    formatter = pattern == null ? null : TimeFormats.compilePattern(pattern);
    unitNanos = options.findUnitNanos();
  }

  long[] convertTimes(ColumnCells cells) {
    return switch (cells.column()) {
      case SourceColumn.Timestamps timestamps -> convertTimestamps(cells, timestamps);
      case SourceColumn.Typed(ValueColumn column)
          when column.type() == ColumnType.INT64 && unitNanos.isPresent() && formatter == null ->
          scaleCounts(cells, column.values(), column.nulls(), unitNanos.getAsLong());
      case SourceColumn.Typed(ValueColumn column) when column.type() == ColumnType.FLOAT64 ->
          cells.convertCells(row -> parseTime(removeExponent(cells.getRequiredText(row))));
      case SourceColumn.Text text when formatter == null ->
          cells.convertCells(row -> parseCell(cells, text, row));
      default -> cells.convertCells(row -> parseTime(cells.getRequiredText(row)));
    };
  }

  static long addDelay(long time, long delayNanos) {
    if (time > MAX_TIME - delayNanos) {
      throw createRangeError();
    }
    return time + delayNanos;
  }

  private long[] convertTimestamps(ColumnCells cells, SourceColumn.Timestamps timestamps) {
    long nanosPerUnit = timestamps.unit().getDuration().toNanos();
    long[] times = scaleCounts(cells, timestamps.counts(), timestamps.nulls(), nanosPerUnit);
    ZoneId localZone = zone;
    if (!timestamps.isLocal() || localZone == null) {
      return times;
    }
    boolean isDate = timestamps.unit() == ChronoUnit.DAYS;
    return cells.convertCells(row -> {
      var local = LocalDateTime.ofInstant(Times.toInstant(times[row]), ZoneOffset.UTC);
      return resolveTime(local.toLocalDate(), isDate ? null : local.toLocalTime(), localZone);
    });
  }

  /** Returns {@code counts} itself if the unit is the nanosecond. */
  private static long[] scaleCounts(
      ColumnCells cells, long[] counts, boolean @Nullable [] nulls, long nanosPerUnit) {
    int rowCount = cells.chunk().rowCount();
    int row = findInvalidRow(counts, nulls, rowCount, nanosPerUnit);
    if (row < rowCount) {
      boolean isNull = nulls != null && nulls[row];
      throw cells.locateError(
          row, isNull ? ColumnCells.createMissingValueError() : createRangeError());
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
      return count * unitNanos.getAsLong();
    }
    TemporalAccessor fields =
        IsoTimeParser.parseText(column.characters(), column.starts()[row], column.ends()[row]);
    return fields == null ? parseTime(cells.getRequiredText(row)) : resolveFields(fields, zone);
  }

  private long parseTime(String text) {
    TemporalAccessor fields = formatter == null ? null : TimeFormats.tryParse(formatter, text);
    if (fields != null) {
      return resolvePatternFields(fields, text);
    }
    if (text.indexOf('-') <= 0 && EPOCH_NUMBER.matcher(text).matches()) {
      return parseEpochNumber(text);
    }
    fields = IsoTimeParser.parseText(text.toCharArray(), 0, text.length());
    if (fields == null) {
      fields = TimeFormats.parseIso(text);
    }
    // Beside --time-format, only a complete ISO time cannot be a misspelling of that format.
    if (fields != null && (pattern == null || fields.query(TemporalQueries.zone()) != null)) {
      return resolveFields(fields, zone);
    }
    throw new CellException(
        pattern != null
            ? "is not a valid time in --time-format '%s'".formatted(pattern)
            : "is not a valid ISO-8601 time, such as 2024-01-02T14:30:00Z. Describe any other"
                + " format, as in --time-format '%d/%m/%Y %H:%M'");
  }

  private long parseEpochNumber(String text) {
    if (unitNanos.isEmpty()) {
      throw new CellException(
          "is a number. Pass --time-unit s, ms, us or ns for an epoch time, or a format such as"
              + " --time-format %Y%m%d");
    }
    BigDecimal nanos = new BigDecimal(text).multiply(BigDecimal.valueOf(unitNanos.getAsLong()));
    if (nanos.compareTo(BigDecimal.valueOf(MIN_TIME)) < 0
        || nanos.compareTo(BigDecimal.valueOf(MAX_TIME)) > 0) {
      throw createRangeError();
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
      return resolveFields(fields, ownZone);
    }
    long time = resolveFields(fields, zone);
    checkZoneName(text, Times.toInstant(time).atZone(requireNonNull(zone)));
    return time;
  }

  /** {@code localZone} applies if the fields have no offset. */
  private long resolveFields(TemporalAccessor fields, @Nullable ZoneId localZone) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    LocalTime time = fields.query(TemporalQueries.localTime());
    if (date == null) {
      throw new CellException("has no year, month and day in --time-format '" + pattern + "'");
    }
    if (time == null && TIME_FIELDS.stream().anyMatch(fields::isSupported)) {
      throw new CellException("has no complete time of day in --time-format '" + pattern + "'");
    }
    if (date.getYear() < 1677 || date.getYear() > 2262) {
      throw createRangeError();
    }
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    if (offset != null) {
      return toNanos(date.atTime(requireNonNullElse(time, LocalTime.MIDNIGHT)).toInstant(offset));
    }
    if (localZone == null) {
      throw new CellException(
          "has no UTC offset. Name its time zone, as in --timezone UTC or --timezone"
              + " America/New_York");
    }
    return resolveTime(date, time, localZone);
  }

  /** A name such as IST or CST stands for several zones, so it can only confirm --timezone. */
  private static void checkZoneName(String text, ZonedDateTime time) {
    String upperCaseText = text.toUpperCase(Locale.ROOT);
    if (ZONE_NAMES.stream()
        .noneMatch(name -> upperCaseText.contains(name.format(time).toUpperCase(Locale.ROOT)))) {
      throw new CellException(
          "names another time zone than --timezone %s, which is %s at that time"
              .formatted(time.getZone(), ZONE_NAMES.getFirst().format(time)));
    }
  }

  private static long resolveTime(LocalDate date, @Nullable LocalTime time, ZoneId zone) {
    if (time == null) {
      return toNanos(date.atStartOfDay(zone).toInstant());
    }
    LocalDateTime local = date.atTime(time);
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new CellException(
          "%s in %s, because of a daylight-saving change. Write it with its UTC offset"
              .formatted(offsets.isEmpty() ? "does not exist" : "is ambiguous", zone));
    }
    return toNanos(local.toInstant(offsets.getFirst()));
  }

  private static long toNanos(Instant instant) {
    long second = instant.getEpochSecond();
    if (second < MIN_TIME / Times.SECOND || second > MAX_TIME / Times.SECOND) {
      throw createRangeError();
    }
    return Times.toNanos(instant);
  }

  private static CellException createRangeError() {
    return new CellException("is outside the supported years 1678 to 2261");
  }
}
