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
final class MomentMerger implements PartMerger {

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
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
    VectorMask<Double> kept = SPECIES.maskAll(!skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector pivots = zero;
      DoubleVector sums = zero;
      DoubleVector squares = zero;
      int barLane = parts.getBarLane(0, index);
      int lane = parts.getLane(index);
      int target = parts.getTarget(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        for (; part < endPart && parts.isBar(part); part++) {
          int offset = parts.getOffset(part);
          DoubleVector x =
              DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), offset + barLane);
          VectorMask<Double> isObserved = x.eq(x).or(kept);
          pivots = pivots.blend(x, counts.compare(VectorOperators.EQ, zero, isObserved));
          DoubleVector deviation = x.sub(pivots);
          sums = sums.add(deviation, isObserved);
          squares = squares.add(deviation.mul(deviation), isObserved);
          counts = counts.add(one, isObserved);
        }
        if (part < endPart) {
          int source = parts.getOffset(part) + lane;
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source);
          DoubleVector newerPivots =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 1), source);
          DoubleVector newerSums =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 2), source);
          DoubleVector newerSquares =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 3), source);
          pivots = pivots.blend(newerPivots, counts.eq(zero));
          DoubleVector shift = newerPivots.sub(pivots);
          DoubleVector shifted = newerSums.add(x.mul(shift));
          sums = sums.add(shifted);
          squares = squares.add(newerSquares.add(shift.mul(newerSums)).add(shift.mul(shifted)));
          counts = counts.add(x);
        }
      }
      counts.intoArray(state[0], target);
      pivots.intoArray(state[1], target);
      sums.intoArray(state[2], target);
      squares.intoArray(state[3], target);
    }
  }

  /** A variable's index among the arguments, and those of its components in a state. */
  record Variable(int argument, int pivot, int sum, int square) {
    static Variable of(Moments moments, int argument) {
      return new Variable(
          argument,
          Moments.getPivotIndex(argument),
          moments.getSumIndex(argument),
          moments.getProductIndex(argument, argument));
    }
  }

  record Pair(Variable x, Variable y, int product) {
    static Pair of(Moments moments, int first, int second) {
      return new Pair(
          Variable.of(moments, first),
          Variable.of(moments, second),
          moments.getProductIndex(first, second));
    }
  }

  private static void mergePair(
      Parts parts, boolean skipsNulls, Pair pair, double[][] state, int start, int end) {

    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    boolean hasNullRows = parts.getArgumentCount() > 2;
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector xPivots = zero;
      DoubleVector yPivots = zero;
      DoubleVector xSums = zero;
      DoubleVector ySums = zero;
      DoubleVector xSquares = zero;
      DoubleVector ySquares = zero;
      DoubleVector products = zero;
      int xLane = parts.getBarLane(pair.x().argument(), index);
      int yLane = parts.getBarLane(pair.y().argument(), index);
      int lane = parts.getLane(index);
      // The JIT has exhausted its budget for inlining by the end of this method.
      int target = parts.getTarget(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        for (; part < endPart && parts.isBar(part); part++) {
          int offset = parts.getOffset(part);
          DoubleVector x =
              DoubleVector.fromArray(
                  SPECIES, parts.getBarRow(part, pair.x().argument()), offset + xLane);
          DoubleVector y =
              DoubleVector.fromArray(
                  SPECIES, parts.getBarRow(part, pair.y().argument()), offset + yLane);
          DoubleVector weight = one;
          if (skipsNulls) {
            VectorMask<Double> isXNull = x.compare(VectorOperators.NE, x);
            VectorMask<Double> isYNull = y.compare(VectorOperators.NE, y);
            weight = one.blend(zero, isXNull.or(isYNull));
            if (hasNullRows) {
              DoubleVector other =
                  DoubleVector.fromArray(
                      SPECIES, parts.getBarRow(part, parts.getArgumentCount()), offset + lane);
              weight = weight.blend(zero, other.compare(VectorOperators.NE, other));
            }
            x = x.blend(zero, isXNull);
            y = y.blend(zero, isYNull);
          }
          VectorMask<Double> isEmpty = counts.eq(zero);
          xPivots = xPivots.blend(x, isEmpty);
          yPivots = yPivots.blend(y, isEmpty);
          x = x.sub(xPivots);
          y = y.sub(yPivots);
          if (skipsNulls) {
            x = x.mul(weight);
            y = y.mul(weight);
          }
          xSums = xSums.add(x);
          ySums = ySums.add(y);
          xSquares = xSquares.add(x.mul(x));
          ySquares = ySquares.add(y.mul(y));
          products = products.add(x.mul(y));
          counts = counts.add(weight);
        }
        if (part < endPart) {
          int source = parts.getOffset(part) + lane;
          VectorMask<Double> isEmpty = counts.eq(zero);
          DoubleVector newerCounts =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source);
          DoubleVector x =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.x().pivot()), source);
          DoubleVector y =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.y().pivot()), source);
          DoubleVector xSum =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.x().sum()), source);
          DoubleVector ySum =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.y().sum()), source);
          DoubleVector xSquare =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.x().square()), source);
          DoubleVector ySquare =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.y().square()), source);
          DoubleVector product =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, pair.product()), source);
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
      counts.intoArray(state[0], target);
      xPivots.intoArray(state[pair.x().pivot()], target);
      yPivots.intoArray(state[pair.y().pivot()], target);
      xSums.intoArray(state[pair.x().sum()], target);
      ySums.intoArray(state[pair.y().sum()], target);
      xSquares.intoArray(state[pair.x().square()], target);
      ySquares.intoArray(state[pair.y().square()], target);
      products.intoArray(state[pair.product()], target);
    }
  }
}
