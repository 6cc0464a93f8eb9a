package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static jdk.incubator.vector.VectorOperators.GT;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.operator.Options;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

/**
 * A forecast whose last argument is a weight. An observation needs a positive weight.
 *
 * <p>A state has the components of {@link Moments} with weighted sums, and then the sum of the
 * weights. The pivots are those of the part with the greatest weight, so that the error is relative
 * to the weighted spread.
 */
public final class WeightedForecastKernel implements ReductionKernel {
  private final Options options;
  private final MomentKernel forecast;

  public WeightedForecastKernel(Options options) {
    this.options = options;
    forecast = MomentKernel.forForecast(options);
  }

  @Override
  public int getComponentCount(int argumentCount) {
    return new Moments(argumentCount - 1).getComponentCount() + 1;
  }

  @Override
  public boolean needsCounts(Lookback lookback) {
    return true;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    var moments = new Moments(parts.getArgumentCount() - 1);
    mergeWeights(parts, state, start, end);
    for (int first = 0; first < moments.variableCount(); first++) {
      choosePivots(parts, state, first, start, end);
      for (int second = 0; second <= first; second++) {
        mergePair(parts, moments, state, first, second, start, end);
      }
    }
  }

  private static void mergeWeights(Parts parts, double[][] state, int start, int end) {
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = DoubleVector.zero(SPECIES);
      DoubleVector totals = counts;
      for (int part = parts.getFirstPart(index); part < parts.getEndPart(index); part++) {
        DoubleVector weights = loadWeights(parts, part, state.length - 1, index);
        totals = totals.add(weights);
        counts =
            parts.isBar(part)
                ? counts.add(weights.blend(1, weights.compare(GT, 0)))
                : counts.add(load(parts, part, 0, index));
      }
      counts.intoArray(state[0], parts.getTarget(index));
      totals.intoArray(state[state.length - 1], parts.getTarget(index));
    }
  }

  private static void choosePivots(
      Parts parts, double[][] state, int variable, int start, int end) {
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector pivots = DoubleVector.zero(SPECIES);
      DoubleVector maxWeights = pivots;
      for (int part = parts.getFirstPart(index); part < parts.getEndPart(index); part++) {
        DoubleVector weights = loadWeights(parts, part, state.length - 1, index);
        VectorMask<Double> isGreater = maxWeights.lt(weights);
        pivots = pivots.blend(loadPivots(parts, part, variable, index), isGreater);
        maxWeights = maxWeights.blend(weights, isGreater);
      }
      pivots.intoArray(state[Moments.getPivotIndex(variable)], parts.getTarget(index));
    }
  }

  /** Merges the products of two variables, and the sums of the first. */
  private static void mergePair(
      Parts parts, Moments moments, double[][] state, int first, int second, int start, int end) {
    int product = moments.getProductIndex(first, second);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector xPivots =
          DoubleVector.fromArray(
              SPECIES, state[Moments.getPivotIndex(first)], parts.getTarget(index));
      DoubleVector yPivots =
          DoubleVector.fromArray(
              SPECIES, state[Moments.getPivotIndex(second)], parts.getTarget(index));
      DoubleVector sums = DoubleVector.zero(SPECIES);
      DoubleVector products = sums;
      for (int part = parts.getFirstPart(index); part < parts.getEndPart(index); part++) {
        DoubleVector weights = loadWeights(parts, part, state.length - 1, index);
        VectorMask<Double> isEmpty = weights.eq(0);
        DoubleVector xShift = loadPivots(parts, part, first, index).sub(xPivots).blend(0, isEmpty);
        DoubleVector yShift = loadPivots(parts, part, second, index).sub(yPivots).blend(0, isEmpty);
        DoubleVector shiftedSums = weights.mul(xShift);
        if (!parts.isBar(part)) {
          shiftedSums = shiftedSums.add(load(parts, part, moments.getSumIndex(first), index));
          products =
              products.add(
                  load(parts, part, product, index)
                      .add(xShift.mul(load(parts, part, moments.getSumIndex(second), index))));
        }
        sums = sums.add(shiftedSums);
        products = products.add(yShift.mul(shiftedSums));
      }
      sums.intoArray(state[moments.getSumIndex(first)], parts.getTarget(index));
      products.intoArray(state[product], parts.getTarget(index));
    }
  }

  /** A bar that is no observation has the weight 0. */
  private static DoubleVector loadWeights(Parts parts, int part, int weightComponent, int index) {
    if (!parts.isBar(part)) {
      return load(parts, part, weightComponent, index);
    }
    int nullRow = parts.getArgumentCount();
    DoubleVector weights =
        load(parts, part, nullRow - 1, index).add(load(parts, part, nullRow, index));
    return DoubleVector.zero(SPECIES).blend(weights, weights.compare(GT, 0));
  }

  private static DoubleVector loadPivots(Parts parts, int part, int variable, int index) {
    return load(parts, part, parts.isBar(part) ? variable : Moments.getPivotIndex(variable), index);
  }

  private static DoubleVector load(Parts parts, int part, int row, int index) {
    return DoubleVector.fromArray(
        SPECIES,
        parts.isBar(part) ? parts.getBarRow(part, row) : parts.getBlockRow(part, row),
        parts.getOffset(part) + parts.getLane(index));
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(WeightedForecastKernel.class, options);
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    double[][] weighted = Arrays.copyOf(state, state.length - 1);
    weighted[0] = state[state.length - 1];
    return forecast.computeValues(weighted, omitWeight(history), workspace);
  }

  private static History omitWeight(History history) {
    return new History() {
      @Override
      public int getArgumentCount() {
        return history.getArgumentCount() - 1;
      }

      @Override
      public double[] getRow(int argument, int age) {
        return history.getRow(argument, age);
      }
    };
  }
}
