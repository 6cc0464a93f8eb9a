package io.fenceline.engine.bars.fold;

/** Computes one aggregate's cells and their revisions for the key that the readers have loaded. */
interface Aggregator {
  /** Returns false, having emitted nothing, if the result needs earlier rows than were loaded. */
  boolean tryFoldKey(int slot, BarRange range);

  /**
   * After a fold of one bar without revisions, writes the partial state of each of {@code parts}.
   */
  void writePartials(CellParts parts, double[] partials);

  /** Compares canonical values. */
  static boolean isSameValue(double left, double right) {
    return Double.doubleToRawLongBits(left) == Double.doubleToRawLongBits(right);
  }
}
