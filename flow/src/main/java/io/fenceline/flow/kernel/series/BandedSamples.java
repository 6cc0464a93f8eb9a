package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.OrderStatistics;
import io.fenceline.flow.kernel.Quantile;
import java.util.Arrays;

/**
 * Keeps of each sample only a sorted band of the values around its quantile, and the number of
 * values below the band. Most replacements change only that number. The band is selected from the
 * sample again when the quantile has left it.
 *
 * <p>Invariant: a band that is not empty holds the values at consecutive positions of the sample's
 * ascending order. Not thread-safe.
 */
final class BandedSamples implements QuantileSamples {
  private final Quantile quantile;
  private final double[][] sampledRows;
  private final double[] buffer;
  private final int capacity;
  private double[] bands = {};
  private int[] bandSizes = {};
  private int[] belowCounts = {};
  private int[] sizes = {};

  // The least and the greatest value that belongs in a band, so that others do not touch it.
  private double[] minima = {};
  private double[] maxima = {};

  BandedSamples(Quantile quantile, double[][] sampledRows, int capacity) {
    this.quantile = quantile;
    this.sampledRows = sampledRows;
    buffer = new double[sampledRows.length];
    this.capacity = capacity;
  }

  @Override
  public void setWidth(int width) {
    bands = Arrays.copyOf(bands, Math.multiplyExact(width, capacity));
    bandSizes = Arrays.copyOf(bandSizes, width);
    belowCounts = Arrays.copyOf(belowCounts, width);
    sizes = Arrays.copyOf(sizes, width);
    minima = Arrays.copyOf(minima, width);
    maxima = Arrays.copyOf(maxima, width);
  }

  @Override
  public void loadSample(int index) {
    int size = gatherSample(index);
    int bandSize = Math.min(size, capacity - 1);
    int belowCount = Math.clamp(quantile.getHighPosition(size) - bandSize / 2, 0, size - bandSize);
    OrderStatistics.sortPositions(buffer, size, belowCount, belowCount + bandSize);
    System.arraycopy(buffer, belowCount, bands, index * capacity, bandSize);
    sizes[index] = size;
    belowCounts[index] = belowCount;
    setBandSize(index, bandSize);
  }

  @Override
  public void loadSamples() {
    for (int index = 0; index < sizes.length; index++) {
      loadSample(index);
    }
  }

  @Override
  public int estimateLoadCost() {
    return sampledRows.length / 3;
  }

  private int gatherSample(int index) {
    int size = 0;
    for (double[] row : sampledRows) {
      buffer[size] = row[index];
      size += Nulls.countValueAsInt(row[index]);
    }
    return size;
  }

  @Override
  public void replaceValue(int index, double removed, double added) {
    if (!Double.isNaN(removed)) {
      sizes[index]--;
      if (isInBand(index, removed)) {
        removeFromBand(index, removed);
      } else {
        belowCounts[index] -= OrderStatistics.countIfLess(removed, minima[index]);
      }
    }
    if (!Double.isNaN(added)) {
      sizes[index]++;
      if (isInBand(index, added)) {
        addToBand(index, added);
      } else {
        belowCounts[index] += OrderStatistics.countIfLess(added, minima[index]);
      }
    }
  }

  /** Has one branch, because the side on which a value lies is unpredictable. */
  private boolean isInBand(int index, double value) {
    return OrderStatistics.countIfLess(value, minima[index])
            + OrderStatistics.countIfLess(-value, -maxima[index])
        == 0;
  }

  private void removeFromBand(int index, double value) {
    int position = index * capacity + bandSizes[index] - 1;
    for (double shifted = bands[position]; shifted > value; ) {
      double next = bands[--position];
      bands[position] = shifted;
      shifted = next;
    }
    setBandSize(index, bandSizes[index] - 1);
  }

  private void addToBand(int index, double value) {
    int start = index * capacity;
    int position = start + bandSizes[index];
    for (; position > start && bands[position - 1] > value; position--) {
      bands[position] = bands[position - 1];
    }
    bands[position] = value;
    // A full band drops the end that is further from the quantile.
    if (bandSizes[index] == capacity - 1
        && quantile.getLowPosition(sizes[index]) >= belowCounts[index] + capacity / 2) {
      System.arraycopy(bands, start + 1, bands, start, capacity - 1);
      belowCounts[index]++;
    }
    setBandSize(index, Math.min(bandSizes[index] + 1, capacity - 1));
  }

  /** No value belongs in an empty band, and any value beyond an end of the sample does. */
  private void setBandSize(int index, int bandSize) {
    bandSizes[index] = bandSize;
    if (bandSize == 0) {
      minima[index] = Double.POSITIVE_INFINITY;
      return;
    }
    int start = index * capacity;
    minima[index] = belowCounts[index] == 0 ? Double.NEGATIVE_INFINITY : bands[start];
    maxima[index] =
        belowCounts[index] + bandSize == sizes[index]
            ? Double.POSITIVE_INFINITY
            : bands[start + bandSize - 1];
  }

  @Override
  public int getSize(int index) {
    return sizes[index];
  }

  @Override
  public double computeQuantile(int index) {
    int size = sizes[index];
    int low = quantile.getLowPosition(size);
    int high = quantile.getHighPosition(size);
    if (low < belowCounts[index] || high >= belowCounts[index] + bandSizes[index]) {
      loadSample(index);
    }
    int origin = index * capacity - belowCounts[index];
    return quantile.interpolateValues(bands[origin + low], bands[origin + high], size) + 0.0;
  }
}
