package io.fenceline.core.segment;

/** The steps that precede the moves of a counting sort. */
public final class CountingSort {
  private CountingSort() {}

  /** Returns 0, 1, ..., {@code count} - 1. */
  public static int[] listIndexes(int count) {
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = index;
    }
    return indexes;
  }

  /** Returns how often each code below {@code codeCount} occurs in the first {@code rowCount}. */
  public static int[] countCodes(int[] codes, int rowCount, int codeCount) {
    int[] counts = new int[codeCount];
    for (int row = 0; row < rowCount; row++) {
      counts[codes[row]]++;
    }
    return counts;
  }

  /** Replaces each of {@code counts} by the sum of those before it. */
  public static void convertToStarts(int[] counts) {
    int start = 0;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      counts[index] = start;
      start += count;
    }
  }
}
