package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stage 1 for live streams and replay. It keeps the view of its datasets as of one time, and moves
 * that time forward, computing each step whose as-of time it passes.
 *
 * <p>Subscribers share the views, and equal aggregates are computed once. A view holds only the
 * columns and event times that a lookback can read, so memory does not grow with time, however late
 * revisions are. A dataset name must mean one dataset to all subscribers. Not thread-safe.
 */
public final class LiveFolder {
  private record QueuedSegment(String datasetName, long minKnownTime, Supplier<Segment> loader) {}

  private final SegmentLoader loader;
  private final Sharding sharding;
  private final List<FolderShard> shards = new ArrayList<>();
  private final PriorityQueue<QueuedSegment> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedSegment::minKnownTime));
  private long time;

  /** Creates a folder that uses only the calling thread. */
  public LiveFolder(long startTime, SegmentLoader loader, SegmentAllocator allocator) {
    this(startTime, loader, allocator, Sharding.NONE);
  }

  /**
   * Creates a folder as of {@code startTime}. Its shards call the loader and allocator
   * concurrently.
   *
   * @param allocator provides the views' memory a few megabytes at a time, which must stay valid
   *     while it is reachable. A record in a lookback takes 32 bytes, and 8 for each column read
   */
  public LiveFolder(
      long startTime, SegmentLoader loader, SegmentAllocator allocator, Sharding sharding) {
    this.time = startTime;
    this.loader = loader;
    this.sharding = sharding;
    for (int index = 0; index < sharding.shardCount(); index++) {
      shards.add(new FolderShard(index, sharding.shardCount(), startTime, loader, allocator));
    }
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
    return addSubscriber(plan, manifests, true);
  }

  /** As {@link #subscribe}, but neither loads nor revises the bars before the first step. */
  public LiveBarSource subscribeForReplay(Plan plan, Map<String, List<SegmentRef>> manifests) {
    return addSubscriber(plan, manifests, false);
  }

  private LiveBarSource addSubscriber(
      Plan plan, Map<String, List<SegmentRef>> manifests, boolean hasHistory) {
    Schedule schedule = plan.getSchedule();
    long firstStep =
        Math.max(
            schedule.getFirstBar(),
            schedule.findBar(Schedule.subtractSaturating(time, schedule.getDelay()) + 1));
    var source = new LiveBarSource(plan, firstStep, hasHistory);
    try {
      runOnShards(shard -> shard.subscribe(source, plan, manifests));
    } catch (RuntimeException e) {
      unsubscribe(source);
      throw e;
    }
    return source;
  }

  public void unsubscribe(LiveBarSource source) {
    shards.forEach(shard -> shard.unsubscribe(source));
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
   * advancing far ahead of a subscriber. If loading a segment fails, the call can be repeated.
   */
  public void advanceTo(long frontier) {
    while (time < frontier) {
      long nextTime = Math.min(frontier, shards.getFirst().findNextAsOfTime());
      while (!queue.isEmpty() && queue.element().minKnownTime <= nextTime) {
        Segment segment = queue.element().loader.get();
        String datasetName = queue.remove().datasetName;
        shards.forEach(shard -> shard.addSegment(datasetName, segment));
      }
      runOnShards(shard -> shard.advanceTo(nextTime));
      time = nextTime;
    }
  }

  private void enqueueSegment(
      String datasetName, SegmentStatistics statistics, Supplier<Segment> segment) {
    if (statistics.maxKnownTime() > time) {
      queue.add(new QueuedSegment(datasetName, statistics.minKnownTime(), segment));
    }
  }

  /** Throws a shard's failure only after every shard has ended, so that none is still running. */
  private void runOnShards(Consumer<FolderShard> action) {
    Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    List<Runnable> tasks = new ArrayList<>();
    for (FolderShard shard : shards) {
      tasks.add(() -> {
        try {
          action.accept(shard);
        } catch (RuntimeException e) {
          failures.add(e);
        }
      });
    }
    sharding.runner().accept(tasks);
    if (!failures.isEmpty()) {
      throw failures.element();
    }
  }
}
