package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the last n bars by merging O(log n) blocks, from the oldest to the newest.
 *
 * <p>A block of level k holds the 2^k bars from a multiple of 2^k, so the order of operations
 * depends only on the absolute bar index. Blocks are cached, and a revision makes only its slot of
 * the blocks around it stale.
 */
final class ReductionState extends DerivedState {
  /** The cached state of the bars from {@code start}. */
  private static final class Block {
    private final double[][] state;
    private final SlotSet staleSlots;
    private long start = Long.MIN_VALUE;

    Block(int componentCount, Selection selection) {
      state = new double[componentCount][selection.getWidth()];
      staleSlots = new SlotSet(selection);
    }
  }

  /** A cached block, or without one the single bar {@code start}. */
  private record Part(long start, int barCount, @Nullable Block block) {}

  private final ReductionKernel kernel;
  private final Lookback lookback;
  private final int componentCount;

  /** Unless nulls are skipped, a block's count is its number of bars and is not cached. */
  private final int firstCachedComponent;

  private final @Nullable Block[][] blocksByLevel;
  private List<Part> preparedParts = List.of();

  ReductionState(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    super(spec);
    this.kernel = kernel;
    this.lookback = lookback;
    componentCount = kernel.getComponentCount(arguments.length);
    firstCachedComponent = lookback.skipsNulls() ? 0 : 1;
    blocksByLevel = new Block[lookback.getBlockLevelCount()][];
    Arrays.setAll(
        blocksByLevel, level -> new Block[lookback.getCachedBlockCount(level, retention)]);
  }

  @Override
  void widenRows() {
    super.widenRows();
    for (var blocks : blocksByLevel) {
      for (Block block : blocks) {
        if (block != null) {
          widenRows(block.state, selection.getWidth());
          if (!block.staleSlots.isEmpty()) {
            // The spare slot, which the new ones copy, may be among them.
            block.staleSlots.addAllSlots();
          }
        }
      }
    }
  }

  @Override
  void invalidateCaches() {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      forEachChangedObservation(lookback.horizon(), this::markStale);
    }
  }

  private void markStale(SlotSet slots, long bar) {
    for (int level = lookback.getMinBlockLevel(); level < blocksByLevel.length; level++) {
      Block block = blocksByLevel[level][getBlockIndex(level, bar)];
      if (block != null && block.start >> level == bar >> level) {
        block.staleSlots.addSlots(slots);
      }
    }
  }

  @Override
  void prepareRow(long bar) {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      preparedParts = splitRange(findFirstBarInScope(bar, lookback), bar + 1, Integer.SIZE);
      return;
    }
    preparedParts = new ArrayList<>();
    for (int age = lookback.barCount() - 1; age >= 0; age--) {
      preparedParts.add(new Part(findBarOfAge(bar, age, Scope.TIME_OF_DAY), 1, null));
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] state = selection.allocateRows(componentCount);
    mergeParts(preparedParts, state);
    double[] values = kernel.computeValues(state, getHistory(bar, Scope.ALL), selection);
    applyMinCount(values, state[0], lookback.minCount() - 1, result, selection.getCount());
  }

  private static void applyMinCount(
      double[] values, double[] counts, double maxInsufficientCount, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] =
          Nulls.keepIfPositive(
              counts[index] - maxInsufficientCount, Nulls.toFiniteOrNull(values[index]));
    }
  }

  /** Splits [start, end) into the largest aligned blocks up to {@code maxLevel}. */
  private List<Part> splitRange(long start, long end, int maxLevel) {
    List<Part> parts = new ArrayList<>();
    for (long bar = start; bar < end; bar += parts.getLast().barCount()) {
      int level =
          Math.min(maxLevel, Long.numberOfTrailingZeros(bar | Long.highestOneBit(end - bar)));
      parts.add(
          level < lookback.getMinBlockLevel()
              ? new Part(bar, 1, null)
              : new Part(bar, 1 << level, getFreshBlock(level, bar)));
    }
    return parts;
  }

  private int getBlockIndex(int level, long bar) {
    return Math.floorMod(bar >> level, blocksByLevel[level].length);
  }

  private Block getFreshBlock(int level, long start) {
    int blockIndex = getBlockIndex(level, start);
    Block block = blocksByLevel[level][blockIndex];
    if (block == null) {
      block = new Block(componentCount - firstCachedComponent, selection);
      blocksByLevel[level][blockIndex] = block;
    }
    if (block.start != start) {
      block.start = start;
      block.staleSlots.addAllSlots();
    }
    if (!block.staleSlots.isEmpty()) {
      refreshBlock(block, splitRange(start, start + (1L << level), level - 1));
    }
    return block;
  }

  private void refreshBlock(Block block, List<Part> parts) {
    selection.selectSlots(block.staleSlots);
    block.staleSlots.clear();
    double[][] state = selection.allocateRows(componentCount);
    mergeParts(parts, state);
    for (int index = 0; index < block.state.length; index++) {
      selection.scatterRow(state[firstCachedComponent + index], block.state[index]);
    }
  }

  private void mergeParts(List<Part> parts, double[][] state) {
    int usedRowCount = selection.getUsedRowCount();
    double[][] first = readState(parts.getFirst());
    for (int component = 0; component < componentCount; component++) {
      System.arraycopy(first[component], 0, state[component], 0, selection.getCount());
    }
    for (int index = 1; index < parts.size(); ) {
      selection.releaseRows(usedRowCount);
      index += mergeNextParts(parts, index, state);
    }
    selection.releaseRows(usedRowCount);
  }

  /** Merges one or more parts from {@code start} on, and returns their number. */
  private int mergeNextParts(List<Part> parts, int start, double[][] state) {
    Part part = parts.get(start);
    if (part.barCount() > 1 || lookback.skipsNulls()) {
      kernel.mergeStates(state, readState(part), part.barCount(), selection);
      return 1;
    }
    List<double[][]> bars = new ArrayList<>();
    int end = Math.min(parts.size(), start + ReductionKernel.MAX_MERGED_BAR_COUNT);
    for (int index = start; index < end && parts.get(index).barCount() == 1; index++) {
      bars.add(readState(parts.get(index)));
    }
    kernel.mergeBars(state, bars, selection);
    return bars.size();
  }

  /** Returns the selected slots of a part's state, for reading only. */
  private double[][] readState(Part part) {
    Block block = part.block();
    if (block == null) {
      double[][] observations = getHistory(part.start(), Scope.ALL).getRows(lookback.horizon());
      return context.barStates.createState(kernel, observations, lookback.skipsNulls(), selection);
    }
    double[][] state = new double[componentCount][];
    if (firstCachedComponent > 0) {
      state[0] = selection.getPowerOfTwoRow(Integer.numberOfTrailingZeros(part.barCount()));
    }
    for (int index = 0; index < block.state.length; index++) {
      state[firstCachedComponent + index] = selection.gatherRow(block.state[index]);
    }
    return state;
  }
}
