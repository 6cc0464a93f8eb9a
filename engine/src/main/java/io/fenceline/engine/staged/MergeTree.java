package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.TilePartList;
import io.fenceline.flow.kernel.series.TileParts;
import io.fenceline.flow.operator.Scope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The parts that each bar and each block of a reduction merges. Immutable, and shared by the
 * reductions with equal lookbacks, so that it stays in the cache.
 */
final class MergeTree {
  static final int NO_BLOCK = -1;

  /** A merge is its range of parts, and its range of {@link #children}. */
  static final int MERGE_LENGTH = 4;

  final TilePartList parts = new TilePartList();
  final int[] barMerges;
  final int[] blockMerges;

  /** The blocks among the parts of the merges. */
  final int[] children;

  /** By block, the one of the next level that it is a part of. */
  final int[] parents;

  /** By the inputs' bar, the block that it is a part of. */
  final int[] smallestBlocks;

  /** The merges that compute each block once, and each bar after its blocks. */
  final int[] schedule;

  // By bar, the numbers of merges and of blocks in the schedule before that bar's.
  final int[] scheduleStarts;
  final int[] blockStarts;

  /** By block, the last merge of the schedule that reads it. */
  final int[] lastUses;

  private final Lookback lookback;
  private final long[] bars;
  private final int[] observedBars;

  /** By level and by its first position divided by 2^level, a block. */
  private final int[][] blocksByLevel;

  private final IntArrayList blockMergeList = new IntArrayList();
  private final IntArrayList scheduleList = new IntArrayList();
  private final IntArrayList lastUseList = new IntArrayList();
  private final IntArrayList childList = new IntArrayList();
  private final IntArrayList parentList = new IntArrayList();

  MergeTree(Lookback lookback, Observations observations, BarAxis inputAxis) {
    this.lookback = lookback;
    observedBars = observations.findIndexes(inputAxis);
    bars = observations.bars;
    smallestBlocks = new int[inputAxis.getCount() + 1];
    Arrays.fill(smallestBlocks, NO_BLOCK);
    blocksByLevel = new int[lookback.getBlockLevelCount()][];
    for (int level = 0; level < blocksByLevel.length; level++) {
      blocksByLevel[level] = new int[(bars.length >> level) + 1];
      Arrays.fill(blocksByLevel[level], NO_BLOCK);
    }
    // The part p is the bar at the position p, so that a merge of single bars needs no others.
    for (int observedBar : observedBars) {
      parts.addPart(observedBar, 0);
    }
    var barMergeList = new IntArrayList();
    scheduleStarts = new int[observations.starts.length + 1];
    blockStarts = new int[scheduleStarts.length];
    for (int bar = 0; bar < observations.starts.length; bar++) {
      int maxLevel = lookback.scope() == Scope.TIME_OF_DAY ? 0 : Integer.SIZE;
      addMerge(observations.starts[bar], observations.ends[bar], maxLevel, barMergeList);
      scheduleMerge(barMergeList, ~bar);
      scheduleStarts[bar + 1] = scheduleList.size() / TileParts.MERGE_LENGTH;
      blockStarts[bar + 1] = parentList.size();
    }
    barMerges = barMergeList.toIntArray();
    blockMerges = blockMergeList.toIntArray();
    children = childList.toIntArray();
    parents = parentList.toIntArray();
    schedule = scheduleList.toIntArray();
    lastUses = lastUseList.toIntArray();
    for (IntArrayList list :
        List.of(blockMergeList, scheduleList, lastUseList, childList, parentList)) {
      list.clear();
      list.trim();
    }
  }

  int getBlockCount() {
    return parents.length;
  }

  private void addMerge(int start, int end, int maxLevel, IntArrayList merges) {
    boolean hasBlocks = false;
    for (int position = start, level; position < end && maxLevel > 0; position += 1 << level) {
      level = findLevel(position, end, maxLevel);
      if (level > 0) {
        hasBlocks = true;
        addBlock(position, level);
      }
    }
    int firstPart = parts.getCount();
    int firstChild = childList.size();
    for (int position = start, level; position < end && hasBlocks; position += 1 << level) {
      level = findLevel(position, end, maxLevel);
      if (level == 0) {
        parts.addPart(observedBars[position], 0);
      } else {
        childList.add(blocksByLevel[level][position >> level]);
        parts.addPart(OutputBatch.CAPACITY + childList.topInt(), level);
      }
    }
    merges.add(hasBlocks ? firstPart : start);
    merges.add(hasBlocks ? parts.getCount() : end);
    merges.add(firstChild);
    merges.add(childList.size());
  }

  /** Schedules the last of {@code merges}. */
  private void scheduleMerge(IntArrayList merges, int target) {
    for (int child = merges.peekInt(1); child < merges.peekInt(0); child++) {
      lastUseList.set(childList.getInt(child), scheduleList.size() / TileParts.MERGE_LENGTH);
    }
    scheduleList.add(merges.peekInt(3));
    scheduleList.add(merges.peekInt(2));
    scheduleList.add(target);
    scheduleList.add(0);
  }

  private int findLevel(int position, int end, int maxLevel) {
    return lookback.findLevel(bars[position], bars[position] + end - position, maxLevel);
  }

  /** Blocks of one level do not overlap, so their first positions are 2^level or more apart. */
  private void addBlock(int start, int level) {
    if (blocksByLevel[level][start >> level] != NO_BLOCK) {
      return;
    }
    addMerge(start, start + (1 << level), level - 1, blockMergeList);
    int block = parentList.size();
    parentList.add(NO_BLOCK);
    lastUseList.add(0);
    scheduleMerge(blockMergeList, OutputBatch.CAPACITY + block);
    blocksByLevel[level][start >> level] = block;
    if (level > lookback.getMinBlockLevel()) {
      parentList.set(childList.peekInt(0), block);
      parentList.set(childList.peekInt(1), block);
      return;
    }
    for (int position = start; position < start + (1 << level); position++) {
      smallestBlocks[observedBars[position]] = block;
    }
  }
}
