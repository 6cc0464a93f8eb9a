package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The views and scans of a {@link LiveFolder} for a share of its keys. Not thread-safe. */
final class FolderShard {
  /** Buffered rows are applied once they span this many times the time left in the step. */
  private static final int FLUSH_RATIO = 4;

  /** Routes the aggregate {@code scanIndex} of a scan to a subscriber. */
  private record Route(int scanIndex, LiveBarSource source, int aggregateIndex, int lookbackBars) {
    long findOldestBar(long step) {
      return source.findOldestBar(step, lookbackBars);
    }
  }

  private final SegmentLoader loader;
  private final SegmentAllocator allocator;
  private final int shardIndex;
  private final ShardKeys keys;
  private final StringDictionary strings = new StringDictionary();
  private final Map<String, LiveDataset> datasets = new HashMap<>();
  private final Map<LiveScan, List<Route>> routesByScan = new LinkedHashMap<>();
  private String[] publishedKeys = {};
  private String[] publishedStrings = {};
  private long time;
  private long flushedTime;

  FolderShard(
      int shardIndex,
      int shardCount,
      long startTime,
      SegmentLoader loader,
      SegmentAllocator allocator) {
    this.shardIndex = shardIndex;
    this.keys = new ShardKeys(shardIndex, shardCount);
    this.time = startTime;
    this.flushedTime = startTime;
    this.loader = loader;
    this.allocator = allocator;
  }

  void subscribe(LiveBarSource source, Plan plan, Map<String, List<SegmentRef>> manifests) {
    Schedule schedule = plan.getSchedule();
    long firstStep = source.getFirstStep();
    extendViews(plan, source, manifests);
    List<Node.Aggregate> aggregates = plan.getAggregates();
    List<Node.Aggregate> missing =
        aggregates.stream().filter(each -> findScan(each, schedule).isEmpty()).toList();
    InputUsage.groupByScan(missing).forEach(group -> startScan(group, schedule, firstStep));
    for (int index = 0; index < aggregates.size(); index++) {
      Node.Aggregate aggregate = aggregates.get(index);
      var entry = findScan(aggregate, schedule).orElseThrow();
      int scanIndex = entry.getKey().findAggregate(aggregate, schedule.getDelay());
      int lookbackBars = InputUsage.findLookbackBars(plan, List.of(aggregate));
      entry.getValue().add(new Route(scanIndex, source, index, lookbackBars));
    }
    updateScans();
  }

  void unsubscribe(LiveBarSource source) {
    routesByScan.values().forEach(routes -> routes.removeIf(route -> route.source.equals(source)));
    updateScans();
  }

  void addSegment(String datasetName, Segment segment) {
    getDataset(datasetName).addSegment(segment, time);
  }

  long findNextAsOfTime() {
    return routesByScan.keySet().stream()
        .mapToLong(LiveScan::getNextAsOfTime)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Moves the views to {@code nextTime}, which is not after the next as-of time. */
  void advanceTo(long nextTime) {
    datasets.values().forEach(dataset -> dataset.applyRows(nextTime));
    time = nextTime;
    flushBeforeAsOfTime();
    routesByScan.forEach(this::publishDueStep);
  }

  /** Flushes at shrinking intervals, so that few buffered rows remain when the step closes. */
  private void flushBeforeAsOfTime() {
    if (findNextAsOfTime() <= time + (time / FLUSH_RATIO - flushedTime / FLUSH_RATIO)) {
      routesByScan.keySet().forEach(LiveScan::flushViews);
      flushedTime = time;
    }
  }

  private void publishDueStep(LiveScan scan, List<Route> routes) {
    if (scan.getNextAsOfTime() > time) {
      return;
    }
    BarUpdate[] updates = scan.computeStep();
    if (publishedKeys.length != keys.getSlotCount() || publishedStrings.length != strings.size()) {
      publishedKeys = keys.listKeys();
      publishedStrings = strings.toArray();
    }
    for (Route route : routes) {
      route.source.publish(
          new LiveBarSource.Publication(
              shardIndex,
              route.aggregateIndex,
              updates[route.scanIndex],
              publishedKeys,
              publishedStrings));
    }
  }

  private void extendViews(
      Plan plan, LiveBarSource source, Map<String, List<SegmentRef>> manifests) {
    Map<String, DatasetView.Coverage> coverages = new HashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      var usage = new InputUsage(List.of(aggregate));
      long firstBar =
          source.findOldestBar(
              source.getFirstStep(), InputUsage.findLookbackBars(plan, List.of(aggregate)));
      for (Map.Entry<Input, Long> reach : usage.getReaches().entrySet()) {
        Input input = reach.getKey();
        long expiryTime = LiveScan.findExpiryTime(plan.getSchedule(), firstBar, reach.getValue());
        var coverage = DatasetView.Coverage.of(input, expiryTime, usage.getColumnNames(input));
        coverages.merge(input.name(), coverage, DatasetView.Coverage::extend);
      }
    }
    coverages.forEach((name, coverage) ->
        getDataset(name)
            .extendView(coverage, time, manifests.getOrDefault(name, List.of()), loader));
  }

  private void startScan(List<Node.Aggregate> aggregates, Schedule schedule, long firstStep) {
    var scan =
        new LiveScan(
            aggregates, schedule, firstStep, input -> getDataset(input.name()), keys, strings);
    routesByScan.put(scan, new ArrayList<>());
    scan.getInputs().forEach(dataset -> dataset.addReader(scan));
  }

  /** Gives each scan the longest lookback of its subscribers, and stops a scan that has none. */
  private void updateScans() {
    routesByScan.forEach((scan, routes) -> {
      if (routes.isEmpty()) {
        scan.getInputs().forEach(dataset -> dataset.removeReader(scan));
      } else {
        List<Route> current = List.copyOf(routes);
        scan.setOldestBar(step ->
            current.stream().mapToLong(route -> route.findOldestBar(step)).min().orElseThrow());
      }
    });
    routesByScan.values().removeIf(List::isEmpty);
  }

  private Optional<Map.Entry<LiveScan, List<Route>>> findScan(
      Node.Aggregate aggregate, Schedule schedule) {
    return routesByScan.entrySet().stream()
        .filter(entry -> entry.getKey().findAggregate(aggregate, schedule.getDelay()) >= 0)
        .findFirst();
  }

  private LiveDataset getDataset(String name) {
    return datasets.computeIfAbsent(name, _ -> new LiveDataset(name, keys, strings, allocator));
  }
}
