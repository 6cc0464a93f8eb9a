package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Sparse rows outside the heap, which are expanded into {@link Tiles} from their first key to their
 * last. It needs {@link #IS_SUPPORTED}. Not thread-safe.
 */
public final class StoredRows {
  public static final boolean IS_SUPPORTED = Lanes.IS_WIDE;

  private final MemorySegment values;
  private final double divisor;
  private final int[] valueIndexes;
  private final long[][] bitmaps;

  /**
   * Creates rows that have an element of {@code values} for each set bit.
   *
   * @param values float64 if {@code divisor} is 0, and otherwise {@link Decimals}. It has a tile's
   *     width of spare elements
   * @param valueIndexes by row, the index of its first unread value, which this object advances
   * @param bitmaps by word and then by row, with a spare word
   */
  public StoredRows(MemorySegment values, double divisor, int[] valueIndexes, long[][] bitmaps) {
    this.values = values;
    this.divisor = divisor;
    this.valueIndexes = valueIndexes;
    this.bitmaps = bitmaps;
  }

  public int getRowCount() {
    return valueIndexes.length;
  }

  /**
   * Writes the next keys of each row to the vectors from {@code start} on. {@code layout} is as in
   * {@link Tiles#expandVectors}.
   */
  public void expandNextKeys(int layout, double[] tile, int start) {
    int bit = layout >>> Tiles.WIDTH;
    for (int lane = 0; lane < Tiles.WIDTH; lane += SPECIES.length()) {
      int lanes = (layout >>> lane) & ((1 << SPECIES.length()) - 1);
      if (divisor == 0) {
        expandDoubles(bit, lanes, tile, start * Tiles.WIDTH + lane);
      } else {
        expandDecimals(bit, lanes, tile, start * Tiles.WIDTH + lane);
      }
      bit += Integer.bitCount(lanes);
    }
  }

  private void expandDoubles(int bit, int lanes, double[] tile, int offset) {
    DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
    MemorySegment memory = values;
    int[] indexes = valueIndexes;
    long[] low = bitmaps[bit >>> 6];
    long[] high = bitmaps[(bit >>> 6) + 1];
    for (int row = 0; row < indexes.length; row++) {
      int present = Integer.expand((int) (low[row] >>> bit | high[row] << 1 << ~bit), lanes);
      VectorMask<Double> isPresent = VectorMask.fromLong(SPECIES, present);
      DoubleVector x =
          DoubleVector.fromMemorySegment(
              SPECIES, memory, (long) Double.BYTES * indexes[row], LITTLE_ENDIAN);
      nulls.blend(x.expand(isPresent), isPresent).intoArray(tile, offset + row * Tiles.WIDTH);
      indexes[row] += Integer.bitCount(present);
    }
  }

  private void expandDecimals(int bit, int lanes, double[] tile, int offset) {
    DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
    DoubleVector divisors = DoubleVector.broadcast(SPECIES, divisor);
    MemorySegment memory = values;
    int[] indexes = valueIndexes;
    long[] low = bitmaps[bit >>> 6];
    long[] high = bitmaps[(bit >>> 6) + 1];
    for (int row = 0; row < indexes.length; row++) {
      int present = Integer.expand((int) (low[row] >>> bit | high[row] << 1 << ~bit), lanes);
      VectorMask<Double> isPresent = VectorMask.fromLong(SPECIES, present);
      DoubleVector x =
          ((DoubleVector)
                  IntVector.fromMemorySegment(
                          Decimals.INTS, memory, (long) Integer.BYTES * indexes[row], LITTLE_ENDIAN)
                      .convertShape(VectorOperators.I2D, SPECIES, 0))
              .expand(isPresent);
      nulls
          .blend(x.div(divisors), isPresent.and(x.compare(VectorOperators.NE, Decimals.NULL_CODE)))
          .intoArray(tile, offset + row * Tiles.WIDTH);
      indexes[row] += Integer.bitCount(present);
    }
  }
}
