package io.fenceline.core.segment;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Converts unsigned codes of 16 or 32 bits to {@code (base + step * code) / divisor}. Processors
 * convert only signed integers, so codes are centered. The numerator is exact for values below
 * 2^50.
 */
final class CodeVectors {
  private static final VectorSpecies<Double> DOUBLES =
      DoubleVector.SPECIES_PREFERRED.length() > SegmentColumn.MAX_OVERRUN + 1
          ? DoubleVector.SPECIES_512
          : DoubleVector.SPECIES_PREFERRED;

  /** The JIT may lack the conversions for narrower vectors. */
  static final boolean IS_WIDE = DOUBLES.length() >= 4;

  private static final VectorSpecies<Short> SHORTS =
      VectorShape.forBitSize(Math.max(Long.SIZE, DOUBLES.length() * Short.SIZE))
          .withLanes(short.class);
  private static final VectorSpecies<Integer> INTS =
      VectorShape.forBitSize(Math.max(Long.SIZE, DOUBLES.length() * Integer.SIZE))
          .withLanes(int.class);

  private final MemorySegment codes;
  private final boolean isShort;
  private final double middle;
  private final double step;
  private final double divisor;

  /** A vector that starts before this row lies within {@link #codes}. */
  private final int endRow;

  CodeVectors(MemorySegment codes, int bitWidth, long base, long step, double divisor) {
    this.codes = codes;
    this.step = (double) step;
    this.divisor = divisor;
    isShort = bitWidth == Short.SIZE;
    middle = (double) (base + (step << (bitWidth - 1)));
    endRow = (int) (codes.byteSize() * Byte.SIZE / bitWidth) - SegmentColumn.MAX_OVERRUN;
  }

  /**
   * Converts whole vectors from {@code fromRow} to {@code toRow} or beyond, as far as the codes and
   * {@code target} allow. Returns the first row that it left.
   */
  int convertRows(int fromRow, int toRow, double[] target, int offset) {
    int shift = offset - fromRow;
    int limit =
        Math.min(Math.min(toRow, endRow), target.length - SegmentColumn.MAX_OVERRUN - shift);
    return isShort
        ? convertShorts(fromRow, limit, target, shift)
        : convertInts(fromRow, limit, target, shift);
  }

  private int convertShorts(int fromRow, int limit, double[] target, int shift) {
    int row = fromRow;
    for (; row < limit; row += DOUBLES.length()) {
      var centered =
          (DoubleVector)
              ShortVector.fromMemorySegment(SHORTS, codes, 2L * row, ByteOrder.LITTLE_ENDIAN)
                  .lanewise(VectorOperators.XOR, Short.MIN_VALUE)
                  .convertShape(VectorOperators.S2D, DOUBLES, 0);
      centered.mul(step).add(middle).div(divisor).intoArray(target, row + shift);
    }
    return row;
  }

  private int convertInts(int fromRow, int limit, double[] target, int shift) {
    int row = fromRow;
    for (; row < limit; row += DOUBLES.length()) {
      var centered =
          (DoubleVector)
              IntVector.fromMemorySegment(INTS, codes, 4L * row, ByteOrder.LITTLE_ENDIAN)
                  .lanewise(VectorOperators.XOR, Integer.MIN_VALUE)
                  .convertShape(VectorOperators.I2D, DOUBLES, 0);
      centered.mul(step).add(middle).div(divisor).intoArray(target, row + shift);
    }
    return row;
  }
}
