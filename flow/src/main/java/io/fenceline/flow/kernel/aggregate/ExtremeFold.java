package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Finds the minimum or maximum. It rescans a bar only when a revision removes the extreme. */
public final class ExtremeFold extends IncrementalFold {
  private static final VectorSpecies<Double> SPECIES = Lanes.SPECIES;

  private final double sign;

  private double signedMaximum;
  private boolean isExtremeRemoved;

  private ExtremeFold(double sign) {
    this.sign = sign;
  }

  public static ExtremeFold createMinimum() {
    return new ExtremeFold(-1);
  }

  public static ExtremeFold createMaximum() {
    return new ExtremeFold(1);
  }

  @Override
  public double fold(double[] values, int from, int to) {
    signedMaximum =
        !Lanes.IS_WIDE || to - from < SPECIES.length()
            ? findMaximum(values, from, to)
            : findVectorMaximum(values, from, to);
    isExtremeRemoved = false;
    return getResult();
  }

  private double findMaximum(double[] values, int from, int to) {
    if (to - from == 1) {
      return Double.isNaN(values[from]) ? Double.NEGATIVE_INFINITY : sign * values[from];
    }
    double maximum = Double.NEGATIVE_INFINITY;
    for (int index = from; index < to; index++) {
      // Prices often reach a new extreme, so a comparison with a branch would be mispredicted.
      maximum = Math.max(maximum, Nulls.replaceIfNull(sign * values[index], maximum));
    }
    return maximum;
  }

  /** A comparison with null is false. The last vector overlaps the one before it. */
  private double findVectorMaximum(double[] values, int from, int to) {
    int last = to - SPECIES.length();
    DoubleVector even = DoubleVector.broadcast(SPECIES, Double.NEGATIVE_INFINITY);
    DoubleVector odd = even;
    for (int index = from; index < to; index += 2 * SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, Math.min(index, last)).mul(sign);
      DoubleVector y =
          DoubleVector.fromArray(SPECIES, values, Math.min(index + SPECIES.length(), last))
              .mul(sign);
      even = even.blend(x, even.lt(x));
      odd = odd.blend(y, odd.lt(y));
    }
    return even.blend(odd, even.lt(odd)).reduceLanes(VectorOperators.MAX);
  }

  @Override
  public void replace(double oldValue, double newValue) {
    isExtremeRemoved |= sign * oldValue == signedMaximum;
    if (sign * newValue > signedMaximum) {
      signedMaximum = sign * newValue;
    }
  }

  @Override
  boolean isValid() {
    return !isExtremeRemoved;
  }

  @Override
  double getResult() {
    return sign * signedMaximum;
  }
}
