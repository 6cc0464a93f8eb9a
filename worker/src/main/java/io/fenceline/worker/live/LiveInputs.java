package io.fenceline.worker.live;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.live.MirroredSeries.Reader;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.ThreadPools;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A worker's part in live streams: it hosts partitions for the cluster, and mirrors the series that
 * its own streams read. Thread-safe.
 */
public final class LiveInputs implements AutoCloseable {
  /**
   * The key partitions of each group of series. More of them fold a faster feed, but each reads
   * every batch: journal/live-partitions.md.
   */
  private static final int PARTITION_COUNT = Integer.getInteger("fenceline.live.partitionCount", 2);

  private static final int MAX_LOAD_COUNT = 2;

  /** A worker that loses its streams during a pause gets their standbys soon after it. */
  private static final Executor AFTER_LINGER_TIME =
      CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Thread::startVirtualThread);

  private static final Duration MAX_BUILD_WAIT = Duration.ofSeconds(1);

  private final Semaphore buildPermits =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), true);
  private final Peers peers;
  private final HostServices services;
  private final PartitionService partitions;

  private final PeriodicTask reserver;

  private final Map<ContentHash, FeedMirror> mirrors = new ConcurrentHashMap<>();
  private final Map<FeedMirror, Integer> streamCounts = new HashMap<>();

  public LiveInputs(
      NodeContext context,
      InputServices inputs,
      PlanCache plans,
      ViewMemory memory,
      MemoryPool pool) {
    peers =
        new Peers(
            context.getNodeInfo(),
            context.getTransport(),
            () -> context.getNodeDirectory().getNodes(NodeRole.WORKER));
    int threadCount = Runtime.getRuntime().availableProcessors();
    services =
        new HostServices(
            inputs,
            new RecordingCache(inputs, peers),
            memory,
            new FeedMemory(pool, System::nanoTime),
            new LagHistograms(context.getMetrics()),
            createPool("live-step", threadCount),
            createPool("live-load", threadCount),
            new Semaphore(MAX_LOAD_COUNT, true),
            mirrors::get);
    partitions = new PartitionService(context.getRouter(), services, plans);
    context.getMetrics().registerGauge("live_partition_count", partitions::getPartitionCount);
    context.getMetrics().registerGauge("live_record_bytes", memory::getUsedByteCount);
    context
        .getMetrics()
        .registerGauge(
            "live_bar_bytes", () -> listLogs().stream().mapToLong(StepLog::getByteCount).sum());

    reserver =
        PeriodicTask.start(
            "live-memory", Duration.ofSeconds(1), () -> services.heap().updateLogs(listLogs()));
  }

  public static long findFrontier(Collection<Manifest> manifests) {
    return manifests.stream()
        .mapToLong(manifest -> manifest.dataset().frontier())
        .min()
        .orElseThrow();
  }

  /** Returns the provenance of windows that are computed from {@code manifests}. */
  public static InputState describeInputs(Collection<Manifest> manifests) {
    List<DatasetInfo> datasets =
        manifests.stream()
            .map(Manifest::dataset)
            .sorted(Comparator.comparing(DatasetInfo::name))
            .toList();
    return new InputState(
        Snapshot.computeId(datasets),
        manifests.stream().flatMap(manifest -> manifest.silentProducerIds().stream()).toList());
  }

  /** Returns what the windows from {@code window} on read, as of at most {@code maxAge} ago. */
  public List<Manifest> getManifests(Plan plan, long window, Duration maxAge) {
    return plan.getInputs().stream()
        .map(input ->
            services
                .recordings()
                .getManifest(
                    input.datasetId(), SegmentSource.findExpiryTime(plan, input, window), maxAge)
                .manifest())
        .toList();
  }

  /**
   * Lets few streams build their states at once. A failover moves hundreds, whose threads would
   * delay the hosts and the worker's reports. A holder can wait for memory, so the wait is bounded.
   */
  public <T> T callWithBuildPermit(Supplier<T> builder) {
    boolean hasPermit;
    try (var _ = Trace.enterPhase(Phase.QUEUE)) {
      hasPermit = buildPermits.tryAcquire(MAX_BUILD_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    try {
      return builder.get();
    } finally {
      buildPermits.release(hasPermit ? 1 : 0);
    }
  }

  /**
   * Returns the heap that the feed's aggregators and steps take, whichever streams this worker
   * runs.
   */
  public long getReservedByteCount() {
    return services.heap().getReservedByteCount();
  }

  /** Returns the part of {@link #getReservedByteCount} that a stream can have instead. */
  public long getEvictableByteCount() {
    return services.heap().getEvictableByteCount();
  }

  /**
   * Subscribes the task's stream.
   *
   * @param isShared otherwise it gets aggregators of its own
   * @param readsLookback whether its lookback comes from the partitions too
   * @param manifests those of its inputs
   * @throws io.fenceline.core.FencelineException {@code DATASET_NOT_LIVE} for a replaced
   *     generation. After a forced recovery, its mirrors and hosts can have steps beyond its
   *     frontier
   */
  public synchronized StepSubscription subscribe(
      TaskContext task, boolean isShared, boolean readsLookback, List<Manifest> manifests) {
    manifests.forEach(manifest -> ChainTail.checkLive(manifest.dataset()));
    Plan plan = task.getPlan();
    FlowDescriptor flow = task.getRun().flow();
    ContentHash feedId = FeedIds.computeFeedId(plan, isShared);
    FeedMirror mirror =
        Objects.requireNonNullElseGet(
            mirrors.get(feedId),
            () -> new FeedMirror(feedId, PARTITION_COUNT, flow, peers, services));
    List<Demand> demands = Demand.listDemands(plan);
    Map<Series, Demand> demandsBySeries = new HashMap<>();
    for (int index = 0; index < demands.size(); index++) {
      demandsBySeries.merge(Series.of(plan, index, isShared), demands.get(index), Demand::merge);
    }
    mirror.reserveMemory(demandsBySeries, FeedSizes.countKeys(manifests));
    mirrors.put(feedId, mirror);
    List<Reader> readers = new ArrayList<>();
    for (Demand demand : demands) {
      int index = readers.size();
      readers.add(
          mirror.addReader(
              Series.of(plan, index, isShared),
              flow,
              index,
              plan.getAggregates().get(index).contentId(),
              demand,
              readsLookback ? demand.horizon() : 0));
    }
    if (streamCounts.merge(mirror, 1, Integer::sum) == 1) {
      mirror.start();
    }
    Runnable release = () -> unsubscribe(feedId, mirror, readers);
    return new StepSubscription(
        task, mirror, readers, findFrontier(manifests), () -> AFTER_LINGER_TIME.execute(release));
  }

  @Override
  public synchronized void close() {
    mirrors.values().forEach(FeedMirror::close);
    partitions.close();
    reserver.close();
  }

  private synchronized void unsubscribe(
      ContentHash feedId, FeedMirror mirror, List<Reader> readers) {
    readers.forEach(mirror::removeReader);
    mirror.reserveMemory(Map.of(), 0);
    streamCounts.merge(mirror, -1, Integer::sum);
    if (streamCounts.remove(mirror, 0)) {
      mirrors.remove(feedId);
      mirror.close();
    }
  }

  private synchronized List<StepLog<?>> listLogs() {
    return Stream.concat(
            partitions.listLogs().stream(),
            mirrors.values().stream().flatMap(mirror -> mirror.listLogs().stream()))
        .toList();
  }

  private static Executor createPool(String name, int threadCount) {
    return ThreadPools.createPool(Thread.ofPlatform().daemon().name(name).factory(), threadCount);
  }
}
