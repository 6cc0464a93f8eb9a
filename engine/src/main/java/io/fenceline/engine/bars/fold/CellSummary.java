package io.fenceline.engine.bars.fold;

import io.fenceline.core.result.WindowResult;
import io.fenceline.flow.kernel.aggregate.FoldSummary;
import java.util.List;

/**
 * The state of a {@link KeyAggregator}'s aggregates for one key and bar. It can follow changes of
 * the records with an event time strictly between {@code firstTime} and {@code lastTime}.
 */
public record CellSummary(long firstTime, long lastTime, List<FoldSummary> aggregates) {
  public boolean covers(long eventTime) {
    return firstTime < eventTime && eventTime < lastTime;
  }

  public boolean isValid() {
    return aggregates.stream().allMatch(FoldSummary::isValid);
  }

  public double getValue(int aggregateIndex) {
    return WindowResult.canonicalizeValue(aggregates.get(aggregateIndex).getResult());
  }
}
