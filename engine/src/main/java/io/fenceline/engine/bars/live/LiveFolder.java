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
import java.util.OptionalInt;

/**
 * Stage 1 for live streams and replay. It keeps the view of its datasets as of one time, and moves
 * that time forward, computing each step whose as-of time it passes.
 *
 * <p>Subscribers share the views, and equal aggregates are computed once. A view holds only the
 * columns and event times that a lookback can read, so memory does not grow with time, however late
 * revisions are. A dataset name must mean one dataset to all subscribers. Not thread-safe.
 */
public final class LiveFolder {
  /** Routes the aggregate {@code scanIndex} of a scan to a subscriber. */
  private record Route(int scanIndex, LiveBarSource source, int aggregateIndex, int lookbackBars) {}

  private final SegmentLoader loader;
  private final SegmentAllocator allocator;
  private final KeySlots keys = new KeySlots();
  private final StringDictionary strings = new StringDictionary();
  private final Map<String, LiveDataset> datasets = new HashMap<>();
  private final Map<LiveScan, List<Route>> routesByScan = new LinkedHashMap<>();
  private String[] publishedKeys = {};
  private String[] publishedStrings = {};
  private long time;

  /**
   * Creates a folder as of {@code startTime}.
   *
   * @param allocator provides the views' memory a few megabytes at a time, which must stay valid
   *     while it is reachable. A record in a lookback takes 32 bytes, and 8 for each column read
   */
  public LiveFolder(long startTime, SegmentLoader loader, SegmentAllocator allocator) {
    this.time = startTime;
    this.loader = loader;
    this.allocator = allocator;
  }

  /** Returns the start time from which a folder provides every step that {@code window} reads. */
  public static long findWarmUpTime(Plan plan, long window) {
    Schedule schedule = plan.getSchedule();
    long firstBar = schedule.getLastBarOfWindow(window) - plan.getLookbackBars();
    return schedule.getBarEnd(Math.max(schedule.getFirstBar(), firstBar)) + schedule.getDelay() - 1;
  }

  /** Returns the as-of time of the views. */
  public long getTime() {
    return time;
  }

  /**
   * Subscribes to the steps of {@code plan} whose as-of time is after {@link #getTime}. If loading
   * a segment fails, the other subscribers are not affected.
   *
   * @param manifests by dataset name, at least every segment with a row known by {@link #getTime}.
   *     They are read only if a view lacks something. Their later rows must still be appended
   */
  public LiveBarSource subscribe(Plan plan, Map<String, List<SegmentRef>> manifests) {
    Schedule schedule = plan.getSchedule();
    long firstStep =
        Math.max(
            schedule.getFirstBar(),
            schedule.findBar(Schedule.subtractSaturating(time, schedule.getDelay()) + 1));
    extendViews(plan, firstStep, manifests);
    List<Node.Aggregate> aggregates = plan.getAggregates();
    List<Node.Aggregate> missing =
        aggregates.stream().filter(each -> findScan(each, schedule).isEmpty()).toList();
    InputUsage.groupByScan(missing).forEach(group -> startScan(group, schedule, firstStep));
    var source = new LiveBarSource(plan, firstStep);
    for (int index = 0; index < aggregates.size(); index++) {
      Node.Aggregate aggregate = aggregates.get(index);
      var entry = findScan(aggregate, schedule).orElseThrow();
      int scanIndex = entry.getKey().findAggregate(aggregate, schedule.getDelay());
      int lookbackBars = InputUsage.findLookbackBars(plan, List.of(aggregate));
      entry.getValue().add(new Route(scanIndex, source, index, lookbackBars));
    }
    updateScans();
    return source;
  }

  public void unsubscribe(LiveBarSource source) {
    routesByScan.values().forEach(routes -> routes.removeIf(route -> route.source.equals(source)));
    updateScans();
  }

  /** Queues a segment, in any order. Its rows known by {@link #getTime} are ignored. */
  public void append(String datasetName, Segment segment) {
    getDataset(datasetName).enqueueSegment(segment.getStatistics(), () -> segment);
  }

  /** Queues a segment that is loaded only when its first row becomes known. */
  public void append(String datasetName, SegmentRef segment) {
    getDataset(datasetName).enqueueSegment(segment.statistics(), () -> loader.load(segment));
  }

  /**
   * Applies the rows known by {@code frontier}, and queues the steps up to it at the subscribers.
   * Every such row of every dataset must have been appended. The caller bounds the queues, by not
   * advancing far ahead of a subscriber. If loading a segment fails, the call can be repeated.
   */
  public void advanceTo(long frontier) {
    while (time < frontier) {
      long nextTime =
          routesByScan.keySet().stream()
              .mapToLong(LiveScan::getNextAsOfTime)
              .reduce(frontier, Math::min);
      datasets.values().forEach(dataset -> dataset.loadSegments(time, nextTime));
      datasets.values().forEach(dataset -> dataset.applyRows(nextTime));
      time = nextTime;
      routesByScan.forEach(this::publishDueStep);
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
              route.aggregateIndex, updates[route.scanIndex], publishedKeys, publishedStrings));
    }
  }

  private void extendViews(Plan plan, long firstStep, Map<String, List<SegmentRef>> manifests) {
    Map<String, DatasetView.Coverage> coverages = new HashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      var usage = new InputUsage(List.of(aggregate));
      long firstBar = firstStep - InputUsage.findLookbackBars(plan, List.of(aggregate));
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
      OptionalInt lookbackBars = routes.stream().mapToInt(Route::lookbackBars).max();
      lookbackBars.ifPresentOrElse(
          scan::setLookbackBars,
          () -> scan.getInputs().forEach(dataset -> dataset.removeReader(scan)));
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
