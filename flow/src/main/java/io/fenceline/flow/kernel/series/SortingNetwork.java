package io.fenceline.flow.kernel.series;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Batcher's odd-even merge sort, without the comparisons on which no needed position depends. Its
 * comparisons are the same for all inputs, so it sorts many samples in vectorized loops. Immutable.
 */
final class SortingNetwork {
  private record Comparison(int low, int high) {}

  private final List<Comparison> comparisons = new ArrayList<>();

  /** Creates a network for {@code size} values, whose positions [from, to) are needed. */
  SortingNetwork(int size, int from, int to) {
    List<Comparison> all = new ArrayList<>();
    addSort(0, Integer.highestOneBit(2 * size - 1), all);
    var neededPositions = new BitSet();
    neededPositions.set(from, to);
    for (Comparison comparison : all.reversed()) {
      // The padding up to a power of two counts as infinite, so it never moves.
      if (comparison.high < size
          && (neededPositions.get(comparison.low) || neededPositions.get(comparison.high))) {
        neededPositions.set(comparison.low);
        neededPositions.set(comparison.high);
        comparisons.addFirst(comparison);
      }
    }
  }

  private static void addSort(int start, int count, List<Comparison> comparisons) {
    if (count > 1) {
      addSort(start, count / 2, comparisons);
      addSort(start + count / 2, count / 2, comparisons);
      addMerge(start, count, 1, comparisons);
    }
  }

  /** Merges the sorted halves of {@code count} positions that are {@code stride} apart. */
  private static void addMerge(int start, int count, int stride, List<Comparison> comparisons) {
    if (count == 2) {
      comparisons.add(new Comparison(start, start + stride));
      return;
    }
    addMerge(start, count / 2, 2 * stride, comparisons);
    addMerge(start + stride, count / 2, 2 * stride, comparisons);
    for (int index = 1; index < count - 1; index += 2) {
      comparisons.add(new Comparison(start + index * stride, start + (index + 1) * stride));
    }
  }

  /** Sorts each of the first {@code count} columns of {@code rows}, in ascending order. */
  void sortColumns(long[][] rows, int count) {
    for (Comparison comparison : comparisons) {
      orderRows(rows[comparison.low], rows[comparison.high], count);
    }
  }

  private static void orderRows(long[] lows, long[] highs, int count) {
    for (int index = 0; index < count; index++) {
      long low = lows[index];
      long high = highs[index];
      lows[index] = Math.min(low, high);
      highs[index] = Math.max(low, high);
    }
  }
}
