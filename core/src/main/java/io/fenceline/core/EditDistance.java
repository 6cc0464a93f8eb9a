package io.fenceline.core;

import java.util.stream.IntStream;

/** The Levenshtein distance, with which misspelled names are recognized. */
public final class EditDistance {
  private EditDistance() {}

  public static int computeDistance(String left, String right) {
    int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
    for (int row = 0; row < left.length(); row++) {
      int diagonal = distances[0]++;
      for (int column = 0; column < right.length(); column++) {
        int substitution = diagonal + (left.charAt(row) == right.charAt(column) ? 0 : 1);
        diagonal = distances[column + 1];
        distances[column + 1] = Math.min(substitution, Math.min(diagonal, distances[column]) + 1);
      }
    }
    return distances[right.length()];
  }
}
