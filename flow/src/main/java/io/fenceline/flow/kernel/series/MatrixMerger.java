package io.fenceline.flow.kernel.series;
import io.fenceline.flow.kernel.Moments;
import java.util.Arrays;
import jdk.incubator.vector.VectorOperators;
import static io.fenceline.flow.kernel.Lanes.SPECIES;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.DoubleVector;

/**
 * A {@link MomentMerger} for any number of variables. The state of one vector of keys is in a small
 * array, because it exceeds the registers. Not thread-safe.
 */
final class MatrixMerger {
  private static final int LANES = SPECIES.length();

  private final Parts parts;
  private final boolean skipsNulls;
  private final Moments moments;
  private final double[] merged;

  /** For each variable, a bar's deviation or the shift of a block's pivot. */
  private final double[] offsets;

  MatrixMerger(Parts parts, boolean skipsNulls) {
    this.parts = parts;
    this.skipsNulls = skipsNulls;
    moments = new Moments(parts.getArgumentCount());
    merged = new double[moments.getComponentCount() * LANES];
    offsets = new double[moments.variableCount() * LANES];
  }

  void mergeParts(double[][] state, int start, int end) {
    for (int index = start; index < end; index += LANES) {
      Arrays.fill(merged, 0);
      for (int part = 0; part < parts.getPartCount(); part++) {
        if (parts.isBar(part)) {
          addBar(part, index);
        } else {
          addBlock(part, index);
        }
      }
      for (int component = 0; component < moments.getComponentCount(); component++) {
        DoubleVector.fromArray(SPECIES, merged, component * LANES).intoArray(state[component], index);
      }
    }
  }

  private void addBar(int part, int index) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector weight = DoubleVector.broadcast(SPECIES, 1.0);
    for (int variable = 0; variable < moments.variableCount(); variable++) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, variable), index);
      VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
      weight = weight.blend(0.0, isNull);
      x.blend(0.0, isNull).intoArray(offsets, variable * LANES);
    }
    DoubleVector counts = DoubleVector.fromArray(SPECIES, merged, 0);
    counts.add(weight).intoArray(merged, 0);
    int product = moments.getProductIndex(0, 0) * LANES;
    for (int first = 0; first < moments.variableCount(); first++) {
      int pivot = Moments.getPivotIndex(first) * LANES;
      int sum = moments.getSumIndex(first) * LANES;
      DoubleVector x = DoubleVector.fromArray(SPECIES, offsets, first * LANES);
      DoubleVector pivots = DoubleVector.fromArray(SPECIES, merged, pivot).blend(x, counts.eq(0.0));
      DoubleVector deviation = x.sub(pivots).mul(weight);
      pivots.intoArray(merged, pivot);
      deviation.intoArray(offsets, first * LANES);
      DoubleVector.fromArray(SPECIES, merged, sum).add(deviation).intoArray(merged, sum);
      for (int second = 0; second <= first; second++, product += LANES) {
        DoubleVector term = deviation.mul(DoubleVector.fromArray(SPECIES, offsets, second * LANES));
        DoubleVector.fromArray(SPECIES, merged, product).add(term).intoArray(merged, product);
      }
    }
  }

  private void addBlock(int part, int index) {
    DoubleVector counts = DoubleVector.fromArray(SPECIES, merged, 0);
    DoubleVector newerCounts = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
    counts.add(newerCounts).intoArray(merged, 0);
    int product = moments.getProductIndex(0, 0);
    for (int first = 0; first < moments.variableCount(); first++) {
      int pivot = Moments.getPivotIndex(first);
      int sum = moments.getSumIndex(first);
      DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, pivot), index);
      DoubleVector pivots = DoubleVector.fromArray(SPECIES, merged, pivot * LANES).blend(x, counts.eq(0.0));
      DoubleVector shift = x.sub(pivots);
      DoubleVector shifted = DoubleVector.fromArray(SPECIES, parts.getRow(part, sum), index).add(newerCounts.mul(shift));
      pivots.intoArray(merged, pivot * LANES);
      shift.intoArray(offsets, first * LANES);
      DoubleVector.fromArray(SPECIES, merged, sum * LANES).add(shifted).intoArray(merged, sum * LANES);
      for (int second = 0; second <= first; second++, product++) {
        DoubleVector secondSums = DoubleVector.fromArray(SPECIES, parts.getRow(part, moments.getSumIndex(second)), index);
        DoubleVector secondShift = DoubleVector.fromArray(SPECIES, offsets, second * LANES);
        DoubleVector term = DoubleVector.fromArray(SPECIES, parts.getRow(part, product), index).add(shift.mul(secondSums)).add(secondShift.mul(shifted));
        DoubleVector.fromArray(SPECIES, merged, product * LANES).add(term).intoArray(merged, product * LANES);
      }
    }
  }
}
