package io.fenceline.ingest.mapping;

import static java.util.stream.Collectors.joining;

import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.PartitionDirectories;
import io.fenceline.ingest.table.SourceFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The keys of {@code --key-from-filename}. It refuses names that would merge several series. */
public final class FileKeys {
  private static final Pattern DIRECTORY_AND_EXTENSION =
      Pattern.compile(
          "(?i)^.*[/\\\\]|(\\.(csv|tsv|psv|txt|dat|jsonl|ndjson|json|parquet|pq|arrows?|feather|ipc))?"
              + "(\\.(gz|gzip|zst|zstd|zip))?$");

  /** The names that Arrow, Spark, Dask, DuckDB, Polars and Hive give to the parts of a table. */
  private static final Pattern PART_NAME =
      Pattern.compile("part[-._]\\d.*|data_\\d+|\\p{XDigit}{32}(-\\d+)?|0+(_\\d+)?");

  /** Names that say what a file holds, and not for which series. Capitals can be a ticker. */
  private static final Pattern TABLE_NAME =
      Pattern.compile("(?=.*[a-z])(?i:prices|quotes|trades|bars|data|history|daily|ohlcv?)");

  private static final Pattern LOWERCASE_LETTER = Pattern.compile("\\p{Ll}");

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
    if (TABLE_NAME.matcher(key).matches() && !listNamedDirectories(file).isEmpty()) {
      throw file.createError(
          "--key-from-filename gives the key '%s', which names a table. %s. %s"
              .formatted(key, REMEDY, describeConfirmation(key)));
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
            "--key-from-filename gives this file and %s the same key '%s'. %s. %s"
                .formatted(other.name(), key, REMEDY, describeConfirmation(key)));
      }
    }
  }

  /**
   * Returns the key of {@code files} below its directories without periods, such as ACME/adj. It is
   * empty if they have several keys, which shows that their names are keys.
   */
  public static Optional<String> findKeyPath(List<SourceFile> files) {
    SourceFile file = files.getFirst();
    String key = getKey(file.name());
    return files.stream().allMatch(other -> getKey(other.name()).equals(key))
        ? Optional.of(
            Stream.concat(listNamedDirectories(file).stream(), Stream.of(key))
                .collect(joining("/")))
        : Optional.empty();
  }

  /**
   * Refuses {@code file} if an earlier import or feed took its key from another directory, which
   * can name the series. The paths are results of {@link #findKeyPath}.
   */
  public static void checkKeyPaths(SourceFile file, String path, String earlierPath) {
    List<String> names = List.of(path.split("/", -1)).reversed();
    List<String> earlierNames = List.of(earlierPath.split("/", -1)).reversed();
    String key = names.getFirst();
    int index = Arrays.mismatch(names.toArray(), earlierNames.toArray());
    // A path that ends the other is a relative spelling of it.
    if (index <= 0 || index == Math.min(names.size(), earlierNames.size())) {
      return;
    }
    // In old/ACME.csv and new/ACME.csv, only the file's name is spelled like a symbol.
    if (isSymbolLike(key)
        && !(isSymbolLike(names.get(index)) && isSymbolLike(earlierNames.get(index)))) {
      return;
    }
    throw file.createError(
        "--key-from-filename gives this file and one of an earlier import or feed, in the directory '%s', the same key '%s'. %s. %s"
            .formatted(earlierNames.get(index), key, REMEDY, describeConfirmation(key)));
  }

  private static boolean isSymbolLike(String name) {
    return !LOWERCASE_LETTER.matcher(name).find();
  }

  private static String describeConfirmation(String key) {
    return "If the key is right, name each file without its directory, or put it below a directory symbol="
        + key;
  }

  /** Returns no directory if a partition directory confirms the key. */
  private static List<String> listNamedDirectories(SourceFile file) {
    if (PartitionDirectories.parseValues(file.name()).keySet().stream()
        .anyMatch(KEY_COLUMN_NAME.asMatchPredicate())) {
      return List.of();
    }
    return PartitionDirectories.listDirectories(file.name()).stream()
        .filter(PERIOD.asMatchPredicate().negate())
        .toList();
  }
}
