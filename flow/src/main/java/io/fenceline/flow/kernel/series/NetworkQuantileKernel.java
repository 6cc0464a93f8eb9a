package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Quantile;
import io.fenceline.flow.kernel.Workspace;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A quantile over a short lookback, from a {@link SortingNetwork} over tiles of keys. It keeps no
 * state, so a revised bar costs no more than a new one. Values are sorted as ordinals, because the
 * minimum of two integers is one instruction, and that of two doubles six. Not thread-safe.
 */
public final class NetworkQuantileKernel implements WindowKernel {
  private static final int MAX_TILE_LENGTH = 1024;
  private static final long NULL_ORDINAL = Long.MAX_VALUE;

  private final Quantile quantile;
  private final Lookback lookback;
  private final SortingNetwork network;
  private final long[][] tile;
  private long[] sizes = {};

  public NetworkQuantileKernel(Quantile quantile, Lookback lookback) {
    this.quantile = quantile;
    this.lookback = lookback;
    network =
        new SortingNetwork(
            lookback.barCount(),
            quantile.getLowPosition(Math.min(lookback.minCount(), lookback.barCount())),
            quantile.getHighPosition(lookback.barCount()) + 1);
    tile = new long[lookback.barCount()][];
  }

  @Override
  public void apply(History history, double[] result, Workspace workspace) {
    double[][] rows = new double[tile.length][];
    Arrays.setAll(rows, age -> history.getRow(0, age));
    for (int start = 0; start < workspace.getCount(); start += MAX_TILE_LENGTH) {
      int length = Math.min(MAX_TILE_LENGTH, workspace.getCount() - start);
      loadTile(rows, start, length);
      network.sortColumns(tile, length);
      for (int index = 0; index < length; index++) {
        result[start + index] = computeQuantile(index);
      }
    }
  }

  private void loadTile(double[][] rows, long start, int length) {
    if (sizes.length < length) {
      sizes = new long[Math.min(2 * length, MAX_TILE_LENGTH)];
      Arrays.setAll(tile, _ -> new long[sizes.length]);
    }
    Arrays.fill(sizes, 0, length, 0);
    for (int age = 0; age < rows.length; age++) {
      MemorySegment.copy(
          MemorySegment.ofArray(rows[age]),
          start * Long.BYTES,
          MemorySegment.ofArray(tile[age]),
          0,
          (long) length * Long.BYTES);
      convertToOrdinals(tile[age], sizes, length);
    }
  }

  /** Also adds 1 to the size of each sample whose value is not null. */
  private static void convertToOrdinals(long[] bits, long[] sizes, int count) {
    for (int index = 0; index < count; index++) {
      long valueBits = bits[index];
      sizes[index] -= Nulls.getPresenceMask(valueBits);
      bits[index] = reverseNegatives(Nulls.replaceNullBits(valueBits, NULL_ORDINAL));
    }
  }

  private double computeQuantile(int index) {
    int size = (int) sizes[index];
    return size < lookback.minCount()
        ? Double.NaN
        : quantile.interpolateValues(
            toValue(tile[quantile.getLowPosition(size)][index]),
            toValue(tile[quantile.getHighPosition(size)][index]),
            size);
  }

  private static double toValue(long ordinal) {
    return Double.longBitsToDouble(reverseNegatives(ordinal)) + 0.0;
  }

  private static long reverseNegatives(long bits) {
    return bits ^ ((bits >> (Long.SIZE - 1)) >>> 1);
  }
}
