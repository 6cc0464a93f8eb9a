package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

/**
 * A bit for each element of a padded row, which is set where no argument is null. Not thread-safe.
 */
public final class PresenceBits {
  /** Processors with shorter vectors have no instruction that compresses one. */
  private static final boolean CAN_COMPRESS = SPECIES.length() >= 4;

  private long[] words = {};
  private int width;

  /** Sets the bits of the elements that are not null in all of {@code rows}. */
  public void findValues(double[][] rows) {
    if (width != rows[0].length) {
      width = rows[0].length;
      words = new long[Math.ceilDiv(width, Long.SIZE)];
    }
    Arrays.fill(words, -1);
    for (double[] row : rows) {
      excludeNulls(row, words);
    }
  }

  private static void excludeNulls(double[] row, long[] words) {
    for (int start = 0; start < row.length; start += Long.SIZE) {
      long word = 0;
      for (int index = start;
          index < Math.min(row.length, start + Long.SIZE);
          index += SPECIES.length()) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, row, index);
        word |= x.eq(x).toLong() << index;
      }
      words[start / Long.SIZE] &= word;
    }
  }

  /** Copies those of the first {@code count} indexes whose bit is set, and returns their number. */
  public int filterIndexes(int[] indexes, int count, int[] result) {
    int resultCount = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      result[resultCount] = index;
      resultCount += (int) (words[index >>> 6] >>> index) & 1;
    }
    return resultCount;
  }

  /**
   * Copies the elements whose bit is set, and returns their number. {@code result} is a whole row.
   */
  public int compressRow(double[] row, double[] result) {
    int count = 0;
    if (CAN_COMPRESS) {
      for (int index = 0; index < width; index += SPECIES.length()) {
        long bits = (words[index >>> 6] >>> index) & ((1L << SPECIES.length()) - 1);
        DoubleVector.fromArray(SPECIES, row, index)
            .compress(VectorMask.fromLong(SPECIES, bits))
            .intoArray(result, count);
        count += Long.bitCount(bits);
      }
    } else {
      for (int index = 0; index < width; index++) {
        result[count] = row[index];
        count += (int) (words[index >>> 6] >>> index) & 1;
      }
    }
    return count;
  }

  /** Inverts {@link #compressRow}, with null in the other elements of {@code row}. */
  public void expandRow(double[] values, double[] row) {
    expandValues(values, words, row, 0, width);
  }

  /**
   * Equals {@link #expandRow} with the bits {@code words}, into {@code row} from {@code offset} on.
   * {@code values} needs a spare vector. Returns the number of values that it took.
   */
  public static int expandValues(
      double[] values, long[] words, double[] row, int offset, int width) {
    int count = 0;
    if (CAN_COMPRESS) {
      DoubleVector nulls = DoubleVector.broadcast(SPECIES, Double.NaN);
      for (int index = 0; index < width; index += SPECIES.length()) {
        long bits = (words[index >>> 6] >>> index) & ((1L << SPECIES.length()) - 1);
        VectorMask<Double> isPresent = VectorMask.fromLong(SPECIES, bits);
        nulls
            .blend(DoubleVector.fromArray(SPECIES, values, count).expand(isPresent), isPresent)
            .intoArray(row, offset + index);
        count += Long.bitCount(bits);
      }
    } else {
      for (int index = 0; index < width; index++) {
        row[offset + index] =
            ((words[index >>> 6] >>> index) & 1) == 0 ? Double.NaN : values[count++];
      }
    }
    return count;
  }
}
