package io.fenceline.core.segment;

import io.fenceline.core.record.KeyOrder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.stream.IntStream;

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

  /** Returns the codes that have rows, in the order of their keys. */
  public static int[] sortUsedCodes(String[] dictionary, int[] rowCounts) {
    int[] codes =
        IntStream.range(0, rowCounts.length).filter(code -> rowCounts[code] > 0).toArray();
    long[] prefixes = new long[dictionary.length];
    for (int code : codes) {
      prefixes[code] = KeyOrder.computePrefix(dictionary[code]);
    }
    IntComparator comparator =
        (left, right) -> KeyOrder.compare(dictionary[left], dictionary[right]);
    new RowSorter(prefixes, codes)
        .sortSlice(0, codes.length, (from, to) -> IntArrays.quickSort(codes, from, to, comparator));
    return codes;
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
