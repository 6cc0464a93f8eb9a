package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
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
    private final BitSet staleSlots = new BitSet();
    private long start = Long.MIN_VALUE;

    Block(double[][] state) {
      this.state = state;
    }
  }

  /** A cached block, or without one the single bar {@code start}. */
  private record Part(long start, int barCount, @Nullable Block block) {}

  private final ReductionKernel kernel;
  private final int n;
  private final int minCount;
  private final int horizon;
  private final Scope scope;
  private final int componentCount;

  /** Smaller blocks are not cached. A long lookback spends more merges to save memory. */
  private final int minLevel;

  private final @Nullable Block[][] blocksByLevel;
  private List<Part> preparedParts = List.of();

  ReductionState(NodeSpec spec, ReductionKernel kernel, Options options) {
    super(spec);
    this.kernel = kernel;
    n = options.getInt("n");
    minCount = options.getInt("min_count");
    horizon = options.contains("horizon") ? options.getInt("horizon") : 0;
    scope = options.getScope();
    componentCount = kernel.getComponentCount(arguments.size());
    minLevel = n <= 256 ? 2 : 3;
    blocksByLevel = new Block[Integer.SIZE - Integer.numberOfLeadingZeros(n)][];
    Arrays.setAll(
        blocksByLevel,
        level -> new Block[level < minLevel ? 0 : ((spec.history() + n) >> level) + 1]);
  }

  @Override
  void widenRows() {
    super.widenRows();
    for (var blocks : blocksByLevel) {
      Arrays.fill(blocks, null);
    }
  }

  @Override
  void invalidateCaches() {
    forEachChangedObservation(horizon, this::markStale);
  }

  private void markStale(BitSet slots, long bar) {
    for (int level = minLevel; level < blocksByLevel.length; level++) {
      Block block = blocksByLevel[level][getBlockIndex(level, bar)];
      if (block != null && block.start >> level == bar >> level) {
        block.staleSlots.or(slots);
      }
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] state = mergeParts(preparedParts);
    int count = selection.getCount();
    kernel.finishValues(state, getHistory(bar, Scope.ALL), result, count);
    double[] counts = state[0];
    for (int index = 0; index < count; index++) {
      result[index] = counts[index] < minCount ? Double.NaN : Nulls.toFiniteOrNull(result[index]);
    }
  }

  @Override
  void prepareRow(long bar) {
    preparedParts = listParts(bar);
  }

  private List<Part> listParts(long bar) {
    if (scope == Scope.TIME_OF_DAY) {
      return IntStream.range(0, n)
          .mapToObj(index -> new Part(findBarOfAge(bar, n - 1 - index, scope), 1, null))
          .toList();
    }
    long firstBar =
        scope == Scope.SESSION
            ? bar - context.schedule.getBarOfSession(bar)
            : context.schedule.getFirstBar();
    return splitRange(Math.max(firstBar, bar - n + 1), bar + 1, Integer.SIZE);
  }

  /** Splits [start, end) into the largest aligned blocks up to {@code maxLevel}. */
  private List<Part> splitRange(long start, long end, int maxLevel) {
    List<Part> parts = new ArrayList<>();
    for (long bar = start; bar < end; bar += parts.getLast().barCount()) {
      int level =
          Math.min(maxLevel, Long.numberOfTrailingZeros(bar | Long.highestOneBit(end - bar)));
      parts.add(
          level < minLevel
              ? new Part(bar, 1, null)
              : new Part(bar, 1 << level, getFreshBlock(level, bar)));
    }
    return parts;
  }

  private int getBlockIndex(int level, long bar) {
    return Math.floorMod(bar >> level, blocksByLevel[level].length);
  }

  private Block getFreshBlock(int level, long start) {
    Block block = blocksByLevel[level][getBlockIndex(level, start)];
    if (block == null) {
      block = new Block(new double[componentCount][context.keys.getWidth()]);
      blocksByLevel[level][getBlockIndex(level, start)] = block;
    }
    if (block.start != start) {
      block.start = start;
      block.staleSlots.set(0, context.keys.getWidth());
    }
    if (!block.staleSlots.isEmpty()) {
      List<Part> parts = splitRange(start, start + (1L << level), level - 1);
      selection.selectSlots(block.staleSlots);
      double[][] state = mergeParts(parts);
      for (int component = 0; component < componentCount; component++) {
        selection.scatterRow(state[component], block.state[component]);
      }
      block.staleSlots.clear();
    }
    return block;
  }

  private double[][] mergeParts(List<Part> parts) {
    double[][] state = readState(parts.getFirst());
    if (parts.getFirst().block() != null) {
      // Merging overwrites the state, which must not be the block's own.
      for (int component = 0; component < componentCount; component++) {
        double[] copy = selection.allocateRow();
        System.arraycopy(state[component], 0, copy, 0, selection.getCount());
        state[component] = copy;
      }
    }
    for (Part part : parts.subList(1, parts.size())) {
      selection.runWithScratch(
          () -> kernel.mergeStates(state, readState(part), part.barCount(), selection.getCount()));
    }
    return state;
  }

  private double[][] readState(Part part) {
    Block block = part.block();
    if (block != null) {
      return Arrays.stream(block.state).map(selection::gatherRow).toArray(double[][]::new);
    }
    double[][] state = selection.allocateRows(componentCount);
    kernel.initializeState(getHistory(part.start(), Scope.ALL), state, selection.getCount());
    return state;
  }
}
