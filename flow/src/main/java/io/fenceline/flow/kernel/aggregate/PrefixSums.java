package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;

/**
 * Sums many cells exactly, as differences of prefix sums, so that neither a cell nor a revision
 * costs a branch.
 *
 * <p>Each value is split into a high part on a coarse binary grid and a low part on a fine one. The
 * grids leave enough headroom that no addition of high parts, or of low parts, rounds. Values that
 * span more than about 90 bits do not fit, and the caller must sum them otherwise.
 *
 * <p>Rows are added in {@link #LANE_COUNT} interleaved lanes, so that the compiler vectorizes the
 * loop. The prefix before row r of a strip is the sum of the elements [r, r + LANE_COUNT) of a lane
 * array. Not thread-safe.
 */
final class PrefixSums {
  private static final int LANE_COUNT = 8;
  private static final int STRIP_LENGTH = 512;
  private static final int MAX_LIMIT_EXPONENT = 800;

  /** A batch that does not fit is usually followed by others. */
  private static final int SKIPPED_BATCH_COUNT = 8;

  private final double[] strip = new double[STRIP_LENGTH];
  private final int[] stripCounts = new int[STRIP_LENGTH];
  private final double[] highLanes = new double[STRIP_LENGTH + LANE_COUNT];
  private final double[] lowLanes = new double[STRIP_LENGTH + LANE_COUNT];

  /** The magnitude of a value that is off the fine grid exceeds any limit. */
  private final double[] magnitudeLanes = new double[STRIP_LENGTH + LANE_COUNT];

  private double[] cellHighs = {};
  private double[] cellLows = {};
  private int[] cellCounts = {};

  /** A power of two that is expected to exceed the sum of magnitudes. It affects no result. */
  private double limit = 1;

  private double coarseBias;
  private boolean expectsNulls;
  private int remainingSkipCount;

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
    return SumFold.computeResult(cellHighs[cell] + cellLows[cell], cellCounts[cell], isMean);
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
      cellCounts = new int[2 * cells.cellCount];
      cellHighs = new double[cellCounts.length];
      cellLows = new double[cellCounts.length];
    }
    double magnitude = sumRows(values, cells);
    if (Double.isNaN(magnitude) && !expectsNulls) {
      expectsNulls = true;
      magnitude = sumRows(values, cells);
    }
    if (magnitude <= limit) {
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
    int maxTermCount = 2 * (STRIP_LENGTH + LANE_COUNT) + cells.changeCount;
    double fineBias = limit * Integer.highestOneBit(maxTermCount) * 0x1.8p-51;
    Arrays.fill(highLanes, 0, LANE_COUNT, 0);
    Arrays.fill(lowLanes, 0, LANE_COUNT, 0);
    Arrays.fill(magnitudeLanes, 0, LANE_COUNT, 0);
    int endRow = cells.cellStarts[cells.cellCount];
    int cell = 0;
    int count = 0;
    for (int start = cells.cellStarts[0]; start < endRow; start += STRIP_LENGTH) {
      int length = Math.min(STRIP_LENGTH, endRow - start);
      System.arraycopy(values, start, strip, 0, length);
      if (expectsNulls) {
        count = replaceNulls(length, count);
      }
      addStrip(length, fineBias);
      cell = recordPrefixes(cells, cell, start, length);
      carryLanes(length);
    }
    subtractPrefixes(cells.cellCount);
    return sumLanes(magnitudeLanes, 0);
  }

  /** Replaces nulls by 0, and continues the prefix count of the other values. */
  private int replaceNulls(int length, int startCount) {
    int count = startCount;
    for (int index = 0; index < length; index++) {
      long bits = Double.doubleToRawLongBits(strip[index]);
      long mask = Nulls.getPresenceMask(bits);
      strip[index] = Double.longBitsToDouble(bits & mask);
      count -= (int) mask;
      stripCounts[index] = count;
    }
    return count;
  }

  private void addStrip(int length, double fineBias) {
    double bias = coarseBias;
    for (int index = 0; index < length; index++) {
      double value = strip[index];
      double high = (value + bias) - bias;
      double low = value - high;
      double residual = low - ((low + fineBias) - fineBias);
      double magnitude = Math.abs(value + residual * 0x1p1000 * 0x1p1000);
      double highSum = highLanes[index] + high;
      double lowSum = lowLanes[index] + low;
      magnitudeLanes[index + LANE_COUNT] = magnitudeLanes[index] + magnitude;
      highLanes[index + LANE_COUNT] = highSum;
      lowLanes[index + LANE_COUNT] = lowSum;
    }
  }

  /** Starts the next strip's lanes, and moves what the coarse grid holds of each low sum. */
  private void carryLanes(int length) {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      double carry = (lowLanes[length + lane] + coarseBias) - coarseBias;
      highLanes[lane] = highLanes[length + lane] + carry;
      lowLanes[lane] = lowLanes[length + lane] - carry;
      magnitudeLanes[lane] = magnitudeLanes[length + lane];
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
      cellCounts[cell] = expectsNulls ? stripCounts[end - 1] : cellStarts[cell + 1] - cellStarts[0];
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

  private static double sumLanes(double[] lanes, int start) {
    double sum = 0;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      sum += lanes[start + lane];
    }
    return sum;
  }
}
