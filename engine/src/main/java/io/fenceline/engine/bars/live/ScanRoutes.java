package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The scans of a {@link LiveFolder}, and the subscribers of their aggregates. Not thread-safe. */
final class ScanRoutes {
  /** Routes the aggregate {@code scanIndex} of a scan to a subscriber. */
  private record Route(
      int scanIndex,
      LiveBarSource source,
      int aggregateIndex,
      int lookbackBars,
      KeySelection selection) {}

  private final FolderViews views;
  private final Consumer<List<Runnable>> taskRunner;
  private final Map<LiveScan, List<Route>> routesByScan = new LinkedHashMap<>();
  private String[] publishedKeys = {};
  private String[] publishedStrings = {};

  ScanRoutes(FolderViews views, Consumer<List<Runnable>> taskRunner) {
    this.taskRunner = taskRunner;
    this.views = views;
  }

  /** Publishes the steps before the source's first that the windows from firstWindow on read. */
  void publishPastSteps(LiveBarSource source, Plan plan, long firstWindow) {
    Schedule schedule = plan.getSchedule();
    var pastSteps = new PastSteps(views);
    for (List<Node.Aggregate> group : InputUsage.groupByScan(plan.getAggregates())) {
      long firstBar =
          schedule.getLastBarOfWindow(firstWindow) - InputUsage.findLookbackBars(plan, group);
      List<List<BarUpdate>> updates =
          pastSteps.computeSteps(
              group, schedule, Math.max(schedule.getFirstBar(), firstBar), source.getFirstStep());
      updatePublishedCodes();
      for (int index = 0; index < group.size(); index++) {
        int aggregateIndex = plan.getAggregates().indexOf(group.get(index));
        updates.get(index).forEach(update -> publishUpdate(source, aggregateIndex, update));
      }
    }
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
        .forEach(group -> startScan(group, schedule, source.getFirstStep()));
    for (int index = 0; index < aggregates.size(); index++) {
      Node.Aggregate aggregate = shared.get(index);
      var entry = findScan(aggregate, schedule).orElseThrow();
      int scanIndex = entry.getKey().findAggregate(aggregate, schedule);
      int lookbackBars = InputUsage.findLookbackBars(plan, List.of(aggregates.get(index)));
      KeySelection selection = views.keys().selectKeys(aggregates.get(index).input().keys());
      entry.getValue().add(new Route(scanIndex, source, index, lookbackBars, selection));
    }
    updateScans(time);
  }

  void removeRoutes(LiveBarSource source, long time) {
    routesByScan.values().forEach(routes -> routes.removeIf(route -> route.source.equals(source)));
    updateScans(time);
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
    updatePublishedCodes();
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
    List<Function<KeySelection, BarUpdate>> selectors =
        scan.computeStep().stream()
            .map(update -> update.createSelector(publishedKeys.length))
            .toList();
    for (Route route : routes) {
      publishUpdate(
          route.source,
          route.aggregateIndex,
          selectors.get(route.scanIndex).apply(route.selection));
    }
  }

  private void updatePublishedCodes() {
    if (publishedKeys.length != views.keys().getSlotCount()) {
      publishedKeys = views.keys().listKeys();
    }
    if (publishedStrings.length != views.strings().size()) {
      publishedStrings = views.strings().toArray();
    }
  }

  private void publishUpdate(LiveBarSource source, int aggregateIndex, BarUpdate update) {
    source.publish(
        new LiveBarSource.Publication(aggregateIndex, update, publishedKeys, publishedStrings));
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
