package io.fenceline.cli.ingest;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@link ReadOptions}. */
final class ReadFlags {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, jsonl, parquet or arrow. Default: by the file's first bytes.")
  private @Nullable InputFormat format;

  @Option(
      names = "--key",
      split = ",",
      paramLabel = "COLUMN",
      description = "The key column; several form a composite key. Default: symbol.")
  private List<String> key = new ArrayList<>();

  @Option(
      names = {"--key-from-filename", "--key-from-file-name"},
      description = "Take the key from each file's name, without its extension.")
  private boolean isKeyFromFilename;

  @Option(
      names = "--key-separator",
      paramLabel = "TEXT",
      description = "Joins the parts of a composite key. Default: a colon.")
  private @Nullable String keySeparator;

  @Option(
      names = "--event-time",
      paramLabel = "COLUMN",
      description = "When the record happened; Date,Time joins two columns. Default: event_time.")
  private @Nullable String eventTime;

  @Option(
      names = "--known-time",
      paramLabel = "COLUMN",
      description = "When the version became known; a feed ignores it. Default: known_time.")
  private @Nullable String knownTime;

  @Option(
      names = "--record-id",
      paramLabel = "COLUMN",
      description =
          "Separates records with one key and event time. Text needs --type COLUMN=string. Default: record_id.")
  private @Nullable String recordId;

  @Option(
      names = "--deleted",
      paramLabel = "COLUMN",
      description = "True where a version cancels its record. Default: deleted.")
  private @Nullable String deleted;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description = "The value columns. Default: all the others.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--type",
      paramLabel = "COLUMN=TYPE",
      description = "A new value column's type: float64, int64, boolean or string.")
  private Map<String, ColumnType> types = new HashMap<>();

  @Option(
      names = "--time-unit",
      paramLabel = "UNIT",
      description = "The unit of epoch times: s, ms, us or ns.")
  private @Nullable String timeUnit;

  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description =
          "The format of text times, such as '%%d/%%m/%%Y %%H:%%M' or 'dd/MM/yyyy HH:mm'.")
  private @Nullable String timeFormat;

  @Option(
      names = "--timezone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset, such as UTC or America/New_York.")
  private @Nullable String timezone;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "The field delimiter. Default: the header's comma, semicolon, tab or pipe.")
  private @Nullable String delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "The encoding of text. Default: UTF-8.")
  private @Nullable String encoding;

  @Option(names = "--decimal-comma", description = "Numbers are written like 12,5.")
  private boolean hasDecimalComma;

  @Option(
      names = "--thousands-separator",
      paramLabel = "CHARACTER",
      description = "Groups the digits of numbers.")
  private @Nullable String thousandsSeparator;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description =
          "A further spelling of null in value columns. A code such as C stays text in string columns.")
  private List<String> nullValues = new ArrayList<>();

  @Option(
      names = "--column-null-value",
      paramLabel = "COLUMN=TEXT",
      description = "A further spelling of null in one value column of any type.")
  private List<String> columnNullValues = new ArrayList<>();

  @Option(
      names = "--column-names",
      split = ",",
      paramLabel = "NAME",
      description = "The names of all columns of a file without a header.")
  private List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--header-rows",
      paramLabel = "COUNT",
      description = "The number of header rows. Default: 1, or 0 with --column-names.")
  private @Nullable Integer headerRows;

  @Option(
      names = "--footer-rows",
      paramLabel = "COUNT",
      description = "The number of rows after the data of delimited text, such as a total.")
  private @Nullable Integer footerRows;

  @Option(
      names = "--skip-prefix",
      paramLabel = "TEXT",
      description = "Skip each row of delimited text that starts with this text.")
  private List<String> skipPrefixes = new ArrayList<>();

  @Option(
      names = "--period",
      paramLabel = "start|end",
      description =
          "The event times are months, quarters or years, and mean their first or last day.")
  private @Nullable String period;

  @Option(
      names = "--event-time-shift",
      paramLabel = "DURATION",
      description = "Added to each event time, such as 1m for minute bars stamped at their open.")
  private @Nullable String eventTimeShift;

  @Option(
      names = "--session-close",
      paramLabel = "CALENDAR",
      description = "The event time is a date, and means that session's close, such as in XNYS.")
  private @Nullable String sessionClose;

  @Option(
      names = "--known-time-unit",
      paramLabel = "UNIT",
      description = "The unit of epoch known times. Default: --time-unit.")
  private @Nullable String knownTimeUnit;

  @Option(
      names = "--known-time-format",
      paramLabel = "PATTERN",
      description = "The format of text known times. Default: --time-format.")
  private @Nullable String knownTimeFormat;

  @Option(
      names = "--known-time-of-day",
      paramLabel = "HH:MM",
      description = "The time of a known time that is only a date. Default: the end of that day.")
  private @Nullable String knownTimeOfDay;

  @Option(
      names = "--known-at",
      paramLabel = "TIME",
      description = "The known time of every row of an import.")
  private @Nullable String knownAt;

  @Option(
      names = "--known-time-from-filename",
      paramLabel = "REGEX",
      description = "The first group, matched in a file's name, is the known time of its rows.")
  private @Nullable String knownTimeFromFilename;

  @Option(names = "--no-header", description = "The same as --header-rows 0.")
  void setNoHeader(boolean hasNoHeader) {
    if (hasNoHeader) {
      headerRows = 0;
    }
  }

  ReadOptions toOptions() {
    return new ReadOptions(
        format,
        key,
        isKeyFromFilename,
        keySeparator,
        eventTime,
        knownTime,
        recordId,
        deleted,
        columns,
        types,
        timeUnit,
        timeFormat,
        timezone,
        delimiter,
        encoding,
        hasDecimalComma,
        thousandsSeparator,
        nullValues,
        columnNames,
        headerRows,
        eventTimeShift,
        sessionClose,
        knownTimeUnit,
        knownTimeFormat,
        knownTimeOfDay,
        knownAt,
        knownTimeFromFilename,
        groupColumnNullValues(),
        footerRows,
        skipPrefixes,
        period);
  }

  private Map<String, List<String>> groupColumnNullValues() {
    Map<String, List<String>> valuesByColumn = new HashMap<>();
    for (String argument : columnNullValues) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "Invalid --column-null-value '%s': expected COLUMN=TEXT".formatted(argument));
      }
      valuesByColumn.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    return valuesByColumn;
  }
}
