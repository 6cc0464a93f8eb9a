package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The mean with weights n - age. The state is the count and the sums of x, age and age * x. */
public record LinearDecayKernel(int n) implements ReductionKernel {
  @Override
  public int getComponentCount(int argumentCount) {
    return 4;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector sums = zero;
      DoubleVector ages = zero;
      DoubleVector ageSums = zero;
      for (int part = 0; part < parts.getPartCount(); part++) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
        if (parts.isBar(part)) {
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          ages = ages.add(counts);
          ageSums = ageSums.add(sums);
          counts = counts.add(one.blend(zero, isNull));
          sums = sums.add(x.blend(zero, isNull));
        } else {
          double barCount = parts.getBarCount(part);
          ages =
              ages.add(
                  counts
                      .mul(barCount)
                      .add(DoubleVector.fromArray(SPECIES, parts.getRow(part, 2), index)));
          ageSums =
              ageSums.add(
                  sums.mul(barCount)
                      .add(DoubleVector.fromArray(SPECIES, parts.getRow(part, 3), index)));
          counts = counts.add(x);
          sums = sums.add(DoubleVector.fromArray(SPECIES, parts.getRow(part, 1), index));
        }
      }
      counts.intoArray(state[0], index);
      sums.intoArray(state[1], index);
      ages.intoArray(state[2], index);
      ageSums.intoArray(state[3], index);
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    double[] counts = state[0];
    double[] sums = state[1];
    double[] ages = state[2];
    double[] ageSums = state[3];
    double maxWeight = n;
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      sums[index] =
          (maxWeight * sums[index] - ageSums[index]) / (maxWeight * counts[index] - ages[index]);
    }
    return sums;
  }
}
