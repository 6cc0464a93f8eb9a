package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/** The reductions whose state is a count and one accumulated value. */
public enum SimpleReduction implements ReductionKernel {
  /** A null is added as -0 and a zero as +0, so a sum is -0 exactly if it has no observation. */
  SUM(-0.0),
  MEAN(0),
  PRODUCT(1),
  MIN(Double.POSITIVE_INFINITY),
  MAX(Double.NEGATIVE_INFINITY),
  /** Accumulates the maximum only to propagate nulls. */
  COUNT(0);

  final double identity;

  @SuppressWarnings("ImmutableEnumChecker") // It has no state.
  private final SimpleMerger merger = new SimpleMerger(this);

  SimpleReduction(double identity) {
    this.identity = identity;
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return 2;
  }

  /** A sum or an extreme shows by itself whether it has an observation. */
  @Override
  public boolean needsCounts(Lookback lookback) {
    return lookback.skipsNulls()
        && (lookback.minCount() > 1 || !(this == SUM || this == MIN || this == MAX));
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    merger.mergeParts(parts, skipsNulls, state, start, end);
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(SimpleMerger.class, this);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    switch (this) {
      case SUM -> nullifyEmptySums(state[1], workspace.getCount());
      case MEAN -> Rows.divideRows(state[1], state[0], state[1], workspace.getCount());
      case COUNT -> replaceNumbers(state[1], state[0], workspace.getCount());
      case PRODUCT, MIN, MAX -> {}
    }
    return state[1];
  }

  static void nullifyEmptySums(double[] sums, int count) {
    long emptyBits = Double.doubleToRawLongBits(SUM.identity);
    for (int index = 0; index < count; index += SPECIES.length()) {
      DoubleVector sum = DoubleVector.fromArray(SPECIES, sums, index);
      LongVector bits = sum.reinterpretAsLongs();
      bits.blend(-1L, bits.eq(emptyBits)).reinterpretAsDoubles().intoArray(sums, index);
    }
  }

  /** Overwrites the elements of {@code values} that are finite. */
  static void replaceNumbers(double[] values, double[] replacements, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = values[index] * 0.0 + replacements[index];
    }
  }
}
