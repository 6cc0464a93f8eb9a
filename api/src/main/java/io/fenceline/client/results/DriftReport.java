package io.fenceline.client.results;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far published values are from what the same flow gives with everything known now.
 *
 * @param windowCount the published windows in the requested range
 * @param comparedWindowCount those that were compared, evenly spread over the range
 */
public record DriftReport(long windowCount, int comparedWindowCount, List<ColumnDrift> columns) {
  /**
   * The drift of one output.
   *
   * @param valueCount the cells that are non-null as published or in hindsight
   * @param changedCount the cells that differ, including those that are null on one side
   * @param meanAbsoluteDifference over the cells that are non-null on both sides
   * @param largestChange the greatest difference among those cells
   */
  public record ColumnDrift(
      String column,
      long valueCount,
      long changedCount,
      long nullChangedCount,
      double meanAbsoluteDifference,
      @Nullable ValueChange largestChange) {}

  /** One cell as published and in hindsight. */
  public record ValueChange(Instant windowEnd, String key, double published, double hindsight) {}
}
