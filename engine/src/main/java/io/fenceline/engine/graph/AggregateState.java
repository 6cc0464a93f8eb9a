package io.fenceline.engine.graph;

import io.fenceline.engine.bars.BarSource;
import java.util.stream.LongStream;

/** Copies an aggregate's bars and revisions from stage 1. */
final class AggregateState extends NodeState {
  private final int aggregateIndex;

  AggregateState(NodeSpec spec, int aggregateIndex) {
    super(spec);
    this.aggregateIndex = aggregateIndex;
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    BarSource.RevisionSink sink =
        (bar, slot, value) -> {
          if (bar <= previousStep) {
            reviseCell(bar, slot, value);
          }
        };
    for (long revisionStep = previousStep + 1; revisionStep <= step; revisionStep++) {
      context.source.readRevisions(aggregateIndex, revisionStep, firstBar, sink);
    }
  }

  @Override
  void appendBars(long firstBar, long step) {
    if (firstBar == step) {
      context.source.readBar(aggregateIndex, step, getRow(step));
    } else {
      context.source.readRestatedBars(
          aggregateIndex,
          firstBar,
          step,
          LongStream.rangeClosed(firstBar, step).mapToObj(this::getRow).toArray(double[][]::new));
    }
  }
}
