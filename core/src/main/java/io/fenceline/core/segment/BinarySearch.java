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

  /** As {@link #findFirst}, in time logarithmic in the distance from {@code hint} in [from, to]. */
  public static int findFirstNear(int from, int to, int hint, IntPredicate predicate) {
    int low = from;
    int high = to;
    int probe = Math.min(hint, to - 1);
    for (int stride = 1; low < high; stride = Math.min(2 * stride, 1 << 29)) {
      if (predicate.test(probe)) {
        high = probe;
        probe = Math.max(probe - stride, (low + high) >>> 1);
      } else {
        low = probe + 1;
        probe = Math.min(probe + stride, (low + high) >>> 1);
      }
    }
    return low;
  }
}
