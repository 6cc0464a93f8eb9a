package io.fenceline.ingest.table;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares column names as people do: {@code Event Time} is {@code event_time}. */
public final class ColumnNames {
  private ColumnNames() {}

  public static String normalizeName(String name) {
    return trimText(name).toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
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

  /** Returns the indexes of the exact matches, or without any, of the normalized matches. */
  public static List<Integer> findMatches(List<String> names, String name) {
    List<Integer> exactMatches = findIndexes(names, name::equals);
    String normalized = normalizeName(name);
    return exactMatches.isEmpty()
        ? findIndexes(names, candidate -> normalizeName(candidate).equals(normalized))
        : exactMatches;
  }

  private static List<Integer> findIndexes(List<String> names, Predicate<String> isMatch) {
    return IntStream.range(0, names.size())
        .filter(index -> isMatch.test(names.get(index)))
        .boxed()
        .toList();
  }
}
