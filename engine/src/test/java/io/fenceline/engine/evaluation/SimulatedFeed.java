package io.fenceline.engine.evaluation;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.PastSteps;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.fixture.RandomRecordings;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The live path without a network: a few key partitions, whose aggregators are replaced whenever
 * the streams change, and whose updates reach the streams in their encoding.
 */
final class SimulatedFeed {
  record LiveStream(Plan plan, LiveBarSource source, StepEvaluator evaluator) {}

  private final RandomRecordings recordings;
  private final AggregatorKeys streamKeys = new AggregatorKeys(KeyPartition.ALL);
  private final List<LiveStream> streams = new ArrayList<>();
  private final List<LiveAggregator> aggregators = new ArrayList<>();
  private final int partitionCount;
  private long time;

  SimulatedFeed(RandomRecordings recordings, long startTime) {
    this.recordings = recordings;
    partitionCount = recordings.random().nextInt(1, 4);
    time = startTime;
  }

  long getTime() {
    return time;
  }

  /** Its evaluator advances the feed if it must. */
  LiveStream addStream(Plan plan, StateCursor states, long firstWindow) {
    long windowBar = plan.getSchedule().getLastBarOfWindow(firstWindow);
    LiveStream stream = createStream(plan, states, new LiveBarSource(plan), windowBar);
    Map<Series, Demand> demands = mergeDemands(List.of(stream));
    for (int index = 0; index < partitionCount; index++) {
      AggregatorContext context = recordings.drawContext(new KeyPartition(index, partitionCount));
      LiveAggregator.Listener listener = createListener(context, List.of(stream));
      PastSteps.computeSteps(
          context,
          demands,
          series -> windowBar - requireNonNull(demands.get(series)).horizon(),
          recordings.drawRecordings(),
          time,
          recordings.random().nextBoolean() ? Long.MAX_VALUE : recordings.random().nextLong(100),
          listener);
    }
    streams.add(stream);
    restartPartitions();
    return stream;
  }

  /** {@code history} has the bars of {@code firstWindow}, whose as-of time is the feed's. */
  LiveStream addStream(Plan plan, StateCursor states, long firstWindow, BarSource history) {
    long windowBar = plan.getSchedule().getLastBarOfWindow(firstWindow);
    streams.add(
        createStream(plan, states, new LiveBarSource(plan, history, windowBar), windowBar + 1));
    restartPartitions();
    return streams.getLast();
  }

  void removeStream(LiveStream stream) {
    streams.remove(stream);
    if (recordings.random().nextBoolean()) {
      restartPartitions();
    }
  }

  /** Continues a partition with a new aggregator and new slots, as on another worker. */
  void movePartition() {
    int index = recordings.random().nextInt(partitionCount);
    aggregators.set(index, startPartition(index));
  }

  void updateRecordings() {
    aggregators.forEach(each -> recordings.drawRecordings().forEach(each::updateRecording));
  }

  void advanceTo(long frontier) {
    time = Math.max(time, frontier);
    for (LiveAggregator aggregator : aggregators) {
      aggregator.advanceTo(time);
      aggregator.trimMemory();
    }
  }

  private LiveStream createStream(
      Plan plan, StateCursor states, LiveBarSource source, long nextStep) {
    Schedule schedule = plan.getSchedule();
    StepEvaluator.StepProvider provider =
        (step, _) -> advanceTo(schedule.getBarEnd(step) + schedule.getDelay());
    return new LiveStream(
        plan, source, new StepEvaluator(plan, source, states, nextStep, provider));
  }

  private void restartPartitions() {
    aggregators.clear();
    IntStream.range(0, partitionCount).mapToObj(this::startPartition).forEach(aggregators::add);
  }

  private LiveAggregator startPartition(int index) {
    AggregatorContext context = recordings.drawContext(new KeyPartition(index, partitionCount));
    return new LiveAggregator(
        context,
        mergeDemands(streams),
        recordings.drawRecordings(),
        time,
        createListener(context, streams));
  }

  private static Map<Series, Demand> mergeDemands(List<LiveStream> readers) {
    Map<Series, Demand> merged = new LinkedHashMap<>();
    for (LiveStream stream : readers) {
      List<Demand> demands = Demand.listDemands(stream.plan);
      for (int index = 0; index < demands.size(); index++) {
        merged.merge(Series.of(stream.plan, index, true), demands.get(index), Demand::merge);
      }
    }
    return merged;
  }

  private LiveAggregator.Listener createListener(
      AggregatorContext context, List<LiveStream> readers) {
    return (series, update) -> {
      int[] slots =
          Arrays.stream(context.keys().listKeys()).mapToInt(streamKeys::resolveSlot).toArray();
      BarUpdate decoded = BarUpdate.decode(update.encode(), slots);
      for (LiveStream stream : readers) {
        for (int index = 0; index < stream.plan.getAggregates().size(); index++) {
          if (Series.of(stream.plan, index, true).equals(series)) {
            stream.source.addUpdate(index, decoded, streamKeys.listKeys());
          }
        }
      }
    };
  }
}
