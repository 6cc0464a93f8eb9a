package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Lanes;
import java.util.Arrays;

/**
 * The parts of many merges for one tile of {@link Lanes#MAX_COUNT} keys. Each argument and each
 * component is one row with a vector for each bar or block. The parts are listed once for all
 * tiles. Merges run in the order in which they were queued, so one can read an earlier one's state.
 * Not thread-safe.
 */
public final class TileParts extends Parts {
  /** The greatest index of a vector in a row. */
  public static final int MAX_VECTOR_INDEX = Integer.MAX_VALUE >> LEVEL_BIT_COUNT;

  private static final int MAX_QUEUED_COUNT = 256;

  private final ReductionKernel kernel;
  private final boolean skipsNulls;
  private int partCount;
  private int queuedCount;

  public TileParts(int argumentCount, ReductionKernel kernel, boolean skipsNulls) {
    super(argumentCount, 0, Lanes.MAX_COUNT - 1);
    this.kernel = kernel;
    this.skipsNulls = skipsNulls;
    merges = new int[MERGE_LENGTH * MAX_QUEUED_COUNT];
  }

  public int getPartCount() {
    return partCount;
  }

  /** Adds a part of 2^level bars, which is the vector {@code vectorIndex} of its rows. */
  public void addPart(int vectorIndex, int level) {
    if (partCount == codes.length) {
      codes = Arrays.copyOf(codes, 2 * partCount + 64);
    }
    codes[partCount++] = encodePart(vectorIndex, level);
  }

  /** Sets the rows of the single bars, and those of the blocks, which also receive the merges. */
  public void setRows(double[][] arguments, double[][] state) {
    barRows = arguments;
    blockRows = state;
  }

  /** Queues a merge of the parts [firstPart, endPart) into the state's vector {@code target}. */
  public void queueMerge(int firstPart, int endPart, int target) {
    if (queuedCount == MAX_QUEUED_COUNT) {
      runMerges();
    }
    int position = MERGE_LENGTH * queuedCount++;
    merges[position] = firstPart;
    merges[position + 1] = endPart;
    merges[position + 2] = target * Lanes.MAX_COUNT;
  }

  public void runMerges() {
    if (queuedCount > 0) {
      kernel.mergeParts(this, skipsNulls, blockRows, 0, queuedCount * Lanes.MAX_COUNT);
      queuedCount = 0;
    }
  }
}
