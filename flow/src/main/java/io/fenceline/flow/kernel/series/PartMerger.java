package io.fenceline.flow.kernel.series;

/** The arithmetic of a reduction. It merges all parts of a vector of keys in registers. */
public interface PartMerger {
  /**
   * Merges {@code parts} from the first to the last into {@code state}, for the indexes [start,
   * end) in ascending order. It may round {@code end} up to a whole vector.
   *
   * @param skipsNulls if false, a null counts as an observation and makes the state null
   */
  void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end);
}
