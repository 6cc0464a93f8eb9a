package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The mean with weights n - age. The state is the count and the sums of x, age and age * x. */
public final class LinearDecayKernel implements ReductionKernel {
  private final int n;

  public LinearDecayKernel(int n) {
    this.n = n;
  }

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
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        if (parts.isBar(part)) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), source);
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          ages = ages.add(counts);
          ageSums = ageSums.add(sums);
          counts = counts.add(one.blend(zero, isNull));
          sums = sums.add(x.blend(zero, isNull));
        } else {
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source);
          double barCount = parts.getBarCount(part);
          ages =
              ages.add(
                  counts
                      .mul(barCount)
                      .add(DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 2), source)));
          ageSums =
              ageSums.add(
                  sums.mul(barCount)
                      .add(DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 3), source)));
          counts = counts.add(x);
          sums = sums.add(DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 1), source));
        }
      }
      int target = parts.getTarget(index);
      counts.intoArray(state[0], target);
      sums.intoArray(state[1], target);
      ages.intoArray(state[2], target);
      ageSums.intoArray(state[3], target);
    }
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(LinearDecayKernel.class, n);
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
