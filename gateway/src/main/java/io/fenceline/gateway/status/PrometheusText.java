package io.fenceline.gateway.status;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.transport.TlsFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Renders the cluster's metrics in the Prometheus text format. A name ending in _total is a
 * counter.
 */
final class PrometheusText {
  private final Map<String, List<String>> samplesByName = new TreeMap<>();

  private PrometheusText() {}

  static String renderMetrics(StatusCollector.Report report) {
    var text = new PrometheusText();
    text.addSample("warnings", "", report.status().warnings().size());
    text.addSample("staged_bytes", "", report.status().stagedBytes());
    // The metric of this alert is declared without TLS too, and then has no samples.
    text.declareMetric("node_" + TlsFiles.EXPIRY_METRIC);
    report.status().nodes().forEach(text::addNode);
    for (SpacePriority priority : SpacePriority.values()) {
      text.addSample(
          "usable_bytes",
          formatLabel("priority", priority.name().toLowerCase(Locale.ROOT)),
          report.space().getUsableByteCount(priority));
    }
    text.addObjectStore(report.status());
    text.addOwnerChanges(report.ownerChanges());
    if (report.live() != null) {
      text.addLive(report.live());
    }
    // A sum over only some shards would look like a counter's reset.
    if (report.completeStatistics() != null) {
      text.addGate(report.completeStatistics());
      text.addSample("active_runs", "", report.status().activeRunCount());
    }
    return text.toString();
  }

  private void addNode(ClusterStatus.Node node) {
    String labels =
        formatLabel("node", node.id())
            + ","
            + formatLabel("role", node.role().name().toLowerCase(Locale.ROOT));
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
          "",
          status.nodes().stream()
              .filter(node -> node.state() != ClusterStatus.State.DOWN)
              .mapToLong(node -> node.metrics().getOrDefault(name, 0L))
              .max()
              .orElse(0));
    }
    ClusterStatus.ObjectStore objectStore = status.objectStore();
    if (objectStore != null) {
      addSample("object_store_objects", "", objectStore.objectCount());
      addSample("object_store_bytes", "", objectStore.objectBytes());
      addSample("object_store_blob_bytes", "", objectStore.blobBytes());
    }
  }

  private void addOwnerChanges(List<OwnerChange> changes) {
    addSample("object_store_owner_changed", "", changes.isEmpty() ? 0 : 1);
    addSample(
        "object_store_superseded",
        "",
        changes.stream().anyMatch(OwnerChange::isSuperseded) ? 1 : 0);
  }

  private void addLive(LiveMonitor.Observation live) {
    for (LiveMonitor.StreamState stream : live.streams()) {
      String labels =
          String.join(
              ",",
              formatLabel("run", stream.runId()),
              formatLabel("owner", stream.owner()),
              formatLabel("flow", stream.flow()));
      addSample("stream_failed", labels, stream.isFailed() ? 1 : 0);
      addSample("stream_lag_seconds", labels, stream.lag().toMillis() / 1e3);
    }
    for (LiveMonitor.DatasetState dataset : live.datasets()) {
      String label = formatLabel("dataset", dataset.name());
      addSample("dataset_silence_seconds", label, dataset.silence().toMillis() / 1e3);
      addSample("dataset_expects_rows", label, dataset.expectsRows() ? 1 : 0);
    }
    live.calendarRemainders()
        .forEach((name, remainder) ->
            addSample(
                "calendar_remaining_seconds",
                formatLabel("calendar", name),
                remainder.toSeconds()));
  }

  private void addGate(GateStatistics gate) {
    gate.resultBytesByOwner()
        .forEach((owner, byteCount) ->
            addSample("result_bytes_total", formatLabel("owner", owner), byteCount));
    addSample("commits_total", "", gate.commitCount());
    addSample("published_windows_total", "", gate.publishedWindowCount());
    addSample("verified_windows_total", "", gate.verifiedWindowCount());
    addSample("hash_mismatches_total", "", gate.hashMismatchCount());
    addSample("stale_token_rejections_total", "", gate.getStaleTokenRejectionCount());
    addSample("max_recovery_seconds", "", (double) gate.maxRecoveryNanos() / Times.SECOND);
    for (AttemptEvent.Type type : AttemptEvent.Type.values()) {
      addSample(
          "attempt_events_total",
          formatLabel("type", type.name().toLowerCase(Locale.ROOT)),
          gate.getEventCount(type));
    }
  }

  /** Returns the metric's mutable list of samples. */
  private List<String> declareMetric(String name) {
    return samplesByName.computeIfAbsent("fenceline_" + name, _ -> new ArrayList<>());
  }

  private void addSample(String name, String labels, Number value) {
    declareMetric(name).add((labels.isEmpty() ? "" : "{" + labels + "}") + " " + value);
  }

  private static String formatLabel(String name, String value) {
    return name
        + "=\""
        + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
        + "\"";
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    samplesByName.forEach((name, samples) -> {
      text.append("# TYPE ")
          .append(name)
          .append(name.endsWith("_total") ? " counter\n" : " gauge\n");
      samples.forEach(sample -> text.append(name).append(sample).append('\n'));
    });
    return text.toString();
  }
}
