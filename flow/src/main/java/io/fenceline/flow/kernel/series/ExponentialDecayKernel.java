package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

/**
 * The mean with weights 0.5^(age / half_life). Weights are relative to the newest observation, so
 * their sum cannot underflow.
 */
public final class ExponentialDecayKernel implements ReductionKernel {
  private static final int WEIGHTED_SUM = 1;
  private static final int WEIGHT_SUM = 2;

  /** The decay over the bars through the newest observation; 1 without one. */
  private static final int LEADING_DECAY = 3;

  /** The decay over the remaining bars. */
  private static final int TRAILING_DECAY = 4;

  private final double halfLife;
  private final double barDecay;

  public ExponentialDecayKernel(double halfLife) {
    this.halfLife = halfLife;
    barDecay = StrictMath.pow(0.5, 1 / halfLife);
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return TRAILING_DECAY + 1;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> kept = SPECIES.maskAll(!skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    DoubleVector barDecays = DoubleVector.broadcast(SPECIES, barDecay);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector sums = zero;
      DoubleVector weights = zero;
      DoubleVector leading = one;
      DoubleVector trailing = one;
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        // The decay is that from the older parts' newest observation to that of all parts.
        if (parts.isBar(part)) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), source);
          VectorMask<Double> isObserved = x.eq(x).or(kept);
          DoubleVector decay = trailing.mul(barDecays);
          trailing = decay.blend(one, isObserved);
          leading = leading.mul(decay, isObserved);
          sums = sums.mul(decay, isObserved).add(x, isObserved);
          weights = weights.mul(decay, isObserved).add(one, isObserved);
          counts = counts.add(one, isObserved);
        } else {
          DoubleVector newerCounts =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source);
          VectorMask<Double> isEmpty = newerCounts.eq(zero);
          DoubleVector decay =
              trailing
                  .blend(one, isEmpty)
                  .mul(
                      DoubleVector.fromArray(
                          SPECIES, parts.getBlockRow(part, LEADING_DECAY), source));
          trailing =
              one.blend(trailing, isEmpty)
                  .mul(
                      DoubleVector.fromArray(
                          SPECIES, parts.getBlockRow(part, TRAILING_DECAY), source));
          leading = leading.mul(decay);
          sums =
              decay
                  .mul(sums)
                  .add(
                      DoubleVector.fromArray(
                          SPECIES, parts.getBlockRow(part, WEIGHTED_SUM), source));
          weights =
              decay
                  .mul(weights)
                  .add(
                      DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, WEIGHT_SUM), source));
          counts = counts.add(newerCounts);
        }
      }
      int target = parts.getTarget(index);
      counts.intoArray(state[0], target);
      sums.intoArray(state[WEIGHTED_SUM], target);
      weights.intoArray(state[WEIGHT_SUM], target);
      leading.intoArray(state[LEADING_DECAY], target);
      trailing.intoArray(state[TRAILING_DECAY], target);
    }
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(ExponentialDecayKernel.class, halfLife);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    Rows.divideRows(
        state[WEIGHTED_SUM], state[WEIGHT_SUM], state[WEIGHTED_SUM], workspace.getCount());
    return state[WEIGHTED_SUM];
  }
}
