package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.engine.bars.fold.KeyAggregator;
import io.fenceline.engine.bars.fold.RecordAggregator;
import io.fenceline.flow.plan.Input;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** The datasets that some series read, as of one time. */
record AggregatorViews(
    Map<String, LiveDataset> datasets, AggregatorContext context, AggregatorStrings strings) {
  private static final long MAX_STRING_BYTE_COUNT = MemoryUse.AGGREGATOR_STRINGS.getLimit();

  /** Loads views in which each series can be folded from its first bar on. */
  static AggregatorViews loadViews(
      AggregatorContext context,
      Map<Series, Demand> demands,
      ToLongFunction<Series> firstBars,
      Map<String, Recording> recordings,
      long time) {
    var strings = new AggregatorStrings(MAX_STRING_BYTE_COUNT);
    Map<String, LiveDataset> datasets = new ConcurrentHashMap<>();
    List<Runnable> tasks = new ArrayList<>();
    ViewCoverage.indexCoverages(demands, firstBars)
        .forEach((name, coverage) -> {
          Recording recording = recordings.getOrDefault(name, Recording.EMPTY);
          tasks.add(() ->
              datasets.put(
                  name, new LiveDataset(name, coverage, recording, time, context, strings)));
        });
    context.taskRunner().accept(tasks);
    return new AggregatorViews(datasets, context, strings);
  }

  LiveDataset getDataset(Input input) {
    return requireNonNull(datasets.get(input.name()));
  }

  /** Throws if a read since the last call may have seen damaged bytes. */
  void endReads() {
    datasets.values().forEach(dataset -> dataset.getView().getArchive().endReads());
  }

  /** Compiles series of one scan, to fold past steps for the keys in {@code batchSlots}. */
  KeyAggregator createAggregator(
      List<Series> group, List<? extends CellSink> sinks, BitSet batchSlots) {
    return new KeyAggregator(
        group.stream().map(Series::aggregate).toList(),
        sinks,
        group.getFirst().schedule(),
        strings.getCoder(),
        input -> createReader(input, batchSlots, true));
  }

  /** Compiles series of one scan, to fold the newest versions. */
  RecordAggregator createAggregator(List<Series> group, BitSet batchSlots) {
    return new RecordAggregator(
        group.stream().map(Series::aggregate).toList(),
        group.getFirst().schedule(),
        strings.getCoder(),
        input -> createReader(input, batchSlots, false),
        context.partRowCount());
  }

  private ViewReader createReader(Input input, BitSet batchSlots, boolean readsPastSteps) {
    return new ViewReader(
        getDataset(input).getView(),
        context.keys().selectKeys(input.keys()),
        batchSlots,
        readsPastSteps);
  }
}
