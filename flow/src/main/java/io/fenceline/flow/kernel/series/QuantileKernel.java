package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Quantile;

/** A quantile of each key's observations, which the engine keeps sorted from bar to bar. */
public record QuantileKernel(Quantile quantile) implements TimeSeriesKernel {
  /** The sample {@code index} must not be empty. */
  public double computeValue(SortedSamples samples, int index) {
    int size = samples.getSize(index);
    return quantile.interpolateValues(
        samples.getValue(index, quantile.getLowPosition(size)),
        samples.getValue(index, quantile.getHighPosition(size)),
        size);
  }
}
