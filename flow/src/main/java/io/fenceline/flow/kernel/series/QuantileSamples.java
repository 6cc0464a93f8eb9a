package io.fenceline.flow.kernel.series;

/**
 * What a {@link QuantileKernel} keeps in order to find each key's quantile quickly. The sample of
 * an index is that element of the rows that the samples were created over. The caller reports each
 * change to those rows. Not thread-safe.
 */
public interface QuantileSamples {
  /** Sets the number of samples. A new sample is undefined until it is loaded. */
  void setWidth(int width);

  /** Reads a sample from the rows again. */
  void loadSample(int index);

  /** Equals {@link #loadSample} for every sample. */
  void loadSamples();

  /**
   * Returns about how many calls of {@link #replaceValues} cost as much as {@link #loadSamples}.
   */
  int estimateLoadCost();

  /** {@code removed} must be in the sample. */
  void replaceValue(int index, double removed, double added);

  /** Equals {@link #replaceValue} for every sample. */
  default void replaceValues(double[] removed, double[] added) {
    for (int index = 0; index < removed.length; index++) {
      replaceValue(index, removed[index], added[index]);
    }
  }

  /** Returns the number of values that are not null. */
  int getSize(int index);

  /** The sample must not be empty. */
  double computeQuantile(int index);
}
