package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.FirstReleaseSeparation;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * An aggregator for one plan alone, as in a replay. It reads no cached bars. The bars before the
 * first step that the plan evaluates are already restated in its source. Not thread-safe.
 */
public final class PrivateAggregator {
  private final Plan plan;
  private final long firstStep;
  private final LiveBarSource source;
  private final LiveAggregator aggregator;
  private final PastSteps pastSteps;
  private final StepMemory memory;

  /** By series, the consecutive bars that were last folded again. */
  private final Map<Series, List<BarUpdate>> firstReleases = new HashMap<>();

  /** Creates an aggregator that reserves no memory. */
  public PrivateAggregator(
      Plan plan, long firstWindow, AggregatorContext context, Map<String, Recording> recordings) {
    this(plan, firstWindow, context, recordings, StepMemory.createDefault(_ -> {}));
  }

  /**
   * Folds the lookback of {@code firstWindow}, before its last bar.
   *
   * @param recordings by dataset name, with at least every row known by {@link #findStartTime}
   */
  public PrivateAggregator(
      Plan plan,
      long firstWindow,
      AggregatorContext context,
      Map<String, Recording> recordings,
      StepMemory memory) {
    this.plan = plan;
    this.memory = memory;
    firstStep = plan.getSchedule().getLastBarOfWindow(firstWindow);
    source = new LiveBarSource(plan);
    List<Demand> planDemands = Demand.listDemands(plan);
    Map<Series, Demand> demands = new LinkedHashMap<>();
    Map<Series, List<Integer>> indexes = new HashMap<>();
    for (int index = 0; index < planDemands.size(); index++) {
      Series series = Series.of(plan, index, false);
      demands.merge(series, planDemands.get(index), Demand::merge);
      indexes.computeIfAbsent(series, _ -> new ArrayList<>()).add(index);
    }
    aggregator =
        new LiveAggregator(
            context,
            demands,
            recordings,
            findStartTime(plan.getSchedule(), firstWindow),
            (series, update) ->
                requireNonNull(indexes.get(series))
                    .forEach(index -> addUpdate(index, series, update, context.keys().listKeys())));
    pastSteps =
        new PastSteps(
            aggregator.getViews(),
            demands,
            memory.getMaxRangeCellCount(demands.size()),
            findRestatedTime());
    aggregator.computePastSteps(pastSteps);
  }

  /**
   * Returns the as-of time of the last step that no evaluator distinguishes from the steps before
   * it. Under a late feed, each of those can revise every cell of the lookback.
   */
  private long findRestatedTime() {
    Schedule schedule = plan.getSchedule();
    long step =
        firstStep - 1 - NodeGraph.findReleaseHistory(FirstReleaseSeparation.of(plan).plan());
    return step < schedule.getFirstBar()
        ? Long.MIN_VALUE
        : schedule.getBarEnd(step) + schedule.getDelay();
  }

  private void addUpdate(int aggregateIndex, Series series, BarUpdate update, String[] keys) {
    long step = update.getStep();
    if (source.getByteCount() < memory.maxByteCount()) {
      source.addUpdate(aggregateIndex, update, keys);
      reserveRevisions();
    } else if (isLastBarOfWindow(step)) {
      // The evaluator reads and releases this step before the next one.
      source.addUpdate(aggregateIndex, update, keys);
    } else {
      source.addRevisions(aggregateIndex, update, keys, () -> loadFirstRelease(series, step));
      reserveRevisions();
    }
  }

  private void reserveRevisions() {
    memory.reserver().accept(Math.max(0, source.getByteCount() - 2 * memory.maxByteCount()));
  }

  private boolean isLastBarOfWindow(long bar) {
    Schedule schedule = plan.getSchedule();
    long window = schedule.findWindowAtOrBefore(schedule.getBarEnd(bar));
    return bar >= firstStep && schedule.getLastBarOfWindow(window) == bar;
  }

  private BarUpdate loadFirstRelease(Series series, long bar) {
    List<BarUpdate> bars = firstReleases.get(series);
    if (bars == null || bar < bars.getFirst().getStep() || bar > bars.getLast().getStep()) {
      bars = pastSteps.computeFirstReleases(series, bar);
      firstReleases.put(series, bars);
    }
    return bars.get((int) (bar - bars.getFirst().getStep()));
  }

  /** Returns the time from which the first step is the last that {@code window} reads. */
  public static long findStartTime(Schedule schedule, long window) {
    return schedule.getBarStart(schedule.getLastBarOfWindow(window)) + schedule.getDelay();
  }

  public LiveAggregator getAggregator() {
    return aggregator;
  }

  public LiveBarSource getSource() {
    return source;
  }

  /** {@code beforeStep} gets each step's as-of time, and appends the rows that the step lacks. */
  public StepEvaluator createEvaluator(StateCursor states, LongConsumer beforeStep) {
    Schedule schedule = plan.getSchedule();
    return new StepEvaluator(
        plan,
        source,
        states,
        firstStep,
        (step, _) -> {
          long asOfTime = schedule.getBarEnd(step) + schedule.getDelay();
          beforeStep.accept(asOfTime);
          aggregator.advanceTo(asOfTime);
          aggregator.trimMemory();
        });
  }
}
