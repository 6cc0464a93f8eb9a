package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Moments;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Merges parts into a state of {@link Moments}. A part's sums are shifted to the pivots of the
 * first part that has an observation. More than two variables are merged pair by pair.
 */
final class MomentMerger {

  private MomentMerger() {}

  static void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    int variableCount = parts.getArgumentCount();
    if (variableCount == 1) {
      mergeVariable(parts, skipsNulls, state, start, end);
      return;
    }
    for (int first = 1; first < variableCount; first++) {
      for (int second = 0; second < first; second++) {
        mergePair(
            parts,
            skipsNulls,
            Pair.of(new Moments(variableCount), first, second),
            state,
            start,
            end);
      }
    }
  }

  private static void mergeVariable(
      Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    double[][] rows = parts.getBarRows(0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector pivots = zero;
      DoubleVector sums = zero;
      DoubleVector squares = zero;
      int barIndex = parts.getBarIndex(0, index);
      for (int part = 0; part < parts.getPartCount(); part++) {
        for (int runEnd = parts.getRunEnd(part); part < runEnd; part++) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, rows[part], barIndex);
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          DoubleVector weight = one.blend(zero, isNull);
          x = x.blend(zero, isNull);
          pivots = pivots.blend(x, counts.eq(zero));
          DoubleVector deviation = x.sub(pivots).mul(weight);
          sums = sums.add(deviation);
          squares = squares.add(deviation.mul(deviation));
          counts = counts.add(weight);
        }
        if (part < parts.getPartCount()) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
          DoubleVector newerPivots = DoubleVector.fromArray(SPECIES, parts.getRow(part, 1), index);
          DoubleVector newerSums = DoubleVector.fromArray(SPECIES, parts.getRow(part, 2), index);
          DoubleVector newerSquares = DoubleVector.fromArray(SPECIES, parts.getRow(part, 3), index);
          pivots = pivots.blend(newerPivots, counts.eq(zero));
          DoubleVector shift = newerPivots.sub(pivots);
          DoubleVector shifted = newerSums.add(x.mul(shift));
          sums = sums.add(shifted);
          squares = squares.add(newerSquares.add(shift.mul(newerSums)).add(shift.mul(shifted)));
          counts = counts.add(x);
        }
      }
      counts.intoArray(state[0], index);
      pivots.intoArray(state[1], index);
      sums.intoArray(state[2], index);
      squares.intoArray(state[3], index);
    }
  }

  /** A variable's index among the arguments, and those of its components in a state. */
  private record Variable(int argument, int pivot, int sum, int square) {
    static Variable of(Moments moments, int argument) {
      return new Variable(
          argument,
          Moments.getPivotIndex(argument),
          moments.getSumIndex(argument),
          moments.getProductIndex(argument, argument));
    }
  }

  private record Pair(Variable x, Variable y, int product) {
    static Pair of(Moments moments, int first, int second) {
      return new Pair(
          Variable.of(moments, first),
          Variable.of(moments, second),
          moments.getProductIndex(first, second));
    }
  }

  private static void mergePair(
      Parts parts, boolean skipsNulls, Pair pair, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    boolean hasNullRows = parts.getArgumentCount() > 2;
    double[][] xRows = parts.getBarRows(pair.x.argument);
    double[][] yRows = parts.getBarRows(pair.y.argument);
    double[][] nullRows = parts.getBarRows(parts.getArgumentCount());
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector xPivots = zero;
      DoubleVector yPivots = zero;
      DoubleVector xSums = zero;
      DoubleVector ySums = zero;
      DoubleVector xSquares = zero;
      DoubleVector ySquares = zero;
      DoubleVector products = zero;
      int xIndex = parts.getBarIndex(pair.x.argument, index);
      int yIndex = parts.getBarIndex(pair.y.argument, index);
      for (int part = 0; part < parts.getPartCount(); part++) {
        for (int runEnd = parts.getRunEnd(part); part < runEnd; part++) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, xRows[part], xIndex);
          DoubleVector y = DoubleVector.fromArray(SPECIES, yRows[part], yIndex);
          VectorMask<Double> isXNull = x.compare(VectorOperators.NE, x).and(skipped);
          VectorMask<Double> isYNull = y.compare(VectorOperators.NE, y).and(skipped);
          DoubleVector weight = one.blend(zero, isXNull.or(isYNull));
          if (hasNullRows) {
            DoubleVector other = DoubleVector.fromArray(SPECIES, nullRows[part], index);
            weight = weight.blend(zero, other.compare(VectorOperators.NE, other).and(skipped));
          }
          x = x.blend(zero, isXNull);
          y = y.blend(zero, isYNull);
          VectorMask<Double> isEmpty = counts.eq(zero);
          xPivots = xPivots.blend(x, isEmpty);
          yPivots = yPivots.blend(y, isEmpty);
          x = x.sub(xPivots).mul(weight);
          y = y.sub(yPivots).mul(weight);
          xSums = xSums.add(x);
          ySums = ySums.add(y);
          xSquares = xSquares.add(x.mul(x));
          ySquares = ySquares.add(y.mul(y));
          products = products.add(x.mul(y));
          counts = counts.add(weight);
        }
        if (part < parts.getPartCount()) {
          VectorMask<Double> isEmpty = counts.eq(zero);
          DoubleVector newerCounts = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.x.pivot), index);
          DoubleVector y = DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.y.pivot), index);
          DoubleVector xSum =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.x.sum), index);
          DoubleVector ySum =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.y.sum), index);
          DoubleVector xSquare =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.x.square), index);
          DoubleVector ySquare =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.y.square), index);
          DoubleVector product =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, pair.product), index);
          xPivots = xPivots.blend(x, isEmpty);
          yPivots = yPivots.blend(y, isEmpty);
          DoubleVector xShift = x.sub(xPivots);
          DoubleVector yShift = y.sub(yPivots);
          DoubleVector xShifted = xSum.add(newerCounts.mul(xShift));
          DoubleVector yShifted = ySum.add(newerCounts.mul(yShift));
          xSums = xSums.add(xShifted);
          ySums = ySums.add(yShifted);
          xSquares = xSquares.add(xSquare.add(xShift.mul(xSum)).add(xShift.mul(xShifted)));
          ySquares = ySquares.add(ySquare.add(yShift.mul(ySum)).add(yShift.mul(yShifted)));
          products = products.add(product.add(xShift.mul(ySum)).add(yShift.mul(xShifted)));
          counts = counts.add(newerCounts);
        }
      }
      counts.intoArray(state[0], index);
      xPivots.intoArray(state[pair.x.pivot], index);
      yPivots.intoArray(state[pair.y.pivot], index);
      xSums.intoArray(state[pair.x.sum], index);
      ySums.intoArray(state[pair.y.sum], index);
      xSquares.intoArray(state[pair.x.square], index);
      ySquares.intoArray(state[pair.y.square], index);
      products.intoArray(state[pair.product], index);
    }
  }
}
