package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Converts between values and int32 codes, where a value is exactly {@code code / divisor}. */
public final class Decimals {
  private static final int NULL_CODE = Integer.MIN_VALUE;

  /** Adding it rounds to an integer, which the low bits of the sum then hold. */
  private static final double ROUNDING_ADDEND = 0x1.8p52;

  private static final VectorSpecies<Integer> INTS =
      VectorShape.forBitSize(Math.max(Long.SIZE, SPECIES.length() * Integer.SIZE))
          .withLanes(int.class);

  private Decimals() {}

  public static double decodeValue(int code, double divisor) {
    return code == NULL_CODE ? Double.NaN : code / divisor;
  }

  /** Decodes the first {@code count} of {@code codes} to {@code values} from {@code offset} on. */
  public static void decodeValues(
      int[] codes, double divisor, double[] values, int offset, int count) {
    int index = 0;
    for (; Lanes.IS_WIDE && index <= count - SPECIES.length(); index += SPECIES.length()) {
      var x =
          (DoubleVector)
              IntVector.fromArray(INTS, codes, index).convertShape(VectorOperators.I2D, SPECIES, 0);
      x.div(divisor).blend(Double.NaN, x.eq(NULL_CODE)).intoArray(values, offset + index);
    }
    for (; index < count; index++) {
      values[offset + index] = decodeValue(codes[index], divisor);
    }
  }

  /** Encodes the first {@code count} values. Returns false if any would not get its bits back. */
  public static boolean encodeValues(double[] values, double divisor, int[] codes, int count) {
    int index = 0;
    int inexactCount = 0;
    for (; Lanes.IS_WIDE && index <= count - SPECIES.length(); index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      VectorMask<Double> isValue = x.eq(x);
      DoubleVector sum = x.mul(divisor).add(ROUNDING_ADDEND);
      DoubleVector code = sum.sub(ROUNDING_ADDEND);
      DoubleVector decoded =
          code.div(divisor)
              .blend(Double.NaN, code.abs().compare(VectorOperators.GT, Integer.MAX_VALUE));
      inexactCount +=
          decoded
              .blend(x, isValue.not())
              .reinterpretAsLongs()
              .compare(VectorOperators.NE, x.reinterpretAsLongs())
              .trueCount();
      ((IntVector)
              DoubleVector.broadcast(SPECIES, ROUNDING_ADDEND + NULL_CODE)
                  .blend(sum, isValue)
                  .reinterpretAsLongs()
                  .convertShape(VectorOperators.L2I, INTS, 0))
          .intoArray(codes, index);
    }
    for (; index < count; index++) {
      double value = values[index];
      codes[index] = Double.isNaN(value) ? NULL_CODE : (int) Math.rint(value * divisor);
      inexactCount += Double.compare(decodeValue(codes[index], divisor), value) == 0 ? 0 : 1;
    }
    return inexactCount == 0;
  }
}
