package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.ReadOptions;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads the directories of a partitioned table, such as {@code symbol=ACME}, from a file's name.
 */
public final class PartitionDirectories {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern SEPARATOR = Pattern.compile("[/\\\\]");
  private static final Pattern UNESCAPED_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  private PartitionDirectories() {}

  /** Returns the directories of {@code fileName}, outermost first. */
  public static List<String> listDirectories(String fileName) {
    List<String> segments = List.of(SEPARATOR.split(fileName, -1));
    return segments.subList(0, segments.size() - 1);
  }

  /** Returns the value of each partition column. A null is empty. */
  public static Map<String, String> parseValues(String fileName) {
    Map<String, String> valuesByName = new LinkedHashMap<>();
    for (String directory : listDirectories(fileName)) {
      int index = directory.indexOf('=');
      if (index > 0) {
        String value = directory.substring(index + 1);
        valuesByName.put(
            decodeText(directory.substring(0, index)),
            value.equals(NULL_VALUE) ? "" : decodeText(value));
      }
    }
    return valuesByName;
  }

  /**
   * Returns the values of the partition columns that {@code options} name, or that have the default
   * name of a role. Any other directory may lie outside the table.
   */
  public static Map<String, String> selectValues(String fileName, ReadOptions options) {
    Map<String, String> valuesByName = parseValues(fileName);
    if (!valuesByName.isEmpty()) {
      boolean hasDefaultKey = options.key().isEmpty() && !options.keyFromFilename();
      List<String> selectedNames =
          Stream.concat(
                  ColumnNames.listStatedNames(options),
                  ReadOptions.DEFAULT_NAMES.stream()
                      .filter(name -> hasDefaultKey || !name.equals(ReadOptions.KEY)))
              .toList();
      valuesByName.keySet().removeIf(name -> !ColumnNames.hasMatch(selectedNames, name));
    }
    return valuesByName;
  }

  /** Decodes percent escapes. Unlike in a URL's query, a plus sign is no space. */
  private static String decodeText(String text) {
    return URLDecoder.decode(
        UNESCAPED_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
  }
}
