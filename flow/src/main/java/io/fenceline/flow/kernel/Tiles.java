package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Moves the vectors of tiles. A tile is an array with {@link #WIDTH} consecutive elements, one for
 * each of its keys, at each index.
 */
public final class Tiles {
  public static final int WIDTH = Lanes.MAX_COUNT;
  public static final long VECTOR_BYTE_COUNT = (long) WIDTH * Double.BYTES;

  private Tiles() {}

  public static void copyVector(
      double[] source, int sourceIndex, double[] target, int targetIndex) {
    for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
      DoubleVector.fromArray(SPECIES, source, sourceIndex * WIDTH + lane)
          .intoArray(target, targetIndex * WIDTH + lane);
    }
  }

  public static void copyVectors(
      double[] source, int sourceIndex, double[] target, int targetIndex, int count) {
    System.arraycopy(source, sourceIndex * WIDTH, target, targetIndex * WIDTH, count * WIDTH);
  }

  /** Equals {@link #copyVector}, and returns a bit for each lane whose bits it has changed. */
  public static int replaceVector(
      double[] source, int sourceIndex, double[] target, int targetIndex) {
    int changedLanes = 0;
    for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
      DoubleVector values = DoubleVector.fromArray(SPECIES, source, sourceIndex * WIDTH + lane);
      DoubleVector old = DoubleVector.fromArray(SPECIES, target, targetIndex * WIDTH + lane);
      changedLanes |=
          (int)
                  values
                      .reinterpretAsLongs()
                      .compare(VectorOperators.NE, old.reinterpretAsLongs())
                      .toLong()
              << lane;
      values.intoArray(target, targetIndex * WIDTH + lane);
    }
    return changedLanes;
  }

  /**
   * Writes a sparse row to the vector {@code index} of each tile. {@code values} has an element for
   * each bit of {@code words} and both have spare elements. A tile has consecutive bits. Its
   * element of {@code layouts} is the first of them times 256, plus a bit for each lane that they
   * go to. It needs {@link Lanes#IS_WIDE}.
   */
  public static void expandVectors(
      double[] values, long[] words, int[] layouts, double[][] tiles, int index) {
    DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
    int count = Long.bitCount(words[0] & ((1L << (layouts[0] >>> WIDTH)) - 1));
    for (int tile = 0; tile < layouts.length; tile++) {
      int bit = layouts[tile] >>> WIDTH;
      long bits = words[bit >>> 6] >>> bit | words[(bit >>> 6) + 1] << 1 << ~bit;
      int lanes = Integer.expand((int) bits, layouts[tile] & 0xff);
      for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
        int present = (lanes >>> lane) & ((1 << SPECIES.length()) - 1);
        VectorMask<Double> isPresent = VectorMask.fromLong(SPECIES, present);
        nulls
            .blend(DoubleVector.fromArray(SPECIES, values, count).expand(isPresent), isPresent)
            .intoArray(tiles[tile], index * WIDTH + lane);
        count += Integer.bitCount(present);
      }
    }
  }

  /**
   * Writes {@code value} to the lanes of the vector {@code index} at which {@code codes} has {@code
   * code}.
   */
  public static void fillLanes(
      double[] tile, int index, double[] codes, double code, double value) {
    for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
      int position = index * WIDTH + lane;
      DoubleVector.fromArray(SPECIES, tile, position)
          .blend(value, DoubleVector.fromArray(SPECIES, codes, position).eq(code))
          .intoArray(tile, position);
    }
  }

  /**
   * Applies {@link #fillLanes} with {@code indexes[i]} and {@code values[i]} for each i in [start,
   * end), and copies each result to the next vector of {@code copies} from {@code firstCopy} on.
   */
  public static void reviseLanes(
      double[] tile,
      double[] codes,
      double code,
      int[] indexes,
      double[] values,
      int start,
      int end,
      double[] copies,
      int firstCopy) {
    for (int index = start; index < end; index++) {
      for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
        int position = indexes[index] * WIDTH + lane;
        DoubleVector revised =
            DoubleVector.fromArray(SPECIES, tile, position)
                .blend(values[index], DoubleVector.fromArray(SPECIES, codes, position).eq(code));
        revised.intoArray(tile, position);
        revised.intoArray(copies, (firstCopy + index - start) * WIDTH + lane);
      }
    }
  }

  /** Fills the vector {@code indexes[i]} with {@code values[i]}, for each i in [start, end). */
  public static void broadcastValues(
      double[] values, int[] indexes, int start, int end, double[] tile) {
    for (int index = start; index < end; index++) {
      for (int lane = 0; lane < WIDTH; lane += SPECIES.length()) {
        DoubleVector.broadcast(SPECIES, values[index])
            .intoArray(tile, indexes[index] * WIDTH + lane);
      }
    }
  }

  /** Fills the vectors [start, end). */
  public static void fillVectors(double[] tile, int start, int end, double value) {
    Rows.fillValues(tile, start * WIDTH, end * WIDTH, value);
  }
}
