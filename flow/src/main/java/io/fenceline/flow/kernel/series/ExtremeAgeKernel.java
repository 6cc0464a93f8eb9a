package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The age of the maximum of {@code sign} * x, where the sign is 1 or -1. The state is the count,
 * that maximum and its age.
 */
public final class ExtremeAgeKernel implements ReductionKernel {
  private final double sign;

  public ExtremeAgeKernel(double sign) {
    this.sign = sign;
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return 3;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    DoubleVector lowest = DoubleVector.broadcast(SPECIES, Double.NEGATIVE_INFINITY);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector maxima = lowest;
      DoubleVector ages = zero;
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        DoubleVector newerAges = zero;
        DoubleVector x;
        if (parts.isBar(part)) {
          x = DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), source);
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          counts = counts.add(one.blend(zero, isNull));
          x = x.mul(sign).blend(lowest, isNull);
        } else {
          counts = counts.add(DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source));
          x = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 1), source);
          newerAges = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 2), source);
        }
        maxima = maxima.max(x);
        ages = ages.add((double) parts.getBarCount(part)).blend(newerAges, maxima.eq(x));
      }
      int target = parts.getTarget(index);
      counts.intoArray(state[0], target);
      maxima.intoArray(state[1], target);
      ages.intoArray(state[2], target);
    }
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(ExtremeAgeKernel.class, sign);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    SimpleReduction.replaceNumbers(state[1], state[2], workspace.getCount());
    return state[1];
  }
}
