package io.fenceline.worker.live;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Input;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.worker.input.ManifestRanges;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Prepares the recordings from which some series of a partition are folded. Thread-safe. */
record RecordingLoader(
    HostServices services, PartitionId partition, List<Input> inputs, Map<Series, Demand> demands) {
  /** Older segments of a long lookback are downloaded when a revision needs them. */
  private static final long MAX_PREFETCH_BYTE_COUNT = 1536 << 20;

  /**
   * With more at once, each of a machine's hosts would download what the others are downloading.
   */
  private static final long MAX_LOADING_BYTE_COUNT = 64 << 20;

  /** Exceeds the time by which an aggregator's start can precede the frontier. */
  private static final long START_MARGIN = 2 * Times.MINUTE;

  /** Every input's manifest, and the recordings of those that the series read, by dataset name. */
  record Loaded(List<Manifest> manifests, Map<String, Recording> recordings) {
    long getFrontier() {
      return LiveInputs.findFrontier(manifests);
    }
  }

  /** Downloads what an aggregator starts with, or past steps from {@code startTime} on. */
  Loaded loadRecordings(long startTime) {
    long frontierBound = findFrontierBound();
    // The first pass can take long, and feed batches are soon retired, so only the second has them.
    prepareRecordings(Duration.ofSeconds(1), frontierBound, startTime, true);
    Loaded loaded = prepareRecordings(Duration.ZERO, frontierBound, startTime, true);
    loaded.recordings.forEach((name, recording) -> {
      long afterTime = findLookbackStart(name, loaded.getFrontier(), startTime);
      download(
          recording.segments().stream()
              .filter(each -> each.statistics().maxKnownTime() > recording.archivedTime())
              .filter(each -> each.statistics().maxEventTime() > afterTime)
              .toList());
    });
    return loaded;
  }

  /** Downloads most of what {@link #loadRecordings} needs for an aggregator. */
  void prefetchRecordings() {
    prepareRecordings(Duration.ofSeconds(1), findFrontierBound(), Long.MAX_VALUE, true);
  }

  private long findFrontierBound() {
    return inputs.stream()
        .mapToLong(input -> services.recordings().getFrontierBound(input.datasetId()))
        .min()
        .orElseThrow();
  }

  /**
   * Returns newer recordings for an aggregator at {@code time}. Archived segments are downloaded.
   */
  Map<String, Recording> refreshRecordings(long time) {
    return prepareRecordings(Duration.ofMillis(500), time, Long.MAX_VALUE, false).recordings;
  }

  /** Returns about how many keys the partition has once it has read {@code loaded}. */
  int countSlots(Loaded loaded, AggregatorKeys keys) {
    return Math.max(
        keys.getSlotCount(),
        Math.ceilDiv(FeedSizes.countKeys(loaded.manifests()), partition.keys().count()));
  }

  void invalidateManifests() {
    inputs.forEach(input -> services.recordings().invalidateManifest(input.datasetId()));
  }

  private Loaded prepareRecordings(
      Duration maxAge, long viewTime, long startTime, boolean mayWait) {
    RecordingCache cache = services.recordings();
    List<ManifestRanges.Range> ranges =
        inputs.stream()
            .map(input ->
                cache.getManifest(
                    input.datasetId(), findExpiryTime(input.name(), viewTime, startTime), maxAge))
            .toList();
    Map<String, Recording> recordings = new HashMap<>();
    List<Future<?>> downloads = new ArrayList<>();
    for (ManifestRanges.Range range : ranges) {
      Manifest manifest = range.manifest();
      DatasetInfo dataset = manifest.dataset();
      long reach = findReach(dataset.name());
      if (reach >= 0) {
        Recording recording =
            Recording.of(manifest.segments(), dataset.frontier(), range.afterTime());
        long lookbackStart = findLookbackStart(dataset.name(), dataset.frontier(), startTime);
        downloads.add(
            CompletableFuture.runAsync(
                () -> download(recording.listArchivedSegments(lookbackStart)),
                Thread::startVirtualThread));
        if (reach > 0) {
          // A revision deep in a long lookback finds its earlier records without tails.
          long firstTime =
              Math.max(lookbackStart, Schedule.subtractSaturating(dataset.frontier(), reach));
          List<SegmentRef> segments =
              recording.listArchivedSegments(Schedule.subtractSaturating(firstTime, reach));
          cache.updateTails(partition, dataset.datasetId(), segments, lookbackStart, mayWait);
        }
        recordings.put(dataset.name(), recording.withTails(cache.getTails(dataset.datasetId())));
      }
    }
    downloads.forEach(Futures::await);
    return new Loaded(ranges.stream().map(ManifestRanges.Range::manifest).toList(), recordings);
  }

  /** Returns the event time after which a view from {@code viewTime} on reads a dataset. */
  private long findExpiryTime(String name, long viewTime, long startTime) {
    long reach = findReach(name);
    return reach < 0
        ? Long.MAX_VALUE
        : Schedule.subtractSaturating(
            findLookbackStart(name, Schedule.subtractSaturating(viewTime, START_MARGIN), startTime),
            reach);
  }

  /** Returns -1 for a dataset that no series reads. */
  private long findReach(String name) {
    return demands.keySet().stream().mapToLong(series -> series.findReach(name)).max().orElse(-1);
  }

  private long findLookbackStart(String name, long frontier, long startTime) {
    long lookbackStart = startTime;
    for (Map.Entry<Series, Demand> entry : demands.entrySet()) {
      Series series = entry.getKey();
      if (series.findReach(name) >= 0) {
        long firstBar = series.findNextStep(frontier) - entry.getValue().horizon() - 1;
        lookbackStart = Math.min(lookbackStart, series.getBarStart(firstBar));
      }
    }
    return lookbackStart;
  }

  /** Caches the newest of {@code segments}, which are in the order of a manifest. */
  private void download(List<SegmentRef> segments) {
    List<SegmentRef> newest = new ArrayList<>();
    long byteCount = 0;
    for (SegmentRef segment : segments.reversed()) {
      byteCount += segment.blob().byteCount();
      if (byteCount > MAX_PREFETCH_BYTE_COUNT) {
        break;
      }
      newest.add(segment);
    }
    // A machine's hosts then mostly download different segments, and share them.
    Collections.shuffle(newest);
    Queue<Map.Entry<SegmentRef, Future<?>>> loads = new ArrayDeque<>();
    long loadingByteCount = 0;
    for (SegmentRef segment : newest) {
      while (loadingByteCount > MAX_LOADING_BYTE_COUNT) {
        Futures.await(loads.element().getValue());
        loadingByteCount -= loads.remove().getKey().blob().byteCount();
      }
      loads.add(Map.entry(segment, services.inputs().segments().loadAsync(segment)));
      loadingByteCount += segment.blob().byteCount();
    }
    loads.forEach(load -> Futures.await(load.getValue()));
  }
}
