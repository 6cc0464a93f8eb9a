package io.fenceline.engine.graph;

import static java.util.Objects.requireNonNull;

import io.fenceline.engine.graph.BlockCache.Block;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.RowParts;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a step's changes to the cached blocks of a reduction. Dense changes make blocks stale.
 * The slots that others reach are merged again at once, in one call for all blocks of a level. Not
 * thread-safe.
 */
final class BlockReviser {
  private final NodeState node;
  private final Selection selection;
  private final ReductionKernel kernel;
  private final Lookback lookback;
  private final BlockCache blocks;
  private final RowParts parts;
  private final int componentCount;
  private final int firstCachedComponent;
  private final boolean omitsInnerBlocks;

  /** No later step reads an observation of a greater age. */
  private final int maxObservedAge;

  /** A block that starts at a greater age can lack its parts. */
  private final int maxBlockAge;

  /** The cells of one merge, each at the first bar of its block. */
  private final CellList batch = new CellList();

  // For each of those cells, its block and the two halves of that block.
  private final List<Block> targets = new ArrayList<>();
  private final List<List<Block>> halves = List.of(new ArrayList<>(), new ArrayList<>());

  /** {@code blocks} has those of the bars up to {@code maxMergedAge}. */
  BlockReviser(
      NodeState node,
      int reach,
      ReductionKernel kernel,
      Lookback lookback,
      BlockCache blocks,
      int maxMergedAge) {
    this.node = node;
    this.kernel = kernel;
    this.lookback = lookback;
    this.blocks = blocks;
    selection = node.selection;
    componentCount = kernel.getComponentCount(node.arguments.length);
    parts = new RowParts(node.arguments.length, componentCount);
    firstCachedComponent = kernel.needsCounts(lookback) ? 0 : 1;
    omitsInnerBlocks = lookback.omitsInnerBlocks(maxMergedAge);
    maxObservedAge = node.retention + reach - lookback.horizon();
    maxBlockAge = Math.min(maxMergedAge + lookback.barCount() - 1, maxObservedAge);
  }

  void reviseBlocks() {
    long step = node.changes.getStep();
    CellList cells = node.context.cells;
    cells.clear();
    blocks.startStep();
    for (int argument = 0; argument < node.arguments.length; argument++) {
      ChangedCells changes = node.arguments[argument].changes;
      int shift = getShift(argument);
      for (int index = 0; index < changes.listFullBars().size(); index++) {
        blocks.markStale(changes.listFullBars().getLong(index) + shift);
      }
      cells.addShiftedCells(changes.listCells(), shift, step - maxObservedAge, step);
    }
    for (int level = lookback.getMinBlockLevel();
        level < lookback.getBlockLevelCount() && cells.getCount() > 0;
        level++) {
      cells.alignCells(level, node.context.getPositionsBySlot());
      reviseLevel(level, cells, step - maxBlockAge);
    }
  }

  /** Returns the age, in an observation, of the bar of {@code argument}. */
  private int getShift(int argument) {
    return argument == 0 ? 0 : lookback.horizon();
  }

  private void reviseLevel(int level, CellList cells, long firstBar) {
    boolean canBeDense = cells.getCount() > selection.getMaxScatteredCount();
    for (int index = 0; index < cells.getCount() && canBeDense; index++) {
      Block block = blocks.findBlock(level, cells.getBar(index));
      if (block != null) {
        blocks.countRevision(level, block);
      }
    }
    for (int index = 0; index < cells.getCount(); index++) {
      long start = cells.getBar(index);
      Block block = blocks.findBlock(level, start);
      if (block == null || block.isStale) {
        continue;
      }
      if (start < firstBar) {
        blocks.markStale(level, start);
      } else {
        addCell(level, block, start, cells.getSlot(index));
      }
    }
    mergeBatch(level);
  }

  private void addCell(int level, Block block, long start, int slot) {
    batch.addCell(start, slot);
    targets.add(block);
    // The parts of a current block are current.
    for (int half = 0; half < 2 && hasCachedHalves(level); half++) {
      halves
          .get(half)
          .add(requireNonNull(blocks.findBlock(level - 1, start + ((long) half << (level - 1)))));
    }
    if (batch.getCount() == selection.getMaxSparseCount()) {
      mergeBatch(level);
    }
  }

  private boolean hasCachedHalves(int level) {
    return level > lookback.getMinBlockLevel() + (omitsInnerBlocks ? 1 : 0);
  }

  private void mergeBatch(int level) {
    if (batch.getCount() == 0) {
      return;
    }
    selection.selectCells(batch.getCount());
    double[][] state = level == lookback.getMinBlockLevel() ? mergeBars(0) : mergeHalves(level);
    for (int index = 0; index < batch.getCount(); index++) {
      double[][] rows = targets.get(index).rows;
      for (int cached = 0; cached < rows.length; cached++) {
        rows[cached][batch.getSlot(index)] = state[firstCachedComponent + cached][index];
      }
    }
    batch.clear();
    targets.clear();
    halves.forEach(List::clear);
  }

  /** Returns the states of the smallest blocks that start {@code offset} bars after the cells. */
  private double[][] mergeBars(int offset) {
    parts.clear();
    for (int bar = offset; bar < offset + (1 << lookback.getMinBlockLevel()); bar++) {
      int part = parts.addPart(0);
      for (int argument = 0; argument < node.arguments.length; argument++) {
        double[] values = selection.allocateRow();
        node.arguments[argument].gatherCells(batch, bar - getShift(argument), values);
        parts.setRow(part, argument, values);
      }
    }
    return mergeParts();
  }

  private double[][] mergeHalves(int level) {
    double[][][] states = new double[2][][];
    for (int half = 0; half < states.length; half++) {
      states[half] =
          hasCachedHalves(level) ? gatherStates(halves.get(half)) : mergeBars(half << (level - 1));
    }
    parts.clear();
    for (double[][] state : states) {
      int part = parts.addPart(level - 1);
      for (int component = 0; component < componentCount; component++) {
        parts.setRow(
            part,
            component,
            component < firstCachedComponent
                ? selection.getConstantRow(1 << (level - 1))
                : state[component]);
      }
    }
    return mergeParts();
  }

  private double[][] gatherStates(List<Block> sources) {
    double[][] state = selection.allocateRows(componentCount);
    for (int index = 0; index < batch.getCount(); index++) {
      double[][] rows = sources.get(index).rows;
      for (int cached = 0; cached < rows.length; cached++) {
        state[firstCachedComponent + cached][index] = rows[cached][batch.getSlot(index)];
      }
    }
    return state;
  }

  private double[][] mergeParts() {
    double[][] state = selection.allocateRows(componentCount);
    parts.mergeInto(state, kernel, lookback.skipsNulls(), selection);
    return state;
  }
}
