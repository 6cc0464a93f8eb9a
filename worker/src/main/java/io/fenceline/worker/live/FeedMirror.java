package io.fenceline.worker.live;

import io.fenceline.cluster.WaitHistogram;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copy of the recent steps of one group of series, from all partitions. The worker's
 * streams share it, so it receives each changed bar once for all of them. Thread-safe.
 */
final class FeedMirror {
  private final FlowDescriptor flow;
  private final FeedMemory heap;
  private final FeedMemory.Holder holder;
  private final WaitHistogram lags;
  private final AggregatorKeys keys = new AggregatorKeys(KeyPartition.ALL);
  private final List<PartitionClient> partitions = new ArrayList<>();
  private final Map<Series, MirroredSeries> mirroredSeries = new LinkedHashMap<>();
  private final NavigableMap<Long, CompletableFuture<Boolean>> waitersByTime = new TreeMap<>();

  /** The time through which each partition has published. */
  private final long[] times;

  private volatile int knownKeyCount;
  private volatile boolean isClosed;

  /** {@code flow} is one that has the group's datasets. */
  FeedMirror(
      ContentHash feedId,
      int partitionCount,
      FlowDescriptor flow,
      Peers peers,
      HostServices services) {
    heap = services.heap();
    holder = heap.openLastingHolder();
    lags = services.lags().mirror();
    this.flow = flow;
    times = new long[partitionCount];
    Arrays.fill(times, Long.MIN_VALUE);
    for (int index = 0; index < partitionCount; index++) {
      var partition = new PartitionId(feedId, new KeyPartition(index, partitionCount));
      partitions.add(new PartitionClient(partition, peers, this));
    }
  }

  void start() {
    partitions.forEach(each -> Thread.ofVirtual().name("live-hosts").start(each::maintainLinks));
  }

  void close() {
    isClosed = true;
    holder.close();
  }

  boolean isClosed() {
    return isClosed;
  }

  FlowDescriptor getFlow() {
    return flow;
  }

  AggregatorKeys getKeys() {
    return keys;
  }

  List<PartitionClient> getPartitions() {
    return partitions;
  }

  synchronized MirroredSeries.Reader addReader(
      Series series,
      FlowDescriptor readerFlow,
      int aggregateIndex,
      ContentHash aggregateId,
      Demand demand,
      int retainedStepCount) {
    return mirroredSeries
        .computeIfAbsent(series, _ -> new MirroredSeries(series, times.length))
        .addReader(readerFlow, aggregateIndex, aggregateId, demand, retainedStepCount);
  }

  synchronized void removeReader(MirroredSeries.Reader reader) {
    if (!reader.mirrored.removeReader(reader)) {
      mirroredSeries.remove(reader.mirrored.series, reader.mirrored);
    }
  }

  synchronized List<MirroredSeries.Request> listRequests() {
    return mirroredSeries.values().stream().map(MirroredSeries::getRequest).toList();
  }

  synchronized @Nullable StepLog<BarUpdate> findLog(Series series, KeyPartition partition) {
    MirroredSeries mirrored = mirroredSeries.get(series);
    return mirrored == null || partition.count() != times.length
        ? null
        : mirrored.getLog(partition.index());
  }

  synchronized List<StepLog<?>> listLogs() {
    return mirroredSeries.values().stream()
        .<StepLog<?>>flatMap(each -> each.listLogs().stream())
        .toList();
  }

  long getLogByteLimit() {
    return heap.getLogByteLimit();
  }

  /**
   * Reserves the heap for its series and {@code newDemands}, over at least {@code keyCount} keys.
   */
  synchronized void reserveMemory(Map<Series, Demand> newDemands, int keyCount) {
    knownKeyCount = Math.max(knownKeyCount, keyCount);
    Map<Series, Demand> demands = new HashMap<>(newDemands);
    mirroredSeries.forEach(
        (series, mirrored) -> demands.merge(series, mirrored.getDemand(), Demand::merge));
    long byteCount = FeedSizes.computeMirrorBytes(demands.values(), countKeys());
    if (newDemands.isEmpty()) {
      holder.shrinkTo(byteCount);
    } else {
      holder.resize(
          byteCount,
          /* isNewWork= */ true,
          "The worker's copy of %d series".formatted(demands.size()));
    }
  }

  /** Returns the size of one partition's step of {@code mirrored}, without revisions. */
  long computeStepBytes(MirroredSeries mirrored) {
    return FeedSizes.computeStepBytes(
        mirrored.getDemand().keys(), Math.ceilDiv(countKeys(), times.length));
  }

  FeedMemory getHeap() {
    return heap;
  }

  private int countKeys() {
    return Math.max(knownKeyCount, keys.getSlotCount());
  }

  synchronized long getTime(int partitionIndex) {
    return times[partitionIndex];
  }

  /** Returns the time through which all partitions have published. */
  synchronized long getTime() {
    return Arrays.stream(times).min().orElseThrow();
  }

  /**
   * Returns a future that completes when {@link #getTime} reaches {@code time}, or earlier when any
   * series fails. It is complete at once if one of {@code readers} has failed.
   */
  synchronized CompletableFuture<Boolean> awaitTime(
      long time, List<MirroredSeries.Reader> readers) {
    return getTime() >= time
            || readers.stream().anyMatch(each -> each.mirrored.getFailure() != null)
        ? CompletableFuture.completedFuture(true)
        : waitersByTime.computeIfAbsent(time, _ -> new CompletableFuture<>());
  }

  void advancePartition(int partitionIndex, long time) {
    synchronized (this) {
      times[partitionIndex] = Math.max(times[partitionIndex], time);
    }
    wakeWaiters(getTime());
  }

  /** A later stream with the same series starts afresh. */
  void failSeries(MirroredSeries mirrored, FencelineException cause) {
    synchronized (this) {
      mirrored.fail(cause);
      mirroredSeries.remove(mirrored.series, mirrored);
    }
    wakeWaiters(Long.MAX_VALUE);
  }

  void failAllSeries(FencelineException cause) {
    listRequests().forEach(request -> failSeries(request.first().mirrored, cause));
  }

  private void wakeWaiters(long time) {
    List<CompletableFuture<Boolean>> waiters;
    synchronized (this) {
      Map<Long, CompletableFuture<Boolean>> due = waitersByTime.headMap(time, true);
      waiters = List.copyOf(due.values());
      if (!due.isEmpty()
          && time < Long.MAX_VALUE
          && waitersByTime.firstKey() > Long.MIN_VALUE + 1) {
        LagHistograms.recordLag(lags, waitersByTime.firstKey());
      }
      due.clear();
    }
    waiters.forEach(waiter -> waiter.complete(true));
  }
}
