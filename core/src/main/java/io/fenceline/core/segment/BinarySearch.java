package io.fenceline.core.segment;

import java.util.function.IntPredicate;

/** Binary search over indexes. */
public final class BinarySearch {
  private BinarySearch() {}

  /**
   * Returns the first index in [from, to) that satisfies the monotonic predicate, or {@code to}.
   */
  public static int findFirst(int from, int to, IntPredicate predicate) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
