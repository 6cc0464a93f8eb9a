package io.fenceline.ingest.table;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares column names as people do: {@code Event Time} is {@code event_time}. */
public final class ColumnNames {
  private ColumnNames() {}

  public static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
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
