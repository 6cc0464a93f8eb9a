package io.fenceline.flow.syntax;

import static java.util.stream.Collectors.joining;

import io.fenceline.core.EditDistance;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.ToIntFunction;

/** Finds the name that a user probably meant. */
public final class Suggestions {
  private static final int MAX_LISTED_NAMES = 20;

  private Suggestions() {}

  /**
   * Suggests the candidate that is nearest to {@code name}, or {@code fallback} if none is near.
   */
  public static String suggestName(String name, Collection<String> candidates, String fallback) {
    String lowercase = name.toLowerCase(Locale.ROOT);
    ToIntFunction<String> distance =
        candidate -> EditDistance.computeDistance(lowercase, candidate.toLowerCase(Locale.ROOT));
    return candidates.stream()
        .filter(candidate -> distance.applyAsInt(candidate) <= Math.min(2, name.length() / 2))
        .min(Comparator.comparingInt(distance).thenComparing(Comparator.naturalOrder()))
        .map(candidate -> "Did you mean '" + candidate + "'?")
        .orElse(fallback);
  }

  /**
   * Suggests the nearest candidate, or lists the candidates, which {@code pluralNoun} describes.
   */
  public static String suggestOneOf(String name, Collection<String> candidates, String pluralNoun) {
    String names = candidates.stream().sorted().limit(MAX_LISTED_NAMES).collect(joining(", "));
    String suffix = candidates.size() > MAX_LISTED_NAMES ? " and others." : ".";
    return suggestName(
        name,
        candidates,
        candidates.isEmpty()
            ? "There are no " + pluralNoun + "."
            : "The " + pluralNoun + " are: " + names + suffix);
  }
}
