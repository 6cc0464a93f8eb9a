package io.fenceline.core.segment;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Samples the rows of a segment that revise no other row of it. */
public final class FirstVersions {
  private FirstVersions() {}

  /**
   * Takes one row of each of {@code maxCount} strata, and drops it if it is a revision. The rows
   * ascend, and depend only on the segment.
   */
  public static int[] sampleRows(Segment segment, int maxCount) {
    return sampleRows(segment, segment.getStatistics().rowCount(), index -> index, maxCount);
  }

  /** Samples {@code rowCount} ascending rows, which {@code rowByIndex} lists. */
  public static int[] sampleRows(
      Segment segment, long rowCount, IntUnaryOperator rowByIndex, int maxCount) {
    long stratumCount = Math.min(rowCount, maxCount);
    var random = new Random(rowCount);
    IntStream.Builder rows = IntStream.builder();
    int keyIndex = 0;
    for (long stratum = 0; stratum < stratumCount; stratum++) {
      int row =
          rowByIndex.applyAsInt(
              (int)
                  random.nextLong(
                      stratum * rowCount / stratumCount, (stratum + 1) * rowCount / stratumCount));
      keyIndex = segment.findKeyIndex(row, keyIndex);
      if (row == segment.getKeyStart(keyIndex)
          || segment.getEventTimes().get(row) != segment.getEventTimes().get(row - 1)
          || segment.getRecordIds().get(row) != segment.getRecordIds().get(row - 1)) {
        rows.add(row);
      }
    }
    return rows.build().toArray();
  }
}
