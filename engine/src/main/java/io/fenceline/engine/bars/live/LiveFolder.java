package io.fenceline.engine.bars.live;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.live.DatasetView.Coverage;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.SegmentAllocator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stage 1 for live streams and replay. It keeps the record versions that are known at one time, and
 * moves that time forward, computing each step whose as-of time it passes.
 *
 * <p>Subscribers share the views, and equal aggregates are computed once. A view holds only the
 * columns and event times that a lookback can read, so memory does not grow with time, however late
 * revisions are. A dataset name must mean one dataset to all subscribers. Not thread-safe.
 */
public final class LiveFolder {
  private record QueuedSegment(String datasetName, long minKnownTime, Supplier<Segment> loader) {}

  private final SegmentLoader loader;
  private final SegmentAllocator allocator;
  private final FolderKeys keys = new FolderKeys();
  private final StringDictionary strings = new StringDictionary();
  private final Map<String, LiveDataset> datasets = new HashMap<>();
  private final ScanRoutes scans;
  private final PriorityQueue<QueuedSegment> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedSegment::minKnownTime));
  private long time;

  /**
   * Creates a folder as of {@code startTime}.
   *
   * @param allocator provides the views' memory a few megabytes at a time, which must stay valid
   *     while it is reachable
   * @param taskRunner runs independent tasks, possibly in parallel, and returns when all have ended
   */
  public LiveFolder(
      long startTime,
      SegmentLoader loader,
      SegmentAllocator allocator,
      Consumer<List<Runnable>> taskRunner) {
    this.time = startTime;
    this.loader = loader;
    this.allocator = allocator;
    var views = new FolderViews(input -> getDataset(input.name()), keys, strings);
    scans = new ScanRoutes(views, taskRunner);
  }

  /** Creates a folder that uses only the calling thread. */
  public LiveFolder(long startTime, SegmentLoader loader, SegmentAllocator allocator) {
    this(startTime, loader, allocator, tasks -> tasks.forEach(Runnable::run));
  }

  /** Returns the memory of a version in a lookback that reads {@code columnCount} columns. */
  public static int getVersionByteCount(int columnCount) {
    return Long.BYTES * (PagePool.FIRST_VALUE + columnCount);
  }

  /** Returns the start time from which a folder's first step is the last that a window reads. */
  public static long findStartTime(Schedule schedule, long window) {
    return schedule.getBarStart(schedule.getLastBarOfWindow(window)) + schedule.getDelay();
  }

  /** Returns the first step of {@code schedule} whose as-of time is after {@code time}. */
  public static long findNextStep(Schedule schedule, long time) {
    return Math.max(
        schedule.getFirstBar(),
        schedule.findBar(Schedule.subtractSaturating(time, schedule.getDelay()) + 1));
  }

  /** Returns the as-of time of the views. */
  public long getTime() {
    return time;
  }

  /** Tells whether {@link #subscribe} would need no segment. */
  public boolean hasLookback(Plan plan, long firstWindow) {
    return findMissingCoverages(plan, firstWindow).isEmpty();
  }

  /**
   * Subscribes to the steps that the windows from {@code firstWindow} on read. Those up to {@link
   * #getTime} are computed at once. A failure does not affect the other subscribers.
   *
   * @param manifests by dataset name, at least every segment with a row known by {@link #getTime}.
   *     They are read only if a view lacks something. Their later rows must still be appended
   */
  public LiveBarSource subscribe(
      Plan plan, long firstWindow, Map<String, List<SegmentRef>> manifests) {
    var source = new LiveBarSource(plan, findNextStep(plan.getSchedule(), time));
    findMissingCoverages(plan, firstWindow)
        .forEach((name, coverage) ->
            getDataset(name)
                .extendView(coverage, time, manifests.getOrDefault(name, List.of()), loader));
    scans.publishPastSteps(source, plan, firstWindow);
    scans.addRoutes(source, plan, time);
    return source;
  }

  public void unsubscribe(LiveBarSource source) {
    scans.removeRoutes(source, time);
  }

  /** Queues a segment, in any order. Its rows known by {@link #getTime} are ignored. */
  public void append(String datasetName, Segment segment) {
    enqueueSegment(datasetName, segment.getStatistics(), () -> segment);
  }

  /** Queues a segment that is loaded only when its first row becomes known. */
  public void append(String datasetName, SegmentRef segment) {
    enqueueSegment(datasetName, segment.statistics(), () -> loader.load(segment));
  }

  /**
   * Applies the rows known by {@code frontier}, and queues the steps up to it at the subscribers.
   * Every such row of every dataset must have been appended. The caller bounds the queues, by not
   * advancing far ahead of a subscriber. After an exception the folder must be discarded.
   */
  public void advanceTo(long frontier) {
    while (time < frontier) {
      long nextTime = Math.min(frontier, scans.findNextAsOfTime());
      for (LiveDataset dataset : datasets.values()) {
        dataset.getView().getPool().checkUndamaged();
        dataset.updateBounds(time);
        dataset.applyPendingRows(nextTime);
      }
      while (!queue.isEmpty() && queue.element().minKnownTime <= nextTime) {
        QueuedSegment next = queue.remove();
        getDataset(next.datasetName).addSegment(next.loader.get(), time, nextTime);
      }
      scans.runDueScans(time, nextTime);
      time = nextTime;
    }
  }

  /** Returns, for each dataset whose view lacks some of it, what a subscriber reads. */
  private Map<String, Coverage> findMissingCoverages(Plan plan, long firstWindow) {
    Schedule schedule = plan.getSchedule();
    long firstStep =
        Math.min(schedule.getLastBarOfWindow(firstWindow), findNextStep(schedule, time));
    Map<String, Coverage> coverages = new HashMap<>();
    for (Node.Aggregate aggregate : plan.getAggregates()) {
      var usage = new InputUsage(List.of(aggregate));
      long firstBar = firstStep - InputUsage.findLookbackBars(plan, List.of(aggregate));
      for (Map.Entry<Input, Long> reach : usage.getReaches().entrySet()) {
        Input input = reach.getKey();
        long expiryTime = LiveScan.findExpiryTime(schedule, firstBar, reach.getValue());
        var coverage = Coverage.of(input, expiryTime, usage.getColumnNames(input));
        coverages.merge(input.name(), coverage, Coverage::extend);
      }
    }
    coverages.entrySet().removeIf(entry -> getDataset(entry.getKey()).covers(entry.getValue()));
    return coverages;
  }

  private void enqueueSegment(
      String datasetName, SegmentStatistics statistics, Supplier<Segment> segment) {
    if (statistics.maxKnownTime() > time) {
      queue.add(new QueuedSegment(datasetName, statistics.minKnownTime(), segment));
    }
  }

  private LiveDataset getDataset(String name) {
    return datasets.computeIfAbsent(name, _ -> new LiveDataset(name, keys, strings, allocator));
  }
}
