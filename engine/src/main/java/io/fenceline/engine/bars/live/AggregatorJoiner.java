package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.live.DatasetView.Coverage;
import io.fenceline.engine.bars.live.ViewLoader.Recording;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Adds subscribers to a {@link LiveAggregator} while it advances. A join loads missing records
 * without the aggregator's lock, and does the rest in short slices. Thread-safe.
 *
 * @param aggregatorTime returns the as-of time of the views
 */
record AggregatorJoiner(
    AggregatorViews views, ScanRoutes scans, AggregatorLock lock, LongSupplier aggregatorTime) {
  boolean hasLookback(Plan plan, long firstWindow) {
    return findCoverages(plan, firstWindow).entrySet().stream()
        .allMatch(entry -> isCovered(entry.getKey(), entry.getValue()));
  }

  /** Implements {@link LiveAggregator#subscribe}. {@code recordings} takes a dataset's name. */
  LiveBarSource joinAggregator(
      Plan plan, long firstWindow, Function<String, Recording> recordings) {
    Map<LiveDataset, Coverage> coverages = findCoverages(plan, firstWindow);
    var source = new LiveBarSource(plan);
    lock.runSlice(() -> coverages.forEach(LiveDataset::retainRows));
    try {
      coverages.forEach((dataset, coverage) ->
          extendView(dataset, coverage, recordings.apply(dataset.getName())));
      lock.runSlice(() -> scans.addRoutes(source, plan, aggregatorTime.getAsLong()));
      boolean isStarted;
      do {
        isStarted = lock.callSlice(() -> tryStartSource(source, plan.getSchedule()));
      } while (!isStarted);
      new PastSteps(views, lock, plan, source).publishSteps(firstWindow);
      return source;
    } catch (RuntimeException | Error e) {
      lock.runUpdate(() -> scans.removeRoutes(source, aggregatorTime.getAsLong()));
      throw e;
    } finally {
      lock.runUpdate(() -> coverages.forEach(LiveDataset::releaseRows));
    }
  }

  /** Returns what a subscriber reads of each dataset. */
  private Map<LiveDataset, Coverage> findCoverages(Plan plan, long firstWindow) {
    Schedule schedule = plan.getSchedule();
    long nextStep = LiveAggregator.findNextStep(schedule, aggregatorTime.getAsLong());
    long firstStep = Math.min(schedule.getLastBarOfWindow(firstWindow), nextStep);
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    Map<LiveDataset, Coverage> coverages = new LinkedHashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      var usage = new InputUsage(List.of(aggregate));
      long firstBar = firstStep - lookbacks.applyAsInt(aggregate);
      for (Map.Entry<Input, Long> reach : usage.getReaches().entrySet()) {
        Input input = reach.getKey();
        long expiryTime = LiveScan.findExpiryTime(schedule, firstBar, reach.getValue());
        var coverage = Coverage.of(input, expiryTime, usage.getColumnNames(input));
        coverages.merge(views.datasets().apply(input), coverage, Coverage::extend);
      }
    }
    return coverages;
  }

  private boolean isCovered(LiveDataset dataset, Coverage coverage) {
    return lock.callSlice(() -> dataset.covers(coverage));
  }

  private void extendView(LiveDataset dataset, Coverage coverage, Recording recording) {
    if (isCovered(dataset, coverage)) {
      return;
    }
    // A dataset loads one view at a time, and the previous load often covers this join too.
    synchronized (dataset) {
      if (!isCovered(dataset, coverage)) {
        ViewLoader loader =
            lock.callSlice(
                () -> dataset.startLoad(coverage, recording, aggregatorTime.getAsLong()));
        try {
          loader.loadBacklog();
          lock.runSlice(
              () -> dataset.replaceView(loader.loadBacklog(), aggregatorTime.getAsLong()));
        } finally {
          lock.runUpdate(dataset::endLoad);
        }
      }
    }
  }

  /** The scans' next step is complete for a new subscriber only once they have marked its keys. */
  private boolean tryStartSource(LiveBarSource source, Schedule schedule) {
    if (scans.markMissedChanges(source)) {
      return false;
    }
    source.startAtStep(LiveAggregator.findNextStep(schedule, aggregatorTime.getAsLong()));
    return true;
  }
}
