package io.fenceline.cli.ingest;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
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
      description = "When the record happened. Default: event_time.")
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
          "An integer that separates records with one key and event time. Default: record_id.")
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
      description = "A further spelling of null in value columns.")
  private List<String> nullValues = new ArrayList<>();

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
        nullValues);
  }
}
