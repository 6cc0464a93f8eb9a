package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Moments;
import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Merges parts into a state of {@link Moments}. A part's sums are shifted to the pivots of the
 * first part that has an observation. The state of one or two variables fits the registers.
 */
final class MomentMerger {

  // The components of a pair, in which y is the first argument and x the second.
private static final Moments PAIR = new Moments(2);
private static final int Y_PIVOT = Moments.getPivotIndex(0);
private static final int X_PIVOT = Moments.getPivotIndex(1);
private static final int Y_SUM = PAIR.getSumIndex(0);
private static final int X_SUM = PAIR.getSumIndex(1);
private static final int Y_SQUARE = PAIR.getProductIndex(0, 0);
private static final int X_SQUARE = PAIR.getProductIndex(1, 1);
private static final int PRODUCT = PAIR.getProductIndex(1, 0);

private MomentMerger() {}

  static void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
switch (parts.getArgumentCount()) {
case 1 -> mergeVariable(parts, skipsNulls, state, start, end);
case 2 -> mergePair(parts, skipsNulls, state, start, end);
default -> new MatrixMerger(parts, skipsNulls).mergeParts(state, start, end);
}
}

  private static void mergeVariable(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector pivots = zero;
      DoubleVector sums = zero;
      DoubleVector squares = zero;
      for (int part = 0; part < parts.getPartCount(); part++) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
        if (parts.isBar(part)) {
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          DoubleVector weight = one.blend(zero, isNull);
          x = x.blend(zero, isNull);
          pivots = pivots.blend(x, counts.eq(zero));
          DoubleVector deviation = x.sub(pivots).mul(weight);
          sums = sums.add(deviation);
          squares = squares.add(deviation.mul(deviation));
          counts = counts.add(weight);
        } else {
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

  private static void mergePair(
      Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector xPivots = zero;
      DoubleVector yPivots = zero;
      DoubleVector xSums = zero;
      DoubleVector ySums = zero;
      DoubleVector xSquares = zero;
      DoubleVector ySquares = zero;
      DoubleVector products = zero;
      for (int part = 0; part < parts.getPartCount(); part++) {
        VectorMask<Double> isEmpty = counts.eq(zero);
        if (parts.isBar(part)) {
          DoubleVector x =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, 1), index);
          DoubleVector y =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
          
          VectorMask<Double> isXNull = x.compare(VectorOperators.NE, x).and(skipped);
          VectorMask<Double> isYNull = y.compare(VectorOperators.NE, y).and(skipped);
DoubleVector weight = one.blend(zero, isXNull.or(isYNull));
          x = x.blend(zero, isXNull);
          y = y.blend(zero, isYNull);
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
        } else {
          DoubleVector newerCounts = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, X_PIVOT), index);
          DoubleVector y = DoubleVector.fromArray(SPECIES, parts.getRow(part, Y_PIVOT), index);
          DoubleVector xSum =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, X_SUM), index);
          DoubleVector ySum =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, Y_SUM), index);
          DoubleVector xSquare =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, X_SQUARE), index);
          DoubleVector ySquare =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, Y_SQUARE), index);
          DoubleVector product =
              DoubleVector.fromArray(SPECIES, parts.getRow(part, PRODUCT), index);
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
      xPivots.intoArray(state[X_PIVOT], index);
      yPivots.intoArray(state[Y_PIVOT], index);
      xSums.intoArray(state[X_SUM], index);
      ySums.intoArray(state[Y_SUM], index);
      xSquares.intoArray(state[X_SQUARE], index);
      ySquares.intoArray(state[Y_SQUARE], index);
      products.intoArray(state[PRODUCT], index);
    }
  }
}
