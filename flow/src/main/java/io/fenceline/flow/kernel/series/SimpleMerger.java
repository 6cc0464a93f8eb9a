package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

/** Merges a count and one accumulated value. */
final class SimpleMerger implements PartMerger {
  private final SimpleReduction reduction;

  SimpleMerger(SimpleReduction reduction) {
    this.reduction = reduction;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> kept = SPECIES.maskAll(!skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    DoubleVector identities = DoubleVector.broadcast(SPECIES, reduction.identity);
    boolean isSum = reduction == SimpleReduction.SUM || reduction == SimpleReduction.MEAN;
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector values = identities;
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        DoubleVector x;
        if (parts.isBar(part)) {
          x = DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), source);
          VectorMask<Double> isObserved = x.eq(x).or(kept);
          counts = counts.add(one, isObserved);
          x = identities.blend(x.add(zero), isObserved);
        } else {
          counts = counts.add(DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source));
          x = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 1), source);
        }
        if (isSum) {
          values = values.add(x);
        } else if (reduction == SimpleReduction.PRODUCT) {
          values = values.mul(x);
        } else if (reduction == SimpleReduction.MIN) {
          values = values.min(x);
        } else {
          values = values.max(x);
        }
      }
      int target = parts.getTarget(index);
      counts.intoArray(state[0], target);
      values.intoArray(state[1], target);
    }
  }
}
