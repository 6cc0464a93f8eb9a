package io.fenceline.flow.kernel.series;

/** The consecutive ranges of bars that a {@link ReductionKernel} merges, from the oldest on. */
public interface Parts {
  int getPartCount();

  int getBarCount(int part);

  /**
   * Returns a part's read-only state. It can take rows from the workspace, which a kernel should
   * free after the merge: the level 2 cache holds only about eight rows.
   */
  double[][] readState(int part);

  default int getTotalBarCount() {
    int barCount = 0;
    for (int part = 0; part < getPartCount(); part++) {
      barCount += getBarCount(part);
    }
    return barCount;
  }
}
