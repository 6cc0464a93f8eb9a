package io.fenceline.engine.graph;

import io.fenceline.engine.graph.BlockCache.Block;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.PartState;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the last n bars by merging O(log n) parts, from the oldest to the newest. A part is a
 * single bar or an aligned block, so the order of operations depends only on the absolute bar
 * index.
 *
 * <p>Merges of a few slots run at once. Merges of all slots are queued and run tile by tile, so
 * that a part which several of them read is loaded from memory once.
 */
final class ReductionState extends DerivedState {
  private static final int MAX_QUEUED_MERGE_COUNT = 24;

  /** A cached block, or without one the single bar {@code start}. */
  private record Part(long start, int barCount, @Nullable Block block) {}

  /**
   * A queued merge, which refers to parts by their indexes in {@link #queuedParts}.
   *
   * @param target the block that it refreshes, or else the bar whose values it computes
   */
  private record Merge(int[] partIndexes, Part target, int targetIndex, boolean isRevision) {}

  private final ReductionKernel kernel;
  private final Lookback lookback;

  /** Unless nulls are skipped, a block's count is its number of bars and is not cached. */
  private final int firstCachedComponent;

  private final BlockCache blocks;
  private final List<Merge> queuedMerges = new ArrayList<>();
  private final List<Part> queuedParts = new ArrayList<>();
  private final Map<Part, Integer> queuedPartIndexes = new HashMap<>();
  private final boolean isLight;

  ReductionState(NodeSpec spec, ReductionKernel kernel, Lookback lookback) {
    super(spec);
    this.kernel = kernel;
    this.lookback = lookback;
    firstCachedComponent = lookback.skipsNulls() ? 0 : 1;
    int cachedRowCount = kernel.getComponentCount(arguments.length) - firstCachedComponent;
    blocks = new BlockCache(lookback, retention, cachedRowCount, selection);
    isLight = !lookback.skipsNulls() && cachedRowCount <= 1;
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
  void reviseBar(long bar, SlotSet affectedSlots) {
    List<Part> parts = listParts(bar);
    if (affectedSlots.isFull()) {
      queueMerge(parts, new Part(bar, 1, null), true);
    } else {
      reviseRow(bar, computeValues(mergeSlots(parts, affectedSlots), bar));
    }
  }

  @Override
  void appendBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      queueMerge(listParts(bar), new Part(bar, 1, null), false);
    }
    runQueuedMerges();
  }

  private List<Part> listParts(long bar) {
    if (lookback.scope() != Scope.TIME_OF_DAY) {
      long firstBar = findFirstBarInScope(bar, lookback);
      // With too few bars in scope, the newest one alone gives the same null.
      return splitRange(
          bar - firstBar + 1 < lookback.minCount() ? bar : firstBar, bar + 1, Integer.SIZE);
    }
    List<Part> parts = new ArrayList<>();
    for (int age = lookback.barCount() - 1; age >= 0; age--) {
      parts.add(new Part(findBarOfAge(bar, age, Scope.TIME_OF_DAY), 1, null));
    }
    return parts;
  }

  /**
   * Splits [start, end) into the largest aligned blocks up to {@code maxLevel}, and refreshes them
   * or queues their refresh.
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
      if (block.staleSlots.isFull()) {
        queueMerge(parts, part, false);
      } else {
        storeState(mergeSlots(parts, block.staleSlots), block);
      }
      block.staleSlots.clear();
    }
    return part;
  }

  /** Selects {@code slots}, and returns their merged state. */
  private double[][] mergeSlots(List<Part> parts, SlotSet slots) {
    if (!queuedMerges.isEmpty() && parts.stream().anyMatch(this::isQueuedBlock)) {
      runQueuedMerges();
    }
    selection.selectSlots(slots);
    var states = new PartState[parts.size()];
    for (int index = 0; index < states.length; index++) {
      states[index] = readState(parts.get(index));
    }
    return kernel.mergeParts(states, lookback.skipsNulls(), selection);
  }

  private boolean isQueuedBlock(Part part) {
    return part.block != null && queuedPartIndexes.containsKey(part);
  }

  private void queueMerge(List<Part> parts, Part target, boolean isRevision) {
    int[] partIndexes = new int[parts.size()];
    for (int index = 0; index < partIndexes.length; index++) {
      partIndexes[index] = queuePart(parts.get(index));
    }
    queuedMerges.add(new Merge(partIndexes, target, queuePart(target), isRevision));
    if (queuedMerges.size() == MAX_QUEUED_MERGE_COUNT || lookback.scope() == Scope.TIME_OF_DAY) {
      runQueuedMerges();
    }
  }

  private int queuePart(Part part) {
    return queuedPartIndexes.computeIfAbsent(
        part,
        _ -> {
          queuedParts.add(part);
          return queuedParts.size() - 1;
        });
  }

  private void runQueuedMerges() {
    if (isLight && queuedMerges.size() < 4) {
      selection.selectAll();
      runMergesOnSelection();
    } else {
      for (int start = 0; start < selection.getWidth(); start += Selection.TILE_WIDTH) {
        selection.selectTile(start);
        runMergesOnSelection();
      }
    }
    queuedMerges.clear();
    queuedParts.clear();
    queuedPartIndexes.clear();
  }

  private void runMergesOnSelection() {
    var loadedStates = new PartState[queuedParts.size()];
    for (Merge merge : queuedMerges) {
      runMerge(merge, loadedStates);
    }
  }

  private void runMerge(Merge merge, PartState[] loadedStates) {
    var states = new PartState[merge.partIndexes.length];
    for (int index = 0; index < states.length; index++) {
      int partIndex = merge.partIndexes[index];
      if (loadedStates[partIndex] == null) {
        loadedStates[partIndex] = readState(queuedParts.get(partIndex));
      }
      states[index] = loadedStates[partIndex];
    }
    int usedRowCount = selection.getUsedRowCount();
    double[][] state = kernel.mergeParts(states, lookback.skipsNulls(), selection);
    Part target = merge.target;
    if (target.block != null) {
      storeState(state, target.block);
      loadedStates[merge.targetIndex] = new PartState(target.barCount, state);
      return;
    }
    double[] values = computeValues(state, target.start);
    if (merge.isRevision) {
      reviseRow(target.start, values);
    } else {
      selection.scatterRow(values, getRow(target.start));
    }
    selection.setUsedRowCount(usedRowCount);
  }

  /** Returns the selected slots of a part's state. */
  private PartState readState(Part part) {
    Block block = part.block;
    if (block == null) {
      double[][] observations = readArguments(part.start, lookback.horizon());
      return new PartState(
          1, context.barStates.createState(kernel, observations, lookback.skipsNulls(), selection));
    }
    double[][] state = new double[firstCachedComponent + block.rows.length][];
    if (firstCachedComponent > 0) {
      state[0] = selection.getConstantRow(part.barCount);
    }
    for (int index = 0; index < block.rows.length; index++) {
      state[firstCachedComponent + index] = selection.gatherRow(block.rows[index]);
    }
    return new PartState(part.barCount, state);
  }

  private void storeState(double[][] state, Block block) {
    for (int index = 0; index < block.rows.length; index++) {
      selection.scatterRow(state[firstCachedComponent + index], block.rows[index]);
    }
  }

  private double[] computeValues(double[][] state, long bar) {
    double[] values = kernel.computeValues(state, getHistory(bar, Scope.ALL), selection);
    applyMinCount(values, state[0], lookback.minCount(), selection.getCount());
    return values;
  }

  private static void applyMinCount(double[] values, double[] counts, double minCount, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = Nulls.keepUnlessNegative(counts[index] - minCount, values[index]);
    }
  }
}
