package io.fenceline.engine.graph;

import io.fenceline.engine.graph.BlockCache.Block;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.Parts;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the last n bars by merging O(log n) parts, from the oldest to the newest. A part is a
 * single bar or an aligned block, so the order of operations depends only on the absolute bar
 * index.
 */
final class ReductionState extends DerivedState {
  /** A cached block, or without one the single bar {@code start}. */
  private record Part(long start, int barCount, @Nullable Block block) {}

  private final ReductionKernel kernel;
  private final Lookback lookback;

  /** Unless the kernel needs counts, a block's count is its number of bars and is not cached. */
  private final int firstCachedComponent;

  private final BlockCache blocks;
  private List<Part> preparedParts = List.of();

  ReductionState(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    super(spec);
    this.kernel = kernel;
    this.lookback = lookback;
    firstCachedComponent = kernel.needsCounts(lookback) ? 0 : 1;
    int cachedRowCount = kernel.getComponentCount(arguments.length) - firstCachedComponent;
    blocks = new BlockCache(lookback, retention, cachedRowCount, selection);
  }

  @Override
  void widenRows() {
    super.widenRows();
    blocks.widenRows();
  }

  @Override
  void invalidateCaches() {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      forEachChangedObservation(lookback.horizon(), blocks::markStale);
    }
  }

  @Override
  void prepareRow(long bar) {
    preparedParts = listParts(bar);
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] state = mergeParts(preparedParts);
    double[] values = kernel.computeValues(state, getHistory(bar, Scope.ALL), selection);
    applyMinCount(values, state[0], lookback.minCount(), result, selection.getCount());
  }

  private List<Part> listParts(long bar) {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      return splitRange(findFirstBarInScope(bar, lookback), bar + 1, Integer.SIZE);
    }
    List<Part> parts = new ArrayList<>();
    for (int age = lookback.barCount() - 1; age >= 0; age--) {
      parts.add(new Part(findBarOfAge(bar, age, Scope.TIME_OF_DAY), 1, null));
    }
    return parts;
  }

  /**
   * Splits [start, end) into the largest aligned blocks up to {@code maxLevel}, and refreshes them.
   */
  private List<Part> splitRange(long start, long end, int maxLevel) {
    List<Part> parts = new ArrayList<>();
    for (long bar = start; bar < end; bar += parts.getLast().barCount()) {
      int level =
          Math.min(maxLevel, Long.numberOfTrailingZeros(bar | Long.highestOneBit(end - bar)));
      parts.add(
          level < lookback.getMinBlockLevel() ? new Part(bar, 1, null) : refreshBlock(level, bar));
    }
    return parts;
  }

  private Part refreshBlock(int level, long start) {
    Block block = blocks.getBlock(level, start);
    var part = new Part(start, 1 << level, block);
    if (!block.staleSlots.isEmpty()) {
      List<Part> parts = splitRange(start, start + part.barCount, level - 1);
      selection.selectSlots(block.staleSlots);
      block.staleSlots.clear();
      double[][] state = mergeParts(parts);
      for (int index = 0; index < block.rows.length; index++) {
        selection.scatterRow(state[firstCachedComponent + index], block.rows[index]);
      }
    }
    return part;
  }

  private double[][] mergeParts(List<Part> parts) {
    return kernel.mergeParts(new SelectedParts(parts), kernel.needsCounts(lookback), selection);
  }

  /** Returns the selected slots of a part's state. */
  private double[][] readPartState(Part part) {
    Block block = part.block;
    if (block == null) {
      double[][] observations = readArguments(part.start, lookback.horizon());
      return BarStates.createState(kernel, observations, kernel.needsCounts(lookback), selection);
    }
    double[][] state = new double[firstCachedComponent + block.rows.length][];
    if (firstCachedComponent > 0) {
      state[0] = selection.getConstantRow(part.barCount);
    }
    for (int index = 0; index < block.rows.length; index++) {
      state[firstCachedComponent + index] = selection.gatherRow(block.rows[index]);
    }
    return state;
  }

  private static void applyMinCount(
      double[] values, double[] counts, double minCount, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.keepUnlessNegative(counts[index] - minCount, values[index]);
    }
  }

  private final class SelectedParts implements Parts {
    private final List<Part> parts;

    SelectedParts(List<Part> parts) {
      this.parts = parts;
    }

    @Override
    public int getPartCount() {
      return parts.size();
    }

    @Override
    public int getBarCount(int part) {
      return parts.get(part).barCount;
    }

    @Override
    public double[][] readState(int part) {
      return readPartState(parts.get(part));
    }
  }
}
