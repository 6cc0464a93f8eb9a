package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Quantile;

/** A quantile of each key's observations, which the engine keeps as samples from bar to bar. */
public record QuantileKernel(Quantile quantile) implements TimeSeriesKernel {
  /** Up to this size, vectorized shifts of whole samples are faster than bands. */
  public static final int MAX_SORTED_SIZE = 32;

  /** Returns the samples whose values are the elements of {@code sampledRows}. */
  public QuantileSamples createSamples(double[][] sampledRows) {
    return sampledRows.length <= MAX_SORTED_SIZE
        ? new SortedSamples(quantile, sampledRows)
        : new BandedSamples(quantile, sampledRows);
  }
}
