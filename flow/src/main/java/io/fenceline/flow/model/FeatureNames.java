package io.fenceline.flow.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Compares lists of feature names, ignoring letter case. LightGBM saves a space as an underscore.
 */
public final class FeatureNames {
  private FeatureNames() {}

  /**
   * Returns whether at least two of {@code expected} occur in {@code actual}, but not at their own
   * index. One such name can be a coincidence, as in {@code ts_std(close, 20)} for {@code close}.
   */
  public static boolean isReordered(List<String> actual, List<String> expected) {
    List<String> names = actual.stream().map(FeatureNames::normalizeName).toList();
    return IntStream.range(0, Math.min(names.size(), expected.size()))
            .filter(index -> {
              String name = normalizeName(expected.get(index));
              return !name.isEmpty() && names.contains(name) && !names.get(index).equals(name);
            })
            .count()
        >= 2;
  }

  public static boolean containsName(List<String> names, String name) {
    return names.stream().map(FeatureNames::normalizeName).anyMatch(normalizeName(name)::equals);
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace(' ', '_');
  }
}
