package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.LONG_SPECIES;
import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.OrderStatistics;
import io.fenceline.flow.kernel.Quantile;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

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

  // As wide as the values, so that one mask selects the lanes of both.
  private long[] belowCounts = {};
  private long[] sizes = {};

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
    return sampledRows.length;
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

  @Override
  public void replaceValues(double[] removed, double[] added) {
    int end = SPECIES.loopBound(removed.length);
    for (int start = 0; start < end; start += Long.SIZE) {
      for (long bits = countOutsideBands(removed, added, start, Math.min(end, start + Long.SIZE));
          bits != 0;
          bits &= bits - 1) {
        int index = start + Long.numberOfTrailingZeros(bits);
        replaceValue(index, removed[index], added[index]);
      }
    }
    for (int index = end; index < removed.length; index++) {
      replaceValue(index, removed[index], added[index]);
    }
  }

  /**
   * Makes the replacements that touch no band among at most 64 samples, and returns a bit for each
   * of the others.
   */
  long countOutsideBands(double[] removed, double[] added, int start, int end) {
    long bits = 0;
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, removed, index);
      DoubleVector y = DoubleVector.fromArray(SPECIES, added, index);
      DoubleVector min = DoubleVector.fromArray(SPECIES, minima, index);
      DoubleVector max = DoubleVector.fromArray(SPECIES, maxima, index);
      VectorMask<Double> isInBand =
          x.compare(GE, min).and(x.compare(LE, max)).or(y.compare(GE, min).and(y.compare(LE, max)));
      bits |= isInBand.toLong() << (index - start);
      // The bits of this number are the integer 1.
      DoubleVector one = DoubleVector.broadcast(SPECIES, Double.MIN_VALUE).blend(0.0, isInBand);
      DoubleVector zero = DoubleVector.zero(SPECIES);
      LongVector.fromArray(LONG_SPECIES, sizes, index)
          .add(zero.blend(one, y.eq(y)).reinterpretAsLongs())
          .sub(zero.blend(one, x.eq(x)).reinterpretAsLongs())
          .intoArray(sizes, index);
      LongVector.fromArray(LONG_SPECIES, belowCounts, index)
          .add(zero.blend(one, y.lt(min)).reinterpretAsLongs())
          .sub(zero.blend(one, x.lt(min)).reinterpretAsLongs())
          .intoArray(belowCounts, index);
    }
    return bits;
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
        && quantile.getLowPosition(getSize(index)) >= belowCounts[index] + capacity / 2) {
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
    return (int) sizes[index];
  }

  @Override
  public double computeQuantile(int index) {
    int size = getSize(index);
    int low = quantile.getLowPosition(size);
    int high = quantile.getHighPosition(size);
    if (low < belowCounts[index] || high >= belowCounts[index] + bandSizes[index]) {
      loadSample(index);
    }
    int origin = index * capacity - (int) belowCounts[index];
    return quantile.interpolateValues(bands[origin + low], bands[origin + high], size) + 0.0;
  }
}
