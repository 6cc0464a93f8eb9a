package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.TimeSeriesKernel;
import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Scope;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The evaluator's memory and CPU models, for admission and task sizing. No result depends on them.
 * The operator benchmark prints both beside its measurements.
 */
final class PlanEstimates {
  /** Assembling, encoding and hashing. */
  private static final int OUTPUT_VALUE_NANOS = 12;

  /** Reading or writing one cell of a row that is not in the cache. */
  private static final double CELL_NANOS = 0.6;

  /** Merging one component of a reduction's state, for each level of its blocks. */
  private static final double MERGE_NANOS = 0.35;

  /** The bars that a typical window revises. After a cross-section, all their keys change. */
  private static final int REVISED_BAR_COUNT = 4;

  /** The scratch rows, key order and result rows that every evaluator has. */
  private static final int FIXED_ROW_COUNT = 24;

  /** An array's header, and the set of its changed slots without their list. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  /** A value, and its share of the list of changed slots. */
  private static final int CELL_BYTES = Double.BYTES + 1;

  /**
   * What a node needs for each key, besides a row for each retained bar. Nodes share scratch rows.
   */
  private record Demand(
      long cachedRowCount, long scratchRowCount, double barNanos, double revisedBarNanos) {
    Demand(long cachedRowCount, long scratchRowCount, double barNanos) {
      this(cachedRowCount, scratchRowCount, barNanos, barNanos);
    }
  }

  private PlanEstimates() {}

  static long estimateMemoryBytes(Plan plan, long keyCount) {
    int[] retentions = Retentions.computeRetentions(plan);
    long byteCount = (FIXED_ROW_COUNT + 2L * plan.getOutputs().size()) * getRowBytes(keyCount);
    RowStorage[] storage = RowStorage.chooseStorage(plan);
    long scratchByteCount = 0;
    for (int id = 0; id < retentions.length; id++) {
      Demand demand = estimateDemand(plan.getNodes().get(id), retentions[id]);
      long rowBytes = getRowBytes(plan.getTyping(id).global() ? 1 : keyCount);
      long storedRowCount = storage[id] == RowStorage.STORED ? retentions[id] + 1L : 1;
      byteCount += (storedRowCount + demand.cachedRowCount) * rowBytes;
      scratchByteCount = Math.max(scratchByteCount, demand.scratchRowCount * rowBytes);
    }
    return byteCount + scratchByteCount;
  }

  static long estimateWindowCost(Plan plan, long keyCount) {
    long barsPerWindow = getBarsPerWindow(plan.getSchedule());
    double nanos =
        (plan.isSummary() ? 1.0 : (double) keyCount)
            * plan.getOutputs().size()
            * OUTPUT_VALUE_NANOS;
    int[] retentions = Retentions.computeRetentions(plan);
    var mixesKeys = new BitSet();
    for (int id = 0; id < plan.getNodes().size(); id++) {
      Node node = plan.getNodes().get(id);
      boolean readsAllKeys = node instanceof Node.CrossSection || node instanceof Node.Panel;
      boolean readsMixedKeys =
          !(node instanceof Node.FirstRelease)
              && node.arguments().stream().anyMatch(mixesKeys::get);
      mixesKeys.set(id, readsAllKeys || readsMixedKeys);
      long newBarCount = Math.min(barsPerWindow, plan.getHistory(id) + 1L);
      long revisedBarCount =
          mixesKeys.get(id)
              ? Math.clamp(retentions[id] + 1L - barsPerWindow, 0, REVISED_BAR_COUNT)
              : 0;
      // A lookback also reads the bars of a window for which the node needs no value.
      long readBarCount = Math.min(barsPerWindow - newBarCount, plan.getReach(id));
      long width = plan.getTyping(id).global() && !readsAllKeys ? 1 : keyCount;
      Demand demand = estimateDemand(node, 0);
      double revisedBarNanos = readsMixedKeys ? demand.barNanos : demand.revisedBarNanos;
      nanos +=
          width
              * ((newBarCount + readBarCount / 2.0) * demand.barNanos
                  + revisedBarCount * revisedBarNanos);
    }
    return (long) nanos;
  }

  private static Demand estimateDemand(Node node, int retention) {
    int argumentCount = node.arguments().size();
    return switch (node) {
      case Node.TimeSeries call -> estimateTimeSeries(call, retention);
      case Node.CrossSection call -> estimateCrossSection(call, retention);
      case Node.Panel _ -> new Demand(2, argumentCount, 4 * CELL_NANOS * argumentCount);
      case Node.Aggregate _ -> new Demand(0, 0, 3 * CELL_NANOS);
      default -> new Demand(0, argumentCount, CELL_NANOS);
    };
  }

  private static Demand estimateCrossSection(Node.CrossSection call, int retention) {
    int argumentCount = call.arguments().size();
    long memberRowCount = call.by().isPresent() ? 4 : 2;
    double passNanos = 4 * CELL_NANOS;
    if (call.operator().createKernel(call.options(), Kernel.class) instanceof RankKernel) {
      // An order holds a value and a slot for each key. A revision needs no sort.
      return new Demand(
          memberRowCount + 3 + retention * 3L / 2, argumentCount, 5 * passNanos, passNanos);
    }
    return new Demand(memberRowCount, 2L * argumentCount, argumentCount * passNanos);
  }

  private static Demand estimateTimeSeries(Node.TimeSeries call, int retention) {
    Lookback lookback = Lookback.of(call.options());
    long n = lookback.barCount();
    boolean isConsecutive = lookback.scope() != Scope.TIME_OF_DAY;
    return switch (call.operator().createKernel(call.options(), TimeSeriesKernel.class)) {
      case ReductionKernel kernel -> {
        long componentCount = kernel.getComponentCount(call.arguments().size());
        long blockCount =
            IntStream.range(0, lookback.getBlockLevelCount())
                .map(level -> lookback.getCachedBlockCount(level, retention))
                .sum();
        long mergeCount = isConsecutive ? lookback.getBlockLevelCount() : n;
        yield new Demand(
            blockCount * (kernel.needsCounts(lookback) ? componentCount : componentCount - 1),
            5 * componentCount,
            CELL_NANOS
                + MERGE_NANOS
                    * mergeCount
                    * componentCount
                    * (kernel.needsCounts(lookback) ? 2 : 1));
      }
      case QuantileKernel _ ->
          new Demand(
              n + QuantileKernel.getSortedValueCount(n) + 4,
              2,
              isConsecutive ? Math.min(15.0 + n, 60) : 20.0 * n);
      case WindowKernel kernel -> {
        long readRowCount = kernel.getAges().length > 0 ? 1 : n * call.arguments().size();
        // Only a revision copies rows, and at most an eighth of each.
        yield new Demand(0, retention == 0 ? 0 : readRowCount / 8, CELL_NANOS * readRowCount);
      }
    };
  }

  private static long getRowBytes(long width) {
    return ROW_OVERHEAD_BYTES + width * CELL_BYTES;
  }

  private static long getBarsPerWindow(Schedule schedule) {
    long barCount = schedule.getWindowDuration() / schedule.getBarDuration();
    return schedule.getCalendar() == null
        ? barCount
        : Math.min(barCount, schedule.getMaxBarsPerSession());
  }
}
