package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.TileParts;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Merges the same parts in the same order as the row graph. The base values follow a fixed
 * schedule. A revision marks the blocks around it stale, until a bar needs them.
 */
final class ReductionOperator extends LookbackOperator implements History {
  private final ReductionKernel kernel;
  private final TileParts parts;
  private final MergeTree tree;
  private final OutputBatch batch = new OutputBatch();
  private final int argumentCount;

  /** The states of the batch, and then those of the blocks. */
  private final double[][] state;

  /**
   * By block plus 1, 1 if it is current and otherwise 0, as for {@link MergeTree#NO_BLOCK}. A
   * current block's parts are current.
   */
  private final byte[] currentFlags;

  /** The blocks that have become stale since the schedule last ran. */
  private int[] staleBlocks = {};

  private int staleCount;

  /** For the batch, the arguments at its own bars. Only a forecast has them. */
  private final double[][] currentArguments;

  /**
   * The inputs are those of {@code Parts.getBarRow}, and then, if {@code readsHistory}, the
   * arguments without their horizon.
   */
  ReductionOperator(
      Spec spec, MergeTree tree, ReductionKernel kernel, int argumentCount, boolean readsHistory) {
    super(spec);
    this.kernel = kernel;
    this.argumentCount = argumentCount;
    this.tree = tree;
    parts = new TileParts(tree.parts, argumentCount, kernel, lookback.skipsNulls());
    state = new double[kernel.getComponentCount(argumentCount)][];
    currentFlags = new byte[tree.getBlockCount() + 1];
    currentArguments = new double[readsHistory ? argumentCount : 0][];
    Arrays.setAll(currentArguments, _ -> OutputBatch.createRow());
  }

  @Override
  void startTile(TileBuffers buffers) {
    for (int component = 0; component < state.length; component++) {
      state[component] =
          buffers.getScratchTile(
              inputs.length + component, OutputBatch.CAPACITY + tree.getBlockCount());
    }
    parts.setRows(replay.values, state);
    Arrays.fill(currentFlags, (byte) 0);
    staleCount = 0;
  }

  @Override
  void computeBars(int start, int end) {
    if (currentArguments.length > 0 || start == end) {
      super.computeBars(start, end);
      return;
    }
    for (int index = 0; index < staleCount; index++) {
      if (tree.lastUses[staleBlocks[index]] >= tree.scheduleStarts[start]) {
        refreshBlock(staleBlocks[index]);
      }
    }
    staleCount = 0;
    parts.runMerges();
    for (int bar = start, count; bar < end; bar += count) {
      count = Math.min(end - bar, batch.countFreePositions());
      int position = batch.addOutputs(bar, count);
      parts.runMerges(
          tree.schedule,
          tree.scheduleStarts[bar],
          tree.scheduleStarts[bar + count],
          position - bar);
      if (batch.isFull()) {
        finishTile();
      }
    }
    for (int block = tree.blockStarts[start]; block < tree.blockStarts[end]; block++) {
      currentFlags[block + 1] = 1;
    }
  }

  @Override
  void computeBar(int bar, int target) {
    int position = batch.addOutput(target);
    queueMerge(tree.barMerges, bar, position);
    for (int index = 0; index < currentArguments.length; index++) {
      Tiles.copyVector(
          replay.values[inputs.length - argumentCount + index],
          observedBars[observations.ownPositions[bar]],
          currentArguments[index],
          position);
    }
    if (batch.isFull()) {
      finishTile();
    }
  }

  private void queueMerge(int[] merges, int index, int target) {
    int position = index * MergeTree.MERGE_LENGTH;
    for (int child = merges[position + 2], end = merges[position + 3]; child < end; child++) {
      refreshBlock(tree.children[child]);
    }
    parts.queueMerge(merges[position], merges[position + 1], target);
  }

  private void refreshBlock(int block) {
    if (currentFlags[block + 1] == 0) {
      currentFlags[block + 1] = 1;
      queueMerge(tree.blockMerges, block, OutputBatch.CAPACITY + block);
    }
  }

  @Override
  void finishReads() {
    parts.runMerges();
  }

  @Override
  void reviseInputs(int[] inputBars, int count) {
    int start = currentArguments.length > 0 ? 0 : staleCount;
    staleCount = start;
    staleBlocks = IntArrays.grow(staleBlocks, start + currentFlags.length);
    for (int index = 0; index < count; index++) {
      markBlock(tree.smallestBlocks[inputBars[index]]);
    }
    for (int index = start; index < staleCount; index++) {
      markBlock(tree.parents[staleBlocks[index]]);
    }
    super.reviseInputs(inputBars, count);
  }

  /** Has no branch, because whether a block is stale already is unpredictable. */
  private void markBlock(int block) {
    staleBlocks[staleCount] = block;
    staleCount += currentFlags[block + 1];
    currentFlags[block + 1] = 0;
  }

  @Override
  void finishTile() {
    parts.runMerges();
    double[] values = kernel.computeValues(state, this, batch);
    double[] result = batch.allocateRow();
    lookback.applyMinCount(values, state[0], result, batch.getCount());
    batch.storeValues(result, output);
  }

  @Override
  public int getArgumentCount() {
    return argumentCount;
  }

  @Override
  public double[] getRow(int argument, int age) {
    if (age != 0) {
      throw new IllegalArgumentException("A reduction in a stage cannot read age=" + age);
    }
    return currentArguments[argument];
  }
}
