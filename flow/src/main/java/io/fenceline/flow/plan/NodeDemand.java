package io.fenceline.flow.plan;

import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.kernel.SumKernel;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.ReductionKernel;
import io.fenceline.flow.kernel.series.TimeSeriesKernel;
import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.portfolio.PortfolioKernel;
import java.util.stream.IntStream;

/**
 * What a node needs for each key, besides a row for each retained bar.
 *
 * @param scratchRowCount rows that it shares with the other nodes
 * @param barNanos the CPU time of one bar
 * @param sparseRevisionNanos that of revising all keys of a bar after a few arguments changed
 */
record NodeDemand(
    long cachedRowCount, long scratchRowCount, double barNanos, double sparseRevisionNanos) {
  /** Reading or writing one cell of a row that is not in the cache. */
  private static final double CELL_NANOS = 0.6;

  /** Testing, gathering and summing one argument of a cross-section. */
  private static final double MEMBER_NANOS = 2.4;

  private static final double RANK_NANOS = 8;
  private static final double PORTFOLIO_ARGUMENT_NANOS = 25;
  private static final double PANEL_ARGUMENT_NANOS = 1.6;
  private static final double PANEL_REVISION_NANOS = 0.4;

  /** A key's share of a call in a child process, and the cost of each cell that it is sent. */
  private static final double TABLE_KEY_NANOS = 5_000;

  private static final double TABLE_CELL_NANOS = 100;

  /** Forking the process of one call, whatever its table. */
  static final double TABLE_CALL_NANOS = 12e6;

  /** A plan does not know its model's size, which in practice grows with the features. */
  private static final double MODEL_FEATURE_NANOS = 16;

  /** Merging one component of a reduction's state, for each level of its blocks. */
  private static final double MERGE_NANOS = 0.35;

  private NodeDemand(long cachedRowCount, long scratchRowCount, double barNanos) {
    this(cachedRowCount, scratchRowCount, barNanos, barNanos);
  }

  static NodeDemand estimateDemand(Node node, int retention) {
    int argumentCount = node.arguments().size();
    return switch (node) {
      case Node.TimeSeries call -> estimateTimeSeries(call, retention);
      case Node.CrossSection call -> estimateCrossSection(call, retention);
      case Node.Panel panel -> estimatePanel(panel);
      case Node.TableCall call -> {
        long rowCount = (long) call.options().getInt("n") * argumentCount;
        yield new NodeDemand(0, rowCount, TABLE_KEY_NANOS + TABLE_CELL_NANOS * rowCount);
      }
      case Node.Predict _ -> new NodeDemand(0, argumentCount, MODEL_FEATURE_NANOS * argumentCount);
      case Node.Aggregate _, Node.Column _ -> new NodeDemand(0, 0, 3 * CELL_NANOS);
      default -> new NodeDemand(0, argumentCount, CELL_NANOS);
    };
  }

  /** {@link PlanEstimates} adds the rows that it copies. */
  private static NodeDemand estimatePanel(Node.Panel panel) {
    int argumentCount = panel.arguments().size();
    return new NodeDemand(
        0,
        argumentCount,
        PANEL_ARGUMENT_NANOS * argumentCount,
        PANEL_REVISION_NANOS * argumentCount);
  }

  private static NodeDemand estimateCrossSection(Node.CrossSection call, int retention) {
    int argumentCount = call.arguments().size();
    long memberRowCount = call.by().isPresent() ? 4 : 2;
    Kernel kernel = call.operator().createKernel(call.options(), Kernel.class);
    if (kernel instanceof PortfolioKernel portfolio) {
      int perKeyCount = argumentCount - PortfolioKernel.countCovariances(portfolio.factorCount());
      return new NodeDemand(0, 4L * perKeyCount, PORTFOLIO_ARGUMENT_NANOS * perKeyCount);
    }
    if (kernel instanceof RankKernel) {
      // An order holds a value and a slot for each key.
      long orderRowCount = 3 * (retention + 2L) / 2;
      return new NodeDemand(
          memberRowCount + orderRowCount, argumentCount, RANK_NANOS, MEMBER_NANOS);
    }
    if (kernel instanceof SumKernel && retention > 0) {
      long copiedRowCount = Math.min(retention, SumKernel.MAX_KEPT_AGE) + 1L;
      return new NodeDemand(
          memberRowCount + copiedRowCount,
          2L * argumentCount,
          MEMBER_NANOS * argumentCount,
          call.by().isPresent() ? CELL_NANOS : 0);
    }
    return new NodeDemand(memberRowCount, 2L * argumentCount, MEMBER_NANOS * argumentCount);
  }

  private static NodeDemand estimateTimeSeries(Node.TimeSeries call, int retention) {
    Lookback lookback = Lookback.of(call.options());
    long n = lookback.barCount();
    int argumentCount = call.arguments().size();
    return switch (call.operator().createKernel(call.options(), TimeSeriesKernel.class)) {
      case ForwardFillKernel _ when lookback.scope() != Scope.TIME_OF_DAY ->
          new NodeDemand(2, 0, 2 * CELL_NANOS);
      case ReductionKernel kernel -> estimateReduction(kernel, argumentCount, lookback, retention);
      case QuantileKernel _ -> {
        double nanos = lookback.scope() == Scope.TIME_OF_DAY ? 20.0 * n : Math.min(5 + n / 2.0, 50);
        yield new NodeDemand(n + QuantileKernel.getSortedValueCount(n) + 4, 2, nanos);
      }
      case WindowKernel kernel -> {
        long readRowCount = kernel.getAges().length > 0 ? 1 : n * argumentCount;
        // Only a revision copies rows, and at most an eighth of each.
        yield new NodeDemand(0, retention == 0 ? 0 : readRowCount / 8, CELL_NANOS * readRowCount);
      }
    };
  }

  private static NodeDemand estimateReduction(
      ReductionKernel kernel, int argumentCount, Lookback lookback, int retention) {
    long componentCount = kernel.getComponentCount(argumentCount);
    long blockCount =
        IntStream.range(0, lookback.getBlockLevelCount())
            .map(level -> lookback.getCachedBlockCount(level, retention))
            .sum();
    int mergeCount =
        lookback.scope() == Scope.TIME_OF_DAY ? lookback.barCount() : lookback.getBlockLevelCount();
    double mergeNanos = MERGE_NANOS * mergeCount * componentCount;
    boolean hasCounts = kernel.needsCounts(lookback);
    return new NodeDemand(
        blockCount * (hasCounts ? componentCount : componentCount - 1),
        5 * componentCount,
        CELL_NANOS + (hasCounts ? 2 * mergeNanos : mergeNanos));
  }
}
