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
  private static final int LEVEL_BIT_COUNT = 5;
  private static final int LANE_MASK = Lanes.MAX_COUNT - 1;

  /**
   * A merge is its first part, its end part and its target. It is padded to a vector of indexes.
   */
  private static final int MERGE_LENGTH = Lanes.MAX_COUNT;

  private static final int MAX_QUEUED_COUNT = 256;

  private final PartMerger merger;
  private final boolean skipsNulls;
  private final int[] merges = new int[MERGE_LENGTH * MAX_QUEUED_COUNT];

  /** For each part, its offset and then its level. */
  private int[] codes = {};

  private double[][] barRows = {};
  private double[][] blockRows = {};
  private int partCount;
  private int queuedCount;

  public TileParts(int argumentCount, ReductionKernel kernel, boolean skipsNulls) {
    super(argumentCount);
    merger = kernel.createTileMerger();
    this.skipsNulls = skipsNulls;
  }

  public int getPartCount() {
    return partCount;
  }

  /** Adds a part of 2^level bars, which is the vector {@code vectorIndex} of its rows. */
  public void addPart(int vectorIndex, int level) {
    if (partCount == codes.length) {
      codes = Arrays.copyOf(codes, 2 * partCount + 64);
    }
    codes[partCount++] =
        Math.multiplyExact(vectorIndex, Lanes.MAX_COUNT << LEVEL_BIT_COUNT) | level;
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
      merger.mergeParts(this, skipsNulls, blockRows, 0, queuedCount * Lanes.MAX_COUNT);
      queuedCount = 0;
    }
  }

  @Override
  int getFirstPart(int index) {
    return merges[index & ~LANE_MASK];
  }

  @Override
  int getEndPart(int index) {
    return merges[(index & ~LANE_MASK) + 1];
  }

  @Override
  int getTarget(int index) {
    return merges[(index & ~LANE_MASK) + 2] + getLane(index);
  }

  @Override
  int getLane(int index) {
    return Lanes.SPECIES.length() == Lanes.MAX_COUNT ? 0 : index & LANE_MASK;
  }

  @Override
  int getBarLane(int argument, int index) {
    return getLane(index);
  }

  @Override
  int getOffset(int part) {
    return codes[part] >> LEVEL_BIT_COUNT;
  }

  @Override
  int getBarCount(int part) {
    return 1 << (codes[part] & ((1 << LEVEL_BIT_COUNT) - 1));
  }

  @Override
  boolean isBar(int part) {
    return (codes[part] & ((1 << LEVEL_BIT_COUNT) - 1)) == 0;
  }

  @Override
  double[] getBarRow(int part, int argument) {
    return barRows[argument];
  }

  @Override
  double[] getBlockRow(int part, int component) {
    return blockRows[component];
  }
}
