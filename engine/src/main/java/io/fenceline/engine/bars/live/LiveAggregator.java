package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Stage 1 for live streams and replay. It has the record versions that are known at one time, and
 * moves that time forward, computing each step whose as-of time it passes.
 *
 * <p>Its series are fixed: for others, start another aggregator at any time. Only recent records
 * are in memory, so that costs the same at any time of day. A dataset name must mean one dataset to
 * all series. After an exception it must be discarded. Not thread-safe.
 */
public final class LiveAggregator {
  /** Pages are freed when they have grown by this fraction: between steps, and during one. */
  private static final double IDLE_TRIM_FRACTION = 0.2;

  private static final double URGENT_TRIM_FRACTION = 1;
  private static final int URGENT_TRIM_PAGE_COUNT = 1024;

  /** Fewer keys and new rows than this many parts are folded faster than other threads wake up. */
  private static final int MIN_PARALLEL_PART_COUNT = 8;

  /**
   * Receives the steps of each series in order, on the thread that advances. A step whose revisions
   * the context's {@link HeapReserver} has refused has none, and its {@link BarUpdate#getMinBar} is
   * the step itself.
   */
  @FunctionalInterface
  public interface Listener {
    void addUpdate(Series series, BarUpdate update);

    /** Reports an error of the user's in a scan, which has stopped. The others continue. */
    default void failSeries(List<Series> group, FencelineException cause) {
      throw cause;
    }
  }

  private record QueuedSegment(LiveDataset dataset, long minKnownTime, Supplier<Segment> loader) {}

  private final Map<Series, Demand> demands;
  private final AggregatorViews views;
  private final Listener listener;
  private final List<LiveScan> scans = new ArrayList<>();
  private final PriorityQueue<QueuedSegment> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedSegment::minKnownTime));
  private long time;

  /**
   * Loads an aggregator as of {@code startTime}, and appends the later rows of the recordings.
   *
   * @param recordings by dataset name, with at least every row that is known by {@code startTime}
   */
  public LiveAggregator(
      AggregatorContext context,
      Map<Series, Demand> demands,
      Map<String, Recording> recordings,
      long startTime,
      Listener listener) {
    this.demands = demands;
    this.listener = listener;
    time = startTime;
    views = AggregatorViews.loadViews(context, demands, this::findOldestBar, recordings, startTime);
    for (List<Series> group : Series.groupByScan(demands)) {
      boolean isAllKeys = requireNonNull(demands.get(group.getFirst())).keys() == null;
      int shardCount = isAllKeys ? context.shardCount() : 1;
      for (int index = 0; index < shardCount; index++) {
        var scan = new LiveScan(group, demands, index, shardCount, startTime, views);
        scans.add(scan);
        group
            .getFirst()
            .findReaches()
            .forEach((input, reach) -> views.getDataset(input).addScan(scan, reach));
      }
    }
    // The datasets of a scan both mark its changes, so they cannot be prepared in parallel.
    views.datasets().values().forEach(LiveDataset::prepareScans);
    views.endReads();
    recordings.forEach((name, each) -> each.segments().forEach(segment -> append(name, segment)));
  }

  /** Returns the as-of time of the views. */
  public long getTime() {
    return time;
  }

  /** Queues a segment, in any order. Its rows known by {@link #getTime} are ignored. */
  public void append(String datasetName, Segment segment) {
    enqueueSegment(datasetName, segment.getStatistics(), () -> segment);
  }

  /** Queues a segment that is loaded only when its first row becomes known. */
  public void append(String datasetName, SegmentRef segment) {
    enqueueSegment(datasetName, segment.statistics(), () -> views.context().loader().load(segment));
  }

  /**
   * Replaces a dataset's recording by a later one, whose archived rows then need no memory. Its
   * rows must still be appended.
   */
  public void updateRecording(String datasetName, Recording recording) {
    LiveDataset dataset = views.datasets().get(datasetName);
    if (dataset != null) {
      dataset.updateRecording(recording);
    }
  }

  /**
   * Applies the rows known by {@code frontier}, and passes the steps up to it to the listener.
   * Every such row of every dataset must have been appended.
   */
  public void advanceTo(long frontier) {
    while (time < frontier) {
      long nextTime = frontier;
      for (LiveScan scan : scans) {
        nextTime = Math.min(nextTime, scan.getNextAsOfTime());
      }
      applyRowsThrough(nextTime);
      runDueScans();
    }
  }

  /** Frees old records now, which otherwise happens later and delays a step. */
  public void trimMemory() {
    views.datasets().values().forEach(dataset -> dataset.trimIfGrown(IDLE_TRIM_FRACTION, 0));
  }

  /** Passes the steps within each horizon before the next one to the listener. */
  void computePastSteps(PastSteps steps) {
    Series.groupByScan(demands)
        .forEach(group -> steps.computeSteps(group, this::findOldestBar, listener));
  }

  AggregatorViews getViews() {
    return views;
  }

  private long findOldestBar(Series series) {
    return series.findNextStep(time) - requireNonNull(demands.get(series)).horizon();
  }

  /** Moves the time to {@code nextTime}, which is at most the next as-of time of any scan. */
  private void applyRowsThrough(long nextTime) {
    for (LiveDataset dataset : views.datasets().values()) {
      dataset.startAdvance(nextTime);
      dataset.trimIfGrown(URGENT_TRIM_FRACTION, URGENT_TRIM_PAGE_COUNT);
    }
    while (!queue.isEmpty() && queue.element().minKnownTime <= nextTime) {
      QueuedSegment next = queue.remove();
      next.dataset.addSegment(next.loader.get(), nextTime);
    }
    time = nextTime;
    views.datasets().values().forEach(dataset -> dataset.getView().setTime(nextTime));
  }

  private void runDueScans() {
    Map<LiveScan, List<BarUpdateBuilder>> updates = new ConcurrentHashMap<>();
    Map<LiveScan, FencelineException> failures = new ConcurrentHashMap<>();
    List<Runnable> tasks = new ArrayList<>();
    for (LiveScan scan : scans) {
      if (scan.getNextAsOfTime() <= time) {
        tasks.add(() -> runScan(scan, () -> updates.put(scan, scan.computeStep()), failures));
      } else if (scan.isPreparationDue(time)) {
        tasks.add(() -> runScan(scan, () -> scan.prepareStep(time), failures));
      }
    }
    if (tasks.isEmpty()) {
      return;
    }
    long size =
        views.context().keys().getSlotCount()
            + views.datasets().values().stream().mapToLong(LiveDataset::takeAppliedRowCount).sum();
    try {
      if (size < (long) MIN_PARALLEL_PART_COUNT * views.context().partRowCount()) {
        tasks.forEach(Runnable::run);
      } else {
        views.context().taskRunner().accept(tasks);
      }
    } finally {
      views.endReads();
    }
    failures.forEach((scan, cause) -> stopScans(scan.getGroup(), cause));
    Map<Series, BarUpdateBuilder> merged = new LinkedHashMap<>();
    for (LiveScan scan : scans) {
      List<BarUpdateBuilder> shardUpdates = updates.getOrDefault(scan, List.of());
      for (int index = 0; index < shardUpdates.size(); index++) {
        BarUpdateBuilder first =
            merged.putIfAbsent(scan.getGroup().get(index), shardUpdates.get(index));
        if (first != null) {
          first.addCells(shardUpdates.get(index));
        }
      }
    }
    merged.forEach((series, update) ->
        listener.addUpdate(series, update.buildUpdate(series, views.strings())));
    updates.keySet().forEach(LiveScan::releaseRevisions);
  }

  private static void runScan(
      LiveScan scan, Runnable work, Map<LiveScan, FencelineException> failures) {
    try {
      work.run();
    } catch (FencelineException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.USER) {
        throw e;
      }
      failures.put(scan, e);
    }
  }

  private void stopScans(List<Series> group, FencelineException cause) {
    for (LiveScan scan : scans.stream().filter(each -> each.getGroup().equals(group)).toList()) {
      scans.remove(scan);
      scan.releaseRevisions();
      views.datasets().values().forEach(dataset -> dataset.removeScan(scan));
    }
    listener.failSeries(group, cause);
  }

  private void enqueueSegment(
      String datasetName, SegmentStatistics statistics, Supplier<Segment> segment) {
    LiveDataset dataset = views.datasets().get(datasetName);
    if (dataset != null && statistics.maxKnownTime() > time) {
      queue.add(new QueuedSegment(dataset, statistics.minKnownTime(), segment));
    }
  }
}
