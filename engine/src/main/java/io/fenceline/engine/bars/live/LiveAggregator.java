package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.live.ViewLoader.Recording;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.SegmentAllocator;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Stage 1 for live streams and replay. It keeps the record versions that are known at one time, and
 * moves that time forward, computing each step whose as-of time it passes.
 *
 * <p>Subscribers share the views, and equal aggregates are computed once. A view holds only the
 * columns and event times that a lookback can read, so memory does not grow with time, however late
 * revisions are. A dataset name must mean one dataset to all subscribers.
 *
 * <p>One thread appends and advances. Other threads may subscribe and unsubscribe meanwhile.
 */
public final class LiveAggregator {
  private static final long MAX_STRING_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 4;

  private record QueuedSegment(String datasetName, long minKnownTime, Supplier<Segment> loader) {}

  private final SegmentLoader loader;
  private final SegmentAllocator allocator;
  private final AggregatorKeys keys = new AggregatorKeys();
  private final AggregatorStrings strings = new AggregatorStrings(MAX_STRING_BYTE_COUNT);
  private final AggregatorLock lock = new AggregatorLock();
  private final Map<String, LiveDataset> datasets = new ConcurrentHashMap<>();
  private final ScanRoutes scans;
  private final AggregatorJoiner joiner;
  private final PriorityQueue<QueuedSegment> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedSegment::minKnownTime));
  private volatile long time;

  /**
   * Creates an aggregator as of {@code startTime}.
   *
   * @param allocator provides the views' memory to the advancing and the subscribing threads, a few
   *     megabytes at a time, which must stay valid while it is reachable
   * @param taskRunner runs independent tasks, possibly in parallel, and returns when all have ended
   */
  public LiveAggregator(
      long startTime,
      SegmentLoader loader,
      SegmentAllocator allocator,
      Consumer<List<Runnable>> taskRunner) {
    this.time = startTime;
    this.loader = loader;
    this.allocator = allocator;
    var views = new AggregatorViews(input -> getDataset(input.name()), keys, strings);
    scans = new ScanRoutes(views, taskRunner);
    joiner = new AggregatorJoiner(views, scans, lock, this::getTime);
  }

  /** Creates an aggregator that uses only the calling thread. */
  public LiveAggregator(long startTime, SegmentLoader loader, SegmentAllocator allocator) {
    this(startTime, loader, allocator, tasks -> tasks.forEach(Runnable::run));
  }

  /** Returns the memory of a version in a lookback that reads {@code columnCount} columns. */
  public static int getVersionByteCount(int columnCount) {
    return Long.BYTES * (PagePool.FIRST_VALUE + columnCount);
  }

  /**
   * Returns the start time from which an aggregator's first step is the last that a window reads.
   */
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
    return joiner.hasLookback(plan, firstWindow);
  }

  /**
   * Subscribes to the steps that the windows from {@code firstWindow} on read. The calling thread
   * computes those before {@link LiveBarSource#getFirstStep}. A failure does not affect the other
   * subscribers, unless it shows that a view is damaged.
   *
   * @param manifests returns, by dataset name, at least every segment with a row known by the given
   *     time. It is called only if a view lacks something. Later rows must still be appended
   */
  public LiveBarSource subscribe(
      Plan plan, long firstWindow, LongFunction<Map<String, List<SegmentRef>>> manifests) {
    return joiner.joinAggregator(
        plan,
        firstWindow,
        name ->
            new Recording(
                knownTime -> manifests.apply(knownTime).getOrDefault(name, List.of()), loader));
  }

  /** Subscribes with {@code manifests} that are complete for as long as the call lasts. */
  public LiveBarSource subscribe(
      Plan plan, long firstWindow, Map<String, List<SegmentRef>> manifests) {
    return subscribe(plan, firstWindow, _ -> manifests);
  }

  public void unsubscribe(LiveBarSource source) {
    lock.runUpdate(() -> scans.removeRoutes(source, time));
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
   * advancing far ahead of a subscriber. After an exception the aggregator must be discarded.
   */
  public void advanceTo(long frontier) {
    while (time < frontier) {
      lock.runUpdate(() -> applyRowsThrough(Math.min(frontier, scans.findNextAsOfTime())));
    }
  }

  /** Moves the time to {@code nextTime}, which is at most the next as-of time of any scan. */
  private void applyRowsThrough(long nextTime) {
    for (LiveDataset dataset : datasets.values()) {
      dataset.getView().getPool().checkUndamaged();
      dataset.updateBounds(time);
      dataset.applyPendingRows(time, nextTime);
    }
    while (!queue.isEmpty() && queue.element().minKnownTime <= nextTime) {
      QueuedSegment next = queue.remove();
      getDataset(next.datasetName).addSegment(next.loader.get(), time, nextTime);
    }
    scans.runDueScans(time, nextTime);
    time = nextTime;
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
