package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.series.TilePartList.LEVEL_BIT_COUNT;

import io.fenceline.flow.kernel.Lanes;

/**
 * The parts of many merges for one tile of {@link Lanes#MAX_COUNT} keys. Each argument and each
 * component is one row with a vector for each bar or block. The parts are listed once for all
 * tiles. Merges run in the order in which they were queued, so one can read an earlier one's state.
 * Not thread-safe.
 */
public final class TileParts extends Parts {
  private static final int LANE_MASK = Lanes.MAX_COUNT - 1;

  /** A merge is its first part, its end part, its target and one unused element. */
  public static final int MERGE_LENGTH = 4;

  private static final int MAX_QUEUED_COUNT = 256;

  private final PartMerger merger;
  private final boolean skipsNulls;
  private final int[] codes;
  private final int[] queue = new int[MERGE_LENGTH * MAX_QUEUED_COUNT];
  private int[] merges = queue;
  private int targetShift;

  private double[][] barRows = {};
  private double[][] blockRows = {};
  private int queuedCount;

  /** {@code list} must be complete. */
  public TileParts(
      TilePartList list, int argumentCount, ReductionKernel kernel, boolean skipsNulls) {
    super(argumentCount);
    codes = list.codes;
    merger = kernel.createTileMerger();
    this.skipsNulls = skipsNulls;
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
    queue[position] = firstPart;
    queue[position + 1] = endPart;
    queue[position + 2] = target;
  }

  public void runMerges() {
    if (queuedCount > 0) {
      runMerges(queue, 0, queuedCount, 0);
      queuedCount = 0;
    }
  }

  /**
   * Runs the merges [start, end) of {@code schedule}, which saves queueing them. A negative target
   * stands for its complement plus {@code shift}.
   */
  public void runMerges(int[] schedule, int start, int end, int shift) {
    merges = schedule;
    targetShift = shift;
    merger.mergeParts(this, skipsNulls, blockRows, start * Lanes.MAX_COUNT, end * Lanes.MAX_COUNT);
  }

  private static int findMerge(int index) {
    return (index >> 1) & -MERGE_LENGTH;
  }

  @Override
  int getFirstPart(int index) {
    return merges[findMerge(index)];
  }

  @Override
  int getEndPart(int index) {
    return merges[findMerge(index) + 1];
  }

  @Override
  int getTarget(int index) {
    int target = merges[findMerge(index) + 2];
    int sign = target >> 31;
    return ((target ^ sign) + (targetShift & sign)) * Lanes.MAX_COUNT + getLane(index);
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
