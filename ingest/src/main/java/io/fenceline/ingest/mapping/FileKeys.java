package io.fenceline.ingest.mapping;

import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.PartitionDirectories;
import io.fenceline.ingest.table.SourceFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The keys of {@code --key-from-filename}. It refuses names that would merge several series. */
public final class FileKeys {
  private static final Pattern DIRECTORY_AND_EXTENSION =
      Pattern.compile(
          "(?i)^.*[/\\\\]|(\\.(csv|tsv|psv|txt|dat|jsonl|ndjson|json|parquet|pq|arrows?|feather|ipc))?"
              + "(\\.gz)?$");

  /** The names that Arrow, Spark, Dask, DuckDB, Polars and Hive give to the parts of a table. */
  private static final Pattern PART_NAME =
      Pattern.compile("part[-._]\\d.*|data_\\d+|\\p{XDigit}{32}(-\\d+)?|0+(_\\d+)?");

  private static final Pattern KEY_COLUMN_NAME =
      Pattern.compile("(?i)sym(bol)?|ticker|instrument(_id)?|permno|isin|cusip|sedol|figi|ric|key");

  /** A directory that names a period, such as 2024, 01, Q1, 2024-01-02 or month=1. */
  private static final Pattern PERIOD =
      Pattern.compile("(.*\\D)?(19|20)\\d\\d(\\d\\d){0,2}(\\D.*)?|(\\w+=|[QH])?\\d\\d?|\\.");

  private static final String REMEDY =
      "Omit the flag and give the key in a column, or in directories named like symbol=ACME with --key symbol";

  private FileKeys() {}

  /** Returns the name without its directory and format extension: BRK.B for daily/BRK.B.csv. */
  public static String getKey(String fileName) {
    return ColumnNames.trimText(DIRECTORY_AND_EXTENSION.matcher(fileName).replaceAll(""));
  }

  /** As {@link #getKey}, but refuses a file whose name is not that of its series. */
  static String requireKey(SourceFile file) {
    String key = getKey(file.name());
    PartitionDirectories.parseValues(file.name())
        .forEach((name, value) -> {
          if (KEY_COLUMN_NAME.matcher(name).matches() && !value.equals(key)) {
            throw file.createError(
                "--key-from-filename gives the key '%s', but the partition directory says %s=%s. Pass --key %2$s instead"
                    .formatted(key, name, value));
          }
        });
    if (PART_NAME.matcher(key).matches()) {
      throw file.createError(
          "--key-from-filename gives the key '%s', which names a part of a table. %s"
              .formatted(key, REMEDY));
    }
    return key;
  }

  /** Refuses files with one key, unless their directories differ only in periods. */
  public static void checkDirectories(List<SourceFile> files) {
    Map<String, SourceFile> filesByKey = new HashMap<>();
    for (SourceFile file : files) {
      String key = requireKey(file);
      SourceFile other = filesByKey.putIfAbsent(key, file);
      if (other != null && !listNamedDirectories(other).equals(listNamedDirectories(file))) {
        throw file.createError(
            "--key-from-filename gives this file and %s the same key '%s'. %s. If they are one series, import them separately"
                .formatted(other.name(), key, REMEDY));
      }
    }
  }

  private static List<String> listNamedDirectories(SourceFile file) {
    return PartitionDirectories.listDirectories(file.name()).stream()
        .filter(PERIOD.asMatchPredicate().negate())
        .toList();
  }
}
