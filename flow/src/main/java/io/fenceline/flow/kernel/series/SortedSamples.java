package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.LONG_SPECIES;
import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Quantile;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Samples of equal capacity, each in ascending order with its nulls last. A row holds one position
 * of every sample, so replacing a value in all of them is vectorized. Values are stored as
 * ordinals, because the minimum of two integers is one instruction, and that of two doubles six.
 * Not thread-safe.
 */
final class SortedSamples implements QuantileSamples {
  private static final long NULL_ORDINAL = 0x7ff0_0000_0000_0000L;
  private static final double NULL_VALUE = Double.longBitsToDouble(NULL_ORDINAL);
  private static final int LOAD_COST = 6;
  private static final int ROWS_PER_PASS = 8;

  private final Quantile quantile;
  private final double[][] unsortedRows;
  private final long[][] rows;
  private final long[] sortBuffer;
  private final SortingNetwork network;
  private double[] sizes = {};
  private long[] removedOrdinals = {};
  private long[] carriedOrdinals = {};

  SortedSamples(Quantile quantile, double[][] unsortedRows) {
    this.quantile = quantile;
    this.unsortedRows = unsortedRows;
    rows = new long[unsortedRows.length][0];
    sortBuffer = new long[unsortedRows.length];
    network = new SortingNetwork(rows.length);
  }

  @Override
  public void setWidth(int width) {
    Arrays.setAll(rows, position -> Arrays.copyOf(rows[position], width));
    sizes = Arrays.copyOf(sizes, width);
    removedOrdinals = new long[width];
    carriedOrdinals = new long[width];
  }

  @Override
  public int getSize(int index) {
    return (int) sizes[index];
  }

  @Override
  public double computeQuantile(int index) {
    int size = getSize(index);
    return quantile.interpolateValues(
        toValue(rows[quantile.getLowPosition(size)][index]),
        toValue(rows[quantile.getHighPosition(size)][index]),
        size);
  }

  @Override
  public void loadSample(int index) {
    sizes[index] = 0;
    for (int position = 0; position < rows.length; position++) {
      sortBuffer[position] = toOrdinal(unsortedRows[position][index]);
      sizes[index] += Nulls.countValueAsInt(unsortedRows[position][index]);
    }
    Arrays.sort(sortBuffer);
    for (int position = 0; position < rows.length; position++) {
      rows[position][index] = sortBuffer[position];
    }
  }

  @Override
  public void loadSamples() {
    if (sizes.length != Lanes.padLength(sizes.length)) {
      // The one sample of a global node.
      IntStream.range(0, sizes.length).forEach(this::loadSample);
      return;
    }
    Arrays.fill(sizes, 0);
    for (int position = 0; position < rows.length; position++) {
      convertRow(unsortedRows[position], rows[position], 1);
    }
    network.sortColumns(rows);
  }

  @Override
  public int estimateLoadCost() {
    return LOAD_COST;
  }

  @Override
  public void replaceValue(int index, double removed, double added) {
    long old = toOrdinal(removed);
    long ordinal = toOrdinal(added);
    int position = 0;
    while (rows[position][index] < old) {
      position++;
    }
    for (; position > 0 && rows[position - 1][index] > ordinal; position--) {
      rows[position][index] = rows[position - 1][index];
    }
    for (; position < rows.length - 1 && rows[position + 1][index] < ordinal; position++) {
      rows[position][index] = rows[position + 1][index];
    }
    rows[position][index] = ordinal;
    sizes[index] += Nulls.countValueAsInt(added) - Nulls.countValueAsInt(removed);
  }

  @Override
  public void replaceValues(double[] removed, double[] added) {
    if (sizes.length == 1) {
      replaceValue(0, removed[0], added[0]);
      return;
    }
    convertRow(removed, removedOrdinals, -1);
    convertRow(added, carriedOrdinals, 1);
    for (int start = 0; start < rows.length - 1; start += ROWS_PER_PASS) {
      shiftRows(
          rows,
          start,
          Math.min(start + ROWS_PER_PASS, rows.length - 1),
          removedOrdinals,
          carriedOrdinals);
    }
    System.arraycopy(carriedOrdinals, 0, rows[rows.length - 1], 0, sizes.length);
  }

  /** Also adds {@code sizeChange} to the size of each sample whose value is not null. */
  private void convertRow(double[] values, long[] ordinals, double sizeChange) {
    for (int index = 0; index < ordinals.length; index += LONG_SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      VectorMask<Double> isPresent = x.abs().lt(Double.POSITIVE_INFINITY);
      DoubleVector.fromArray(SPECIES, sizes, index)
          .add(sizeChange, isPresent)
          .intoArray(sizes, index);
      LongVector bits =
          DoubleVector.broadcast(SPECIES, NULL_VALUE).blend(x, isPresent).reinterpretAsLongs();
      bits.lanewise(
              VectorOperators.XOR,
              bits.lanewise(VectorOperators.ASHR, Long.SIZE - 1).lanewise(VectorOperators.LSHR, 1))
          .intoArray(ordinals, index);
    }
  }

  /** From the old value on, takes the next row's; then keeps the lesser of that and the carried. */
  static void shiftRows(long[][] rows, int start, int end, long[] removed, long[] carried) {
    for (int index = 0; index < removed.length; index += LONG_SPECIES.length()) {
      LongVector old = LongVector.fromArray(LONG_SPECIES, removed, index);
      LongVector inserted = LongVector.fromArray(LONG_SPECIES, carried, index);
      LongVector value = LongVector.fromArray(LONG_SPECIES, rows[start], index);
      for (int position = start; position < end; position++) {
        LongVector next = LongVector.fromArray(LONG_SPECIES, rows[position + 1], index);
        LongVector remaining = next.blend(value, value.lt(old));
        remaining.min(inserted).intoArray(rows[position], index);
        inserted = remaining.max(inserted);
        value = next;
      }
      inserted.intoArray(carried, index);
    }
  }

  private static long toOrdinal(double value) {
    return convertBits(Double.doubleToRawLongBits(value));
  }

  private static long convertBits(long bits) {
    return reverseNegatives(Nulls.replaceNullBits(bits, NULL_ORDINAL));
  }

  private static double toValue(long ordinal) {
    return Double.longBitsToDouble(reverseNegatives(ordinal)) + 0.0;
  }

  private static long reverseNegatives(long bits) {
    return bits ^ ((bits >> (Long.SIZE - 1)) >>> 1);
  }
}
