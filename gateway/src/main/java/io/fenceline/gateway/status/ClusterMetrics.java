package io.fenceline.gateway.status;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.WaitSeries;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.TierMetrics;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/** Gives the cluster's metrics to the Prometheus client. A name ending in _total is a counter. */
final class ClusterMetrics {
  private static final String PREFIX = "fenceline_";

  private final Map<String, Map<Labels, Double>> samplesByName = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histogramsByName = new HashMap<>();

  private ClusterMetrics() {}

  static MetricSnapshots collectMetrics(
      StatusCollector.Report report, Map<NodeInfo, List<WaitSeries>> seriesByNode) {
    var metrics = new ClusterMetrics();
    metrics.addSample("warnings", Labels.EMPTY, report.status().warnings().size());
    metrics.addSample("staged_bytes", Labels.EMPTY, report.status().stagedBytes());

    report.status().nodes().forEach(metrics::addNode);
    for (SpacePriority priority : SpacePriority.values()) {
      metrics.addSample(
          "usable_bytes",
          Labels.of("priority", priority.name().toLowerCase(Locale.ROOT)),
          report.space().getUsableByteCount(priority));
    }
    metrics.addObjectStore(report.status());
    metrics.addOwnerChanges(report.ownerChanges());
    BackupLag backup = report.backup();
    if (backup != null) {
      metrics.addSample("backup_age_seconds", Labels.EMPTY, backup.seconds());
    }
    metrics.addSample(
        "continuous_backup_lag_seconds",
        Labels.EMPTY,
        backup != null && backup.isContinuous() ? backup.seconds() : 0);
    if (report.live() != null) {
      metrics.addLive(report.live());
    }
    // A sum over only some shards would look like a counter's reset.
    if (report.completeStatistics() != null) {
      metrics.addGate(report.completeStatistics());
      metrics.addSample("active_runs", Labels.EMPTY, report.status().activeRunCount());
    }
    seriesByNode.forEach(
        (node, list) -> list.forEach(series -> metrics.addWaitSeries(node, series)));
    var snapshots = MetricSnapshots.builder();
    metrics.samplesByName.forEach(
        (name, samples) -> snapshots.metricSnapshot(createSnapshot(name, samples)));
    metrics
        .histogramsByName
        .values()
        .forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
    return snapshots.build();
  }

  private void addNode(ClusterStatus.Node node) {
    Labels labels = createNodeLabels(node.id(), node.role());
    boolean isUp = node.state() != ClusterStatus.State.DOWN;
    var metrics = new TreeMap<>(isUp ? node.metrics() : Map.<String, Long>of());
    metrics.put("up", isUp ? 1L : 0L);
    metrics.put("leases", node.leaseCount());
    metrics.forEach((name, value) -> addSample("node_" + name, labels, value));
  }

  /** The metrics of the alerts exist without an object store too. */
  private void addObjectStore(ClusterStatus status) {
    for (String name : List.of(TierMetrics.FAILING_SECONDS, TierMetrics.CORRUPT_BLOB_COUNT)) {
      addSample(
          name,
          Labels.EMPTY,
          status.nodes().stream()
              .filter(node -> node.state() != ClusterStatus.State.DOWN)
              .mapToLong(node -> node.metrics().getOrDefault(name, 0L))
              .max()
              .orElse(0));
    }
    ClusterStatus.ObjectStore objectStore = status.objectStore();
    if (objectStore != null) {
      addSample("object_store_objects", Labels.EMPTY, objectStore.objectCount());
      addSample("object_store_bytes", Labels.EMPTY, objectStore.objectBytes());
      addSample("object_store_blob_bytes", Labels.EMPTY, objectStore.blobBytes());
    }
  }

  private void addOwnerChanges(List<OwnerChange> changes) {
    addSample("object_store_owner_changed", Labels.EMPTY, changes.isEmpty() ? 0 : 1);
    addSample(
        "object_store_superseded",
        Labels.EMPTY,
        changes.stream().anyMatch(OwnerChange::isSuperseded) ? 1 : 0);
  }

  private void addLive(LiveMonitor.Observation live) {
    for (LiveMonitor.StreamState stream : live.streams()) {
      Labels labels =
          Labels.of("run", stream.runId(), "owner", stream.owner(), "flow", stream.flow());
      addSample("stream_failed", labels, stream.isFailed() ? 1 : 0);
      addSample("stream_lag_seconds", labels, stream.lag().toMillis() / 1e3);
    }
    for (LiveMonitor.DatasetState dataset : live.datasets()) {
      Labels label = Labels.of("dataset", dataset.name());
      addSample("dataset_silence_seconds", label, dataset.silence().toMillis() / 1e3);
      addSample("dataset_expects_rows", label, dataset.expectsRows() ? 1 : 0);
    }
    live.calendarRemainders()
        .forEach((name, remainder) ->
            addSample(
                "calendar_remaining_seconds", Labels.of("calendar", name), remainder.toSeconds()));
  }

  private void addGate(GateStatistics gate) {
    gate.resultBytesByOwner()
        .forEach((owner, byteCount) ->
            addSample("result_bytes_total", Labels.of("owner", owner), byteCount));
    addSample("commits_total", Labels.EMPTY, gate.commitCount());
    addSample("published_windows_total", Labels.EMPTY, gate.publishedWindowCount());
    addSample("verified_windows_total", Labels.EMPTY, gate.verifiedWindowCount());
    addSample("hash_mismatches_total", Labels.EMPTY, gate.hashMismatchCount());
    addSample("stale_token_rejections_total", Labels.EMPTY, gate.getStaleTokenRejectionCount());
    addSample(
        "max_recovery_seconds", Labels.EMPTY, (double) gate.maxRecoveryNanos() / Times.SECOND);
    for (AttemptEvent.Type type : AttemptEvent.Type.values()) {
      addSample(
          "attempt_events_total",
          Labels.of("type", type.name().toLowerCase(Locale.ROOT)),
          gate.getEventCount(type));
    }
  }

  private void addWaitSeries(NodeInfo node, WaitSeries series) {
    double[] bounds =
        DoubleStream.concat(
                DoubleStream.of(WaitSeries.listBoundSeconds()),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    long[] counts = series.counts().stream().mapToLong(Long::longValue).toArray();
    histogramsByName
        .computeIfAbsent(
            series.name(), name -> HistogramSnapshot.builder().name(PREFIX + name + "_seconds"))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .labels(
                    createNodeLabels(node.nodeId().name(), node.role())
                        .add("phase", series.phase()))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                .sum(series.sumSeconds())
                .build());
  }

  private void addSample(String name, Labels labels, Number value) {
    samplesByName
        .computeIfAbsent(PREFIX + name, _ -> new HashMap<>())
        .put(labels, value.doubleValue());
  }

  private static Labels createNodeLabels(String nodeId, Enum<?> role) {
    return Labels.of("node", nodeId, "role", role.name().toLowerCase(Locale.ROOT));
  }

  private static MetricSnapshot createSnapshot(String name, Map<Labels, Double> samples) {
    if (name.endsWith("_total")) {
      var counter = CounterSnapshot.builder().name(name.substring(0, name.lastIndexOf('_')));
      samples.forEach((labels, value) ->
          counter.dataPoint(
              CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
      return counter.build();
    }
    var gauge = GaugeSnapshot.builder().name(name);
    samples.forEach((labels, value) ->
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }
}
