package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares column names as people do: {@code Event Time} is {@code event_time}. */
public final class ColumnNames {
  private ColumnNames() {}

  /** A name of one letter keeps its case. */
  public static String normalizeName(String name) {
    String text = trimText(name).replace(' ', '_').replace('-', '_');
    int lastIndex = text.length() - 1;
    return Schema.hasOneLetterField(text)
        ? text.substring(0, lastIndex).toLowerCase(Locale.ROOT) + text.charAt(lastIndex)
        : text.toLowerCase(Locale.ROOT);
  }

  /** Returns the name of a value column, which avoids those that an export gives to others. */
  public static String toValueName(String sourceName) {
    boolean isReserved =
        ReadOptions.DEFAULT_NAMES.contains(normalizeName(sourceName))
            || SourceMetadata.isMetadataName(sourceName);
    return isReserved ? sourceName + "_value" : sourceName;
  }

  /** Returns the names of the columns that {@code options} state. */
  public static Stream<String> listStatedNames(ReadOptions options) {
    return Stream.concat(
        Stream.of(
                options.key(),
                options.columns(),
                options.types().keySet(),
                options.columnNullValues().keySet())
            .flatMap(Collection::stream),
        Stream.of(options.eventTime(), options.knownTime(), options.recordId(), options.deleted())
            .filter(Objects::nonNull)
            .flatMap(names -> Stream.of(names.split(",", -1))));
  }

  /** Removes the spaces at both ends, including no-break spaces and byte order marks. */
  public static String trimText(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isPadding(text.charAt(start))) {
      start++;
    }
    while (start < end && isPadding(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isPadding(char character) {
    return character <= ' '
        || (character > '~'
            && (Character.isSpaceChar(character)
                || character == '\u200B'
                || character == '\uFEFF'));
  }

  public static boolean hasMatch(List<String> names, String name) {
    return !findMatches(names, name).isEmpty();
  }

  /** Returns the indexes of the exact matches, or without any, of the normalized matches. */
  public static List<Integer> findMatches(List<String> names, String name) {
    List<Integer> exactMatches = findIndexes(names, name::equals);
    String normalized = normalizeName(name);
    return exactMatches.isEmpty()
        ? findIndexes(names, candidate -> normalizeName(candidate).equals(normalized))
        : exactMatches;
  }

  /** Returns the values that {@code --column-null-value} gives for {@code columnName}. */
  public static List<String> listColumnNullValues(ReadOptions options, String columnName) {
    List<String> names = List.copyOf(options.columnNullValues().keySet());
    return findMatches(names, columnName).stream()
        .flatMap(
            index -> options.columnNullValues().getOrDefault(names.get(index), List.of()).stream())
        .toList();
  }

  private static List<Integer> findIndexes(List<String> names, Predicate<String> isMatch) {
    return IntStream.range(0, names.size())
        .filter(index -> isMatch.test(names.get(index)))
        .boxed()
        .toList();
  }
}
