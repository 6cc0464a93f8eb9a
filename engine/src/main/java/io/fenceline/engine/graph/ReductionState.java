package io.fenceline.engine.graph;

import io.fenceline.engine.graph.BlockCache.Block;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.RowParts;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Reduces the last n bars by merging O(log n) parts, from the oldest to the newest. A part is a
 * single bar or an aligned block, so the order of operations depends only on the absolute bar
 * index.
 */
class ReductionState extends DerivedState {
  final Lookback lookback;
  private final ReductionKernel kernel;

  /** Unless the kernel needs counts, a block's count is its number of bars and is not cached. */
  private final int firstCachedComponent;

  private final int minBlockLevel;
  private final boolean readsBarsInPlace;
  private final boolean omitsInnerBlocks;

  /** Whether a merge takes the parts of its first block, if that is not cached. */
  private final boolean expandsFirstBlock;

  private final BlockCache blocks;
  private final BlockReviser reviser;
  private final RowParts parts;
  private final double[][] state;

  /**
   * Whether the last {@link #prepareRow} left blocks stale, which each tile of the row then
   * computes for itself.
   */
  private boolean hasVolatileBlocks;

  ReductionState(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    this(spec, kernel, lookback, spec.retention() + spec.getMaxFitAge());
  }

  /** Caches the blocks of the bars up to {@code maxMergedAge}. */
  ReductionState(NodeSpec spec, ReductionKernel kernel, Lookback lookback, int maxMergedAge) {
    super(spec);
    this.kernel = kernel;
    this.lookback = lookback;
    firstCachedComponent = kernel.needsCounts(lookback) ? 0 : 1;
    minBlockLevel = lookback.getMinBlockLevel();
    omitsInnerBlocks = lookback.omitsInnerBlocks(maxMergedAge);
    readsBarsInPlace = kernel.readsBarsInPlace(arguments.length);
    expandsFirstBlock = kernel.keepsFirstState();
    state = new double[kernel.getComponentCount(arguments.length)][];
    parts = new RowParts(arguments.length, state.length);
    blocks = new BlockCache(lookback, maxMergedAge, state.length - firstCachedComponent, selection);
    reviser = new BlockReviser(this, spec.reach(), kernel, lookback, blocks, maxMergedAge);
  }

  @Override
  Scope getScope() {
    return lookback.scope();
  }

  @Override
  void widenRows() {
    super.widenRows();
    blocks.widenRows();
  }

  @Override
  void invalidateCaches() {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      reviser.reviseBlocks();
    }
  }

  @Override
  void prepareRow(long bar) {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      long lastBar = findLastFittedBar(bar);
      hasVolatileBlocks = false;
      // With a retention, a step computes several rows from the same blocks.
      refreshBlocks(
          findFirstBarInScope(lastBar, lookback),
          lastBar + 1,
          Integer.SIZE,
          readsBarsInPlace && retention == 0 && selection.getWidth() > 1);
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    if (!hasVolatileBlocks || selection.getTileLength() == 0) {
      computeSelectedSlots(bar, result);
      return;
    }
    for (int start = 0; start < selection.getWidth(); start += selection.getTileLength()) {
      selection.selectTile(start);
      double[] values = selection.allocateRow();
      computeSelectedSlots(bar, values);
      selection.scatterRow(values, result);
    }
    selection.selectAll();
  }

  private void computeSelectedSlots(long bar, double[] result) {
    if (lookback.scope() == Scope.TIME_OF_DAY) {
      parts.clear();
      for (int age = lookback.barCount() - 1; age >= 0; age--) {
        addBar(findBarOfAge(bar, age, Scope.TIME_OF_DAY));
      }
    } else {
      long lastBar = findLastFittedBar(bar);
      if (lastBar < context.schedule.getFirstBar()) {
        Rows.fillValues(result, 0, selection.getCount(), Double.NaN);
        return;
      }
      listParts(findFirstBarInScope(lastBar, lookback), lastBar + 1, Integer.SIZE);
    }
    Arrays.setAll(state, _ -> selection.allocateRow());
    parts.mergeInto(state, kernel, lookback.skipsNulls(), selection);
    double[] values = kernel.computeValues(state, getHistory(bar, Scope.ALL), selection);
    lookback.applyMinCount(values, state[0], result, selection.getCount());
  }

  /**
   * Recomputes the stale blocks up to {@code maxLevel} that cover [start, end). Storing a volatile
   * block would cost more than computing it, so {@code skipsVolatile} refreshes only its other
   * parts.
   */
  private void refreshBlocks(long start, long end, int maxLevel, boolean skipsVolatile) {
    for (long bar = start; bar < end && !areOmitted(maxLevel); ) {
      int level = lookback.findLevel(bar, end, maxLevel);
      if (level > 0 && blocks.getBlock(level, bar).isStale) {
        boolean isSkipped = skipsVolatile && blocks.isVolatile(blocks.getBlock(level, bar));
        hasVolatileBlocks |= isSkipped;
        refreshBlocks(bar, bar + (1 << level), level - 1, isSkipped);
        if (!isSkipped) {
          refreshBlock(level, bar);
        }
      }
      bar += 1 << level;
    }
  }

  /**
   * Tells whether the parts of a block, which have {@code maxLevel}, are blocks that are never
   * cached.
   */
  private boolean areOmitted(int maxLevel) {
    return omitsInnerBlocks && maxLevel == minBlockLevel;
  }

  private boolean isCached(int level, long start, int maxLevel) {
    return !areOmitted(maxLevel) && !blocks.getBlock(level, start).isStale;
  }

  private void refreshBlock(int level, long start) {
    Block block = blocks.getBlock(level, start);
    selection.selectAll();
    block.isStale = false;
    listParts(start, start + (1 << level), level - 1);
    // The rows of a global node are not padded.
    boolean isInPlace = selection.getWidth() > 1;
    for (int component = 0; component < state.length; component++) {
      int cached = component - firstCachedComponent;
      state[component] = isInPlace && cached >= 0 ? block.rows[cached] : selection.allocateRow();
    }
    parts.mergeInto(state, kernel, lookback.skipsNulls(), selection);
    for (int cached = 0; cached < block.rows.length && !isInPlace; cached++) {
      selection.scatterRow(state[firstCachedComponent + cached], block.rows[cached]);
    }
  }

  private void listParts(long start, long end, int maxLevel) {
    // Computing a block uses the parts, so those that are not cached come first.
    List<double[][]> computedBlocks = new ArrayList<>();
    if (hasVolatileBlocks || areOmitted(maxLevel)) {
      computeBlocks(start, end, maxLevel, computedBlocks);
    }
    parts.clear();
    addParts(start, end, maxLevel, computedBlocks.iterator());
  }

  private void addParts(long start, long end, int maxLevel, Iterator<double[][]> computedBlocks) {
    for (long bar = start; bar < end; ) {
      int level = lookback.findLevel(bar, end, maxLevel);
      if (level == 0) {
        addBar(bar);
      } else if (isCached(level, bar, maxLevel)) {
        addBlock(blocks.getBlock(level, bar).rows, /* isCached= */ true, level);
      } else if (bar == start && expandsFirstBlock) {
        addParts(bar, bar + (1 << level), level - 1, computedBlocks);
      } else {
        addBlock(computedBlocks.next(), /* isCached= */ false, level);
      }
      bar += 1 << level;
    }
  }

  /** Adds the states that {@link #addParts} takes to {@code states}, for the selected slots. */
  private void computeBlocks(long start, long end, int maxLevel, List<double[][]> states) {
    for (long bar = start; bar < end; ) {
      int level = lookback.findLevel(bar, end, maxLevel);
      boolean isMissing = level > 0 && !isCached(level, bar, maxLevel);
      if (isMissing && bar == start && expandsFirstBlock) {
        computeBlocks(bar, bar + (1 << level), level - 1, states);
      } else if (isMissing) {
        states.add(selection.allocateRows(state.length));
        int usedRowCount = selection.getUsedRowCount();
        listParts(bar, bar + (1 << level), level - 1);
        parts.mergeInto(states.getLast(), kernel, lookback.skipsNulls(), selection);
        selection.setUsedRowCount(usedRowCount);
      }
      bar += 1 << level;
    }
  }

  private void addBar(long bar) {
    int part = parts.addPart(0);
    for (int index = 0; index < arguments.length; index++) {
      parts.setRow(part, index, readBar(index, index == 0 ? bar : bar - lookback.horizon()));
    }
  }

  private double[] readBar(int argument, long bar) {
    double[] row = arguments[argument].getRow(bar);
    if (!readsBarsInPlace) {
      return selection.gatherRow(row);
    }
    int firstSlot = row.length == 1 ? -1 : selection.getFirstSlot();
    parts.setBarLayout(argument, Math.max(0, firstSlot), row.length == 1);
    if (row.length > 1) {
      return firstSlot < 0 ? selection.gatherRow(row) : row;
    }
    double[] vector = selection.allocateRow();
    Rows.fillValues(vector, 0, Lanes.MAX_COUNT, row[0]);
    return vector;
  }

  /** {@code rows} are those of a cached block, or else the selected slots of all components. */
  private void addBlock(double[][] rows, boolean isCached, int level) {
    int part = parts.addPart(level);
    if (firstCachedComponent > 0) {
      parts.setRow(part, 0, selection.getConstantRow(1 << level));
    }
    for (int component = firstCachedComponent; component < state.length; component++) {
      parts.setRow(
          part,
          component,
          isCached ? selection.gatherRow(rows[component - firstCachedComponent]) : rows[component]);
    }
  }
}
