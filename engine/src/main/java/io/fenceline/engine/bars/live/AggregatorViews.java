package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.engine.bars.fold.KeyAggregator;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** An aggregator's datasets, and the codes of the keys and strings in their views. */
record AggregatorViews(
    Function<Input, LiveDataset> datasets, AggregatorKeys keys, AggregatorStrings strings) {
  /** Compiles aggregates over the views. {@link ViewReader} describes the last two parameters. */
  KeyAggregator createAggregator(
      List<Node.Aggregate> aggregates,
      List<? extends CellSink> sinks,
      Schedule schedule,
      BitSet batchSlots,
      boolean readsPastSteps) {
    return new KeyAggregator(
        aggregates,
        sinks,
        schedule,
        strings::internString,
        input ->
            new ViewReader(
                datasets.apply(input), keys.selectKeys(input.keys()), batchSlots, readsPastSteps));
  }
}
