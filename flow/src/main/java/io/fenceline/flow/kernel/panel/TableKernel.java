package io.fenceline.flow.kernel.panel;

import io.fenceline.flow.operator.Kernel;
import java.util.List;

/** Maps the last bars of all keys to a value for each key. Not thread-safe. */
public interface TableKernel extends Kernel {
  /**
   * The arguments over a lookback. It has a row for each bar and key whose first argument is not
   * null.
   *
   * @param barEnds ascending, and the last is that of the bar that gets the values
   * @param keys those with a row, in key order, and at least one
   */
  record Table(List<Long> barEnds, List<String> keys, Cells cells) {}

  /** Reads the arguments of a {@link Table}, also where it has no row. */
  interface Cells {
    double getValue(int argument, int barIndex, int keyIndex);
  }

  /** Returns a finite number, NaN or a failure value for each of the table's keys. */
  double[] computeValues(Table table);
}
