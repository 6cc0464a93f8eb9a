package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums many cells exactly, as differences of prefix sums, so that neither a cell nor a revision
 * costs a branch.
 *
 * <p>Each value is split into a high part on a coarse binary grid and a low part on a fine one. The
 * grids leave enough headroom that no addition of high parts, or of low parts, rounds. Values whose
 * magnitudes span more than about 35 bits do not fit, and the caller must sum them otherwise.
 *
 * <p>Rows are added in interleaved lanes: those of a vector, or one. The prefix before row r of a
 * strip is the sum of the elements [r, r + laneCount) of a lane array. Not thread-safe.
 */
final class PrefixSums {
  private static final VectorSpecies<Double> SPECIES = Lanes.SPECIES;

  private static final int STRIP_LENGTH = 512;
  private static final int MAX_LIMIT_EXPONENT = 800;

  /** A batch that does not fit is usually followed by others. */
  private static final int SKIPPED_BATCH_COUNT = 8;

  private final int laneCount;
  private final double[] highLanes = new double[STRIP_LENGTH + Lanes.MAX_COUNT];
  private final double[] lowLanes = new double[highLanes.length];
  private final double[] countLanes = new double[highLanes.length];

  /** The last rows, padded to a whole vector. */
  private final double[] tail = new double[Lanes.MAX_COUNT];

  private double[] cellHighs = {};
  private double[] cellLows = {};
  private double[] cellCounts = {};

  /** A power of two that is expected to exceed the sum of magnitudes. It affects no result. */
  private double limit = 1;

  private double coarseBias;

  private int remainingSkipCount;

  /** Vectors cost less for each row, and more for each cell. */
  PrefixSums(boolean usesVectors) {
    laneCount = usesVectors ? SPECIES.length() : 1;
  }

  /** As {@link AggregateKernel.Fold#foldCells}, but returns false if the values do not fit. */
  boolean trySumCells(double[] values, VersionedCells cells, boolean isMean, double[] results) {
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return false;
    }
    if (!trySumRows(values, cells)) {
      remainingSkipCount = SKIPPED_BATCH_COUNT;
      return false;
    }
    for (int cell = 0; cell < cells.cellCount; cell++) {
      results[cell] = getResult(cell, isMean);
    }
    for (int change = 0; change < cells.changeCount; change++) {
      int cell = cells.changeCells[change];
      applyChange(cell, values[cells.changeRows[change]], cells.changeSigns[change]);
      results[cells.changeResults[change]] = getResult(cell, isMean);
    }
    return true;
  }

  private double getResult(int cell, boolean isMean) {
    return SumFold.computeResult(cellHighs[cell] + cellLows[cell], (int) cellCounts[cell], isMean);
  }

  private void applyChange(int cell, double value, int sign) {
    if (!Double.isNaN(value)) {
      double high = (value + coarseBias) - coarseBias;
      cellHighs[cell] += sign * high;
      cellLows[cell] += sign * (value - high);
      cellCounts[cell] += sign;
    }
  }

  private boolean trySumRows(double[] values, VersionedCells cells) {
    if (cellCounts.length < cells.cellCount) {
      cellCounts = new double[2 * cells.cellCount];
      cellHighs = new double[cellCounts.length];
      cellLows = new double[cellCounts.length];
    }
    if (sumRows(values, cells) <= limit) {
      return true;
    }
    limit = chooseLimit(values, cells.cellStarts[0], cells.cellStarts[cells.cellCount]);
    return sumRows(values, cells) <= limit;
  }

  private static double chooseLimit(double[] values, int from, int to) {
    double magnitude = 0;
    for (int index = from; index < to; index++) {
      magnitude += Math.abs(Nulls.replaceIfNull(values[index], 0));
    }
    return Math.scalb(
        1.0, Math.clamp(Math.getExponent(magnitude) + 3L, -MAX_LIMIT_EXPONENT, MAX_LIMIT_EXPONENT));
  }

  /** Sums all rows of each cell. The sums are exact if the result is at most {@link #limit}. */
  private double sumRows(double[] values, VersionedCells cells) {
    // The coarse grid is limit * 2^-50, so a low part is at most limit * 2^-51. A cell's low sum is
    // a difference of two prefixes, each of a strip's low parts and one for each lane, plus
    // changes.
    coarseBias = limit * 0x1.8p2;
    int maxTermCount = 2 * (STRIP_LENGTH + laneCount) + cells.changeCount;
    // A value of at least this magnitude has no bit below the fine grid.
    double minMagnitude = limit * Integer.highestOneBit(maxTermCount) * 0x1p-51;
    Arrays.fill(highLanes, 0, laneCount, 0);
    Arrays.fill(lowLanes, 0, laneCount, 0);
    Arrays.fill(countLanes, 0, laneCount, 0);
    int endRow = cells.cellStarts[cells.cellCount];
    int cell = 0;
    double magnitude = 0;
    for (int start = cells.cellStarts[0]; start < endRow; ) {
      int length = Math.min(STRIP_LENGTH, (endRow - start) & -laneCount);
      if (length > 0) {
        magnitude += addStrip(values, start, length, minMagnitude);
      } else {
        length = laneCount;
        Arrays.fill(tail, 0);
        System.arraycopy(values, start, tail, 0, endRow - start);
        magnitude += addStrip(tail, 0, length, minMagnitude);
      }
      cell = recordPrefixes(cells, cell, start, length);
      carryLanes(length);
      start += length;
    }
    subtractPrefixes(cells.cellCount);
    return magnitude;
  }

  /** Returns the sum of the magnitudes, or infinity if one other than 0 is too small. */
  private double addStrip(double[] values, int start, int length, double minMagnitude) {
    return laneCount == 1
        ? addStripSingly(values, start, length, minMagnitude)
        : addVectorStrip(values, start, length, minMagnitude);
  }

  private double addStripSingly(double[] values, int start, int length, double minMagnitude) {
    double bias = coarseBias;
    double highSum = highLanes[0];
    double lowSum = lowLanes[0];
    double count = countLanes[0];
    double magnitudeSum = 0;
    for (int index = 0; index < length; index++) {
      double value = values[start + index];
      double magnitude = Math.abs(value);
      if (magnitude >= minMagnitude || magnitude == 0) {
        double high = (value + bias) - bias;
        highSum += high;
        lowSum += value - high;
        count++;
        magnitudeSum += magnitude;
      } else if (!Double.isNaN(value)) {
        return Double.POSITIVE_INFINITY;
      }
      highLanes[index + 1] = highSum;
      lowLanes[index + 1] = lowSum;
      countLanes[index + 1] = count;
    }
    return magnitudeSum;
  }

  private double addVectorStrip(double[] values, int start, int length, double minMagnitude) {
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector bias = DoubleVector.broadcast(SPECIES, coarseBias);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1);
    DoubleVector highs = DoubleVector.fromArray(SPECIES, highLanes, 0);
    DoubleVector lows = DoubleVector.fromArray(SPECIES, lowLanes, 0);
    DoubleVector counts = DoubleVector.fromArray(SPECIES, countLanes, 0);
    DoubleVector magnitudes = zero;
    LongVector minBits = zero.viewAsIntegralLanes().add(Long.MAX_VALUE);
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector stored = DoubleVector.fromArray(SPECIES, values, start + index);
      VectorMask<Double> isPresent = stored.eq(stored);
      DoubleVector value = zero.blend(stored, isPresent);
      DoubleVector high = value.add(bias).sub(bias);
      highs = highs.add(high);
      lows = lows.add(value.sub(high));
      counts = counts.add(one, isPresent);
      DoubleVector magnitude = value.abs();
      magnitudes = magnitudes.add(magnitude);
      // The subtraction moves 0 above all other magnitudes.
      minBits = minBits.min(magnitude.viewAsIntegralLanes().sub(1).and(Long.MAX_VALUE));
      highs.intoArray(highLanes, index + SPECIES.length());
      lows.intoArray(lowLanes, index + SPECIES.length());
      counts.intoArray(countLanes, index + SPECIES.length());
    }
    boolean isOnGrid =
        minBits.reduceLanes(VectorOperators.MIN) >= Double.doubleToRawLongBits(minMagnitude);
    return magnitudes.reduceLanes(VectorOperators.ADD) + (isOnGrid ? 0 : Double.POSITIVE_INFINITY);
  }

  /** Starts the next strip's lanes, and moves what the coarse grid holds of each low sum. */
  private void carryLanes(int length) {
    for (int lane = 0; lane < laneCount; lane++) {
      double carry = (lowLanes[length + lane] + coarseBias) - coarseBias;
      highLanes[lane] = highLanes[length + lane] + carry;
      lowLanes[lane] = lowLanes[length + lane] - carry;
      countLanes[lane] = countLanes[length + lane];
    }
  }

  /** Copies the prefixes of the cells that end in the strip, and returns the next cell. */
  private int recordPrefixes(VersionedCells cells, int firstCell, int start, int length) {
    int[] cellStarts = cells.cellStarts;
    int cell = firstCell;
    for (; cell < cells.cellCount && cellStarts[cell + 1] <= start + length; cell++) {
      int end = cellStarts[cell + 1] - start;
      cellHighs[cell] = sumLanes(highLanes, end);
      cellLows[cell] = sumLanes(lowLanes, end);
      cellCounts[cell] = sumLanes(countLanes, end);
    }
    return cell;
  }

  private void subtractPrefixes(int cellCount) {
    for (int cell = cellCount - 1; cell > 0; cell--) {
      cellHighs[cell] -= cellHighs[cell - 1];
      cellLows[cell] -= cellLows[cell - 1];
      cellCounts[cell] -= cellCounts[cell - 1];
    }
  }

  /** The sum is exact, so it has no order. */
  private double sumLanes(double[] lanes, int start) {
    if (laneCount == 1) {
      return lanes[start];
    }
    double first = lanes[start] + lanes[start + 1] + (lanes[start + 2] + lanes[start + 3]);
    return SPECIES.length() == 4
        ? first
        : first + (lanes[start + 4] + lanes[start + 5] + (lanes[start + 6] + lanes[start + 7]));
  }
}
