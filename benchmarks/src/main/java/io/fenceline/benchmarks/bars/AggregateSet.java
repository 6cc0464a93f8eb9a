package io.fenceline.benchmarks.bars;

import io.fenceline.flow.plan.Plan;
import io.fenceline.market.MarketDataset;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.List;

/** The aggregates that the stage 1 benchmarks compute, one a line. */
public enum AggregateSet {
  VWAP(
      """
      last(trades.price)
      sum(trades.price * trades.size)
      sum(trades.size)
      """),
  RANGE(
      """
      last(trades.price)
      sum(trades.price * trades.size)
      max(trades.price)
      min(trades.price)
      """),
  LATEST("latest(trades.price, 400d)"),
  PREVIOUS("sum(abs(trades.price - previous(trades.price, 3d)))");

  public static final int LOOKBACK_BARS = 30;
  public static final TestDataset TRADES =
      new TestDataset("trades", MarketDataset.TRADES.getSchema(), List.of());

  private final String aggregates;

  AggregateSet(String aggregates) {
    this.aggregates = aggregates;
  }

  /** Compiles a flow whose outputs are the aggregates at the age {@link #LOOKBACK_BARS}. */
  public Plan compileFlow(String barDuration) {
    var text = new StringBuilder("flow benchmark\ninput trades\nbar " + barDuration + "\n");
    List<String> lines = aggregates.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      text.append("output x%d = lag(%s, %d)\n".formatted(index, lines.get(index), LOOKBACK_BARS));
    }
    return TestCatalog.of(TRADES).compileFlow(text.toString());
  }
}
