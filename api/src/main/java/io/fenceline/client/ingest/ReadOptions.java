package io.fenceline.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Records;
import io.fenceline.core.record.ColumnType;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a file's cells become record versions. Every component is optional, and has the meaning of
 * the command line flag of the same name, which docs/import.md describes.
 *
 * @param eventTime a column, or several separated by commas, such as {@code Date,Time}
 * @param knownTime a column, or several separated by commas
 * @param columnNullValues the spellings of null that apply to one column, by its name
 */
public record ReadOptions(
    @Nullable InputFormat format,
    List<String> key,
    boolean keyFromFilename,
    @Nullable String keySeparator,
    @Nullable String eventTime,
    @Nullable String knownTime,
    @Nullable String recordId,
    @Nullable String deleted,
    List<String> columns,
    Map<String, ColumnType> types,
    @Nullable String timeUnit,
    @Nullable String timeFormat,
    @Nullable String timezone,
    @Nullable String delimiter,
    @Nullable String encoding,
    boolean decimalComma,
    @Nullable String thousandsSeparator,
    List<String> nullValues,
    List<String> columnNames,
    @Nullable Integer headerRows,
    @Nullable String eventTimeShift,
    @Nullable String sessionClose,
    @Nullable String knownTimeUnit,
    @Nullable String knownTimeFormat,
    @Nullable String knownTimeOfDay,
    @Nullable String knownAt,
    @Nullable String knownTimeFromFilename,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> columnNullValues,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer footerRows,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> skipPrefixes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String period) {
  public static final String KEY = "symbol";
  public static final String EVENT_TIME = "event_time";
  public static final String KNOWN_TIME = "known_time";
  public static final String RECORD_ID = "record_id";
  public static final String DELETED = "deleted";
  public static final List<String> DEFAULT_NAMES =
      List.of(KEY, EVENT_TIME, KNOWN_TIME, RECORD_ID, DELETED);
  private static final int MAX_HEADER_ROWS = 100;

  public ReadOptions {
    key = List.copyOf(requireNonNullElse(key, List.of()));
    columns = List.copyOf(requireNonNullElse(columns, List.of()));
    types = Map.copyOf(requireNonNullElse(types, Map.of()));
    nullValues = List.copyOf(requireNonNullElse(nullValues, List.of()));
    columnNames = List.copyOf(requireNonNullElse(columnNames, List.of()));
    skipPrefixes = List.copyOf(requireNonNullElse(skipPrefixes, List.of()));
    var sortedNullValues = new TreeMap<>(requireNonNullElse(columnNullValues, Map.of()));
    sortedNullValues.replaceAll((_, values) -> List.copyOf(values));
    columnNullValues = Collections.unmodifiableMap(sortedNullValues);
    if (headerRows != null && (headerRows < 0 || headerRows > MAX_HEADER_ROWS)) {
      throw createError("--header-rows", headerRows.toString(), "0 to " + MAX_HEADER_ROWS);
    }
    if (footerRows != null && (footerRows < 0 || footerRows > MAX_HEADER_ROWS)) {
      throw createError("--footer-rows", footerRows.toString(), "0 to " + MAX_HEADER_ROWS);
    }
    if (skipPrefixes.contains("")) {
      throw createError("--skip-prefix", "", "at least one character");
    }
    if (period != null && !List.of("start", "end").contains(period)) {
      throw createError("--period", period, "start or end");
    }
    if (period != null && timeUnit != null) {
      throw createError("--period", period, "no --time-unit beside it; use --known-time-unit");
    }
    if (keySeparator != null && keySeparator.isEmpty()) {
      throw createError("--key-separator", "", "at least one character");
    }
    if (thousandsSeparator != null && thousandsSeparator.equals(decimalComma ? "," : ".")) {
      throw createError(
          "--thousands-separator", thousandsSeparator, "one that is not the decimal separator");
    }
  }

  /** Parses the HTTP form, such as {@code {"key": ["ticker"], "time_unit": "us"}}. */
  public static ReadOptions fromJson(String json) {
    return Codec.fromJson(json, ReadOptions.class);
  }

  public static ReadOptions createDefault() {
    return fromJson("{}");
  }

  public static ReadOptions orDefault(@Nullable ReadOptions options) {
    return options == null ? createDefault() : options;
  }

  /** Returns these options for a feed, whose rows are known when they arrive. */
  public ReadOptions withoutFileTime() {
    return Records.replaceComponent(
        Records.replaceComponent(this, "knownAt", null), "knownTimeFromFilename", null);
  }

  /** Returns the options for reading only a header, because a footer needs a pass over all rows. */
  public ReadOptions withoutFooter() {
    return footerRows == null ? this : Records.replaceComponent(this, "footerRows", null);
  }

  public String getEventTimeName() {
    return requireNonNullElse(eventTime, EVENT_TIME);
  }

  /** Returns the number of header rows: by default 1, or 0 if {@code columnNames} are given. */
  public int getHeaderRowCount() {
    return requireNonNullElse(headerRows, columnNames.isEmpty() ? 1 : 0);
  }

  public int getFooterRowCount() {
    return requireNonNullElse(footerRows, 0);
  }

  public String getKeySeparator() {
    return requireNonNullElse(keySeparator, ":");
  }

  public Charset getCharset() {
    try {
      return encoding == null ? UTF_8 : Charset.forName(encoding);
    } catch (IllegalArgumentException e) {
      throw createError("--encoding", encoding, "a name such as UTF-8 or windows-1252");
    }
  }

  public Optional<String> findDelimiter() {
    if ("tab".equals(delimiter) || "\\t".equals(delimiter)) {
      return Optional.of("\t");
    }
    if (delimiter != null && (delimiter.length() != 1 || "\"#\r\n".contains(delimiter))) {
      throw createError("--delimiter", delimiter, "'tab', or one character other than \" and #");
    }
    return Optional.ofNullable(delimiter);
  }

  /** Returns the given delimiter, or else the common ones. */
  public String listCandidateDelimiters() {
    return findDelimiter().orElse(",;\t|");
  }

  private static FencelineException createError(
      String flag, @Nullable String value, String expected) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid %s '%s': expected %s".formatted(flag, value, expected));
  }

  /** Refuses {@code keyFromFilename} for {@code source}, which has no file name. */
  public void checkUnnamedSource(String source) {
    if (keyFromFilename) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has no file name for --key-from-filename; put the key in a column, and name it with --key"
              .formatted(source));
    }
  }
}
