package io.fenceline.engine.bars.fold;

import java.util.function.Supplier;

/** Loads one key's records of one dataset at a time, into buffers that it reuses. */
public interface RecordReader {
  /**
   * Loads the key's records in {@code range}, and those up to {@code reach} before it. It may stop
   * after {@code minEarlierRowCount} of the earlier rows; see {@link RecordTable#reset}.
   */
  void loadKey(int slot, BarRange range, long reach, int minEarlierRowCount);

  /** Returns the loaded rows. It is the same object after every load. */
  RecordTable getTable();

  /** Returns an accessor for a column of the loaded rows. Strings are codes, and null is NaN. */
  Supplier<double[]> bindColumn(String name);
}
