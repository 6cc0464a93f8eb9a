package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Quantile;

/** A quantile of each key's observations, which the engine keeps as samples from bar to bar. */
public record QuantileKernel(Quantile quantile) implements TimeSeriesKernel {
  /** Up to this size, vectorized shifts of whole samples are faster than bands. */
  private static final int MAX_SORTED_SIZE = 64;

  private static final int MIN_BAND_CAPACITY = 12;

  /** Returns the samples whose values are the elements of {@code sampledRows}. */
  public QuantileSamples createSamples(double[][] sampledRows) {
    return sampledRows.length <= MAX_SORTED_SIZE
        ? new SortedSamples(quantile, sampledRows)
        : new BandedSamples(quantile, sampledRows, getBandCapacity(sampledRows.length));
  }

  /** The position of a quantile near 0 or 1 varies less than that of the median. */
  private int getBandCapacity(int sampleSize) {
    double relativeDeviation = 2 * Math.sqrt(quantile.q() * (1 - quantile.q()));
    return Math.max(MIN_BAND_CAPACITY, (int) (getSortedValueCount(sampleSize) * relativeDeviation));
  }

  /**
   * Returns the most values of a sample that are kept sorted. A wider band is touched more often,
   * and a narrower one is selected more often.
   */
  public static int getSortedValueCount(long sampleSize) {
    return (int)
        (sampleSize <= MAX_SORTED_SIZE
            ? sampleSize
            : Math.round(2.5 * Math.sqrt((double) sampleSize)));
  }
}
