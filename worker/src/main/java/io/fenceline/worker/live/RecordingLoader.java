package io.fenceline.worker.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Input;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Prepares the recordings from which some series of a partition are folded. Thread-safe. */
record RecordingLoader(
    HostServices services, PartitionId partition, List<Input> inputs, Map<Series, Demand> demands) {
  /** Older segments of a long lookback are downloaded when a revision needs them. */
  private static final long MAX_PREFETCH_BYTE_COUNT = 1536 << 20;

  /** Every input's manifest, and the recordings of those that the series read, by dataset name. */
  record Loaded(List<Manifest> manifests, Map<String, Recording> recordings) {
    long getFrontier() {
      return LiveInputs.findFrontier(manifests);
    }
  }

  /** Downloads what an aggregator starts with, or past steps from {@code startTime} on. */
  Loaded loadRecordings(long startTime) {
    // The first pass can take long, and feed batches are soon retired, so only the second has them.
    prepareRecordings(Duration.ofSeconds(1), startTime, true);
    Loaded loaded = prepareRecordings(Duration.ZERO, startTime, true);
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

  /** Returns newer recordings for a running aggregator, whose archived segments are downloaded. */
  Map<String, Recording> refreshRecordings() {
    return prepareRecordings(Duration.ofMillis(500), Long.MAX_VALUE, false).recordings;
  }

  void invalidateManifests() {
    inputs.forEach(input -> services.recordings().invalidateManifest(input.datasetId()));
  }

  private Loaded prepareRecordings(Duration maxAge, long startTime, boolean mayWait) {
    RecordingCache cache = services.recordings();
    List<Manifest> manifests =
        inputs.stream().map(input -> cache.getManifest(input.datasetId(), maxAge)).toList();
    Map<String, Recording> recordings = new HashMap<>();
    for (Manifest manifest : manifests) {
      DatasetInfo dataset = manifest.dataset();
      long reach = findReach(dataset.name());
      if (reach >= 0) {
        Recording recording = Recording.of(manifest.segments(), dataset.frontier());
        long lookbackStart = findLookbackStart(dataset.name(), dataset.frontier(), startTime);
        download(recording.listArchivedSegments(lookbackStart));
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
    return new Loaded(manifests, recordings);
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
    services.inputs().segments().loadAll(newest);
  }
}
