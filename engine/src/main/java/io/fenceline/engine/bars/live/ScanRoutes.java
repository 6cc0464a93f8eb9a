package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.live.LiveBarSource.Publication;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * The scans of a {@link LiveAggregator}, and the subscribers of their aggregates. Not thread-safe.
 */
final class ScanRoutes {
  /** Routes the aggregate {@code scanIndex} of a scan to a subscriber. */
  private record Route(
      int scanIndex,
      LiveBarSource source,
      int aggregateIndex,
      int lookbackBars,
      KeySelection selection) {}

  private final AggregatorViews views;
  private final Consumer<List<Runnable>> taskRunner;
  private final Map<LiveScan, List<Route>> routesByScan = new LinkedHashMap<>();

  ScanRoutes(AggregatorViews views, Consumer<List<Runnable>> taskRunner) {
    this.taskRunner = taskRunner;
    this.views = views;
  }

  /** Routes the plan's aggregates to {@code source}. The views are as of {@code time}. */
  void addRoutes(LiveBarSource source, Plan plan, long time) {
    Schedule schedule = plan.getSchedule();
    List<Node.Aggregate> aggregates = plan.getAggregates();
    List<Node.Aggregate> shared =
        aggregates.stream().map(SharedAggregates::widenToAllKeys).toList();
    List<Node.Aggregate> missing =
        shared.stream().filter(each -> findScan(each, schedule).isEmpty()).toList();
    InputUsage.groupByScan(missing)
        .forEach(group -> startScan(group, schedule, LiveAggregator.findNextStep(schedule, time)));
    ToIntFunction<Node.Aggregate> lookbacks = InputUsage.indexLookbacks(plan);
    for (int index = 0; index < aggregates.size(); index++) {
      Node.Aggregate aggregate = shared.get(index);
      var entry = findScan(aggregate, schedule).orElseThrow();
      int scanIndex = entry.getKey().findAggregate(aggregate, schedule);
      int lookbackBars = lookbacks.applyAsInt(aggregates.get(index));
      KeySelection selection = views.keys().selectKeys(aggregates.get(index).input().keys());
      entry.getValue().add(new Route(scanIndex, source, index, lookbackBars, selection));
    }
    updateScans(time);
  }

  void removeRoutes(LiveBarSource source, long time) {
    routesByScan.values().forEach(routes -> routes.removeIf(route -> route.source.equals(source)));
    updateScans(time);
  }

  /** Calls {@link LiveScan#markMissedChanges} once, unless no scan of {@code source} needs it. */
  boolean markMissedChanges(LiveBarSource source) {
    for (Map.Entry<LiveScan, List<Route>> entry : routesByScan.entrySet()) {
      if (entry.getKey().hasMissedChanges()
          && entry.getValue().stream().anyMatch(route -> route.source.equals(source))) {
        entry.getKey().markMissedChanges();
        return true;
      }
    }
    return false;
  }

  long findNextAsOfTime() {
    long nextTime = Long.MAX_VALUE;
    for (LiveScan scan : routesByScan.keySet()) {
      nextTime = Math.min(nextTime, scan.getNextAsOfTime());
    }
    return nextTime;
  }

  /** Does the work that became due while the views moved from {@code oldTime} to {@code time}. */
  void runDueScans(long oldTime, long time) {
    List<Runnable> tasks = new ArrayList<>();
    routesByScan.forEach((scan, routes) -> {
      if (scan.getNextAsOfTime() <= time) {
        tasks.add(() -> publishStep(scan, routes));
      } else if (scan.isPreparationDue(oldTime, time)) {
        tasks.add(() -> scan.prepareStep(time));
      }
    });
    taskRunner.accept(tasks);
  }

  private void publishStep(LiveScan scan, List<Route> routes) {
    String[] keys = views.keys().listKeys();
    String[] strings = views.strings().listStrings();
    List<Function<KeySelection, BarUpdate>> selectors =
        scan.computeStep().stream().map(update -> update.createSelector(keys.length)).toList();
    for (Route route : routes) {
      BarUpdate update = selectors.get(route.scanIndex).apply(route.selection);
      route.source.addPublication(new Publication(route.aggregateIndex, update, keys, strings));
    }
  }

  private void startScan(List<Node.Aggregate> aggregates, Schedule schedule, long firstStep) {
    var scan = new LiveScan(aggregates, schedule, firstStep, views);
    routesByScan.put(scan, new ArrayList<>());
    scan.getInputs().forEach(dataset -> dataset.addReader(scan));
  }

  /** Gives each scan the keys and lookbacks of its subscribers, and stops a scan that has none. */
  private void updateScans(long time) {
    routesByScan.forEach((scan, routes) -> {
      if (routes.isEmpty()) {
        scan.getInputs().forEach(dataset -> dataset.removeReader(scan));
      } else {
        scan.setDemand(
            routes.stream().map(Route::selection).reduce(KeySelection.NONE, KeySelection::union),
            routes.stream().mapToInt(Route::lookbackBars).max().orElse(0),
            time);
      }
    });
    routesByScan.values().removeIf(List::isEmpty);
  }

  private Optional<Map.Entry<LiveScan, List<Route>>> findScan(
      Node.Aggregate aggregate, Schedule schedule) {
    return routesByScan.entrySet().stream()
        .filter(entry -> entry.getKey().findAggregate(aggregate, schedule) >= 0)
        .findFirst();
  }
}
