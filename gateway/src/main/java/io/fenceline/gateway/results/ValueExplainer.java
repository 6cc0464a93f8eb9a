package io.fenceline.gateway.results;

import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.RequestMemory;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.gateway.runs.RunRoutes;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers the provenance and the inputs of one key's values in one window. Thread-safe. */
final class ValueExplainer {
  /** The most that an input reserves for its versions before it has found them. */
  private static final long MAX_ADVANCE_BYTE_COUNT = 128 << 20;

  /** The keys of a group whose records are listed. */
  private static final int MAX_GROUP_KEY_COUNT = 10;

  private final ClusterClients cluster;
  private final WindowReader reader;
  private final RecordScanner scanner;
  private final FlowRegistry flowRegistry;

  /** The state of one request across the flows of a chain. */
  private static final class ChainState {
    /** The upstream flows that are explained already. */
    final Set<ContentHash> followedIds = new HashSet<>();

    /** The heap of the datasets' versions that the response has so far. */
    long retainedByteCount;
  }

  ValueExplainer(
      ClusterClients cluster,
      WindowReader reader,
      RecordScanner scanner,
      FlowRegistry flowRegistry) {
    this.flowRegistry = flowRegistry;
    this.cluster = cluster;
    this.reader = reader;
    this.scanner = scanner;
  }

  Explanation explainValue(
      RequestMemory memory, ResultSource source, ResultApi.ExplainRequest request)
      throws IOException {
    return explainValue(memory, source, request, new ChainState());
  }

  private Explanation explainValue(
      RequestMemory memory, ResultSource source, ResultApi.ExplainRequest request, ChainState chain)
      throws IOException {
    int limit = Arguments.resolveLimit(request.limit());
    Publication publication = getPublication(source, request.windowEnd());
    RunSpec spec = cluster.gate().getRunSpec(source.run().runId());
    Plan plan = StoredFlows.compileFlow(cluster, spec).plan();
    Arguments.checkArgument(
        plan.isSummary() || request.key() != null, "key is required, unless the flow is a summary");
    String key = Objects.requireNonNullElse(request.key(), "");
    var values = new LinkedHashMap<String, @Nullable Double>();
    var selector = new KeySelector(List.of(plan.isSummary() ? "" : key));
    var hashes = new ArrayList<ContentHash>();
    reader.readWindows(
        source.getFlowId(),
        Stream.of(publication),
        RowSelection.ALL_ROWS,
        (blob, window) -> {
          values.putAll(
              getValues(
                  selector.selectRows(blob.readWindow(window)),
                  source.columns(),
                  request.column()));
          hashes.add(blob.getEntry(window).contentHash());
        });
    long window = publication.windows().start();
    Provenance provenance =
        new PublicationReader(cluster.gate(), cluster.blobs())
            .readProvenance(plan.getFlowId(), publication)
            .getFirst();
    var inputs = new ArrayList<Explanation.InputUsage>();
    List<String> groupKeys = findGroupKeys(memory, spec, plan, window, key);
    List<String> inputKeys =
        groupKeys == null || groupKeys.isEmpty()
            ? List.of(key)
            : groupKeys.subList(0, Math.min(groupKeys.size(), MAX_GROUP_KEY_COUNT));
    for (String inputKey : inputKeys) {
      for (Input input : plan.getInputs()) {
        Upstream upstream = input.upstream();
        inputs.add(
            (upstream != null
                    ? describeUpstream(
                        memory, plan, input, upstream, window, inputKey, limit, chain)
                    : describeInput(memory, plan, input, window, inputKey, limit, chain))
                .withKey(inputKey));
      }
    }
    RunApi.RunFlow flow = RunRoutes.describeFlow(spec);
    List<String> silentProducers = provenance.inputs().silentProducers();
    return new Explanation(
        request.windowEnd(),
        Times.toInstant(source.schedule().getAsOfTime(window)),
        key,
        values,
        hashes.getFirst(),
        source.getFlowId(),
        flow.flow(),
        flow.params(),
        provenance.runId().text(),
        provenance.inputs().snapshotId(),
        provenance.workerId().name(),
        provenance.fenceToken(),
        Times.toInstant(provenance.commitTime()),
        silentProducers.stream().filter(id -> !id.equals(InputState.UNKNOWN_PRODUCERS)).toList(),
        plan.getNodes().stream()
            .anyMatch(node ->
                node instanceof Node.CrossSection
                    || node instanceof Node.Panel
                    || node instanceof Node.TableCall
                    || node instanceof Node.Lookup
                    || (node instanceof Node.AtKey atKey
                        && !atKey.key().equals(Upstream.WINDOW_KEY))),
        inputs,
        groupKeys,
        silentProducers.contains(InputState.UNKNOWN_PRODUCERS));
  }

  /** Returns null if the flow has no groups, or if a gateway cannot evaluate its window. */
  private @Nullable List<String> findGroupKeys(
      RequestMemory memory, RunSpec spec, Plan plan, long window, String group) throws IOException {
    long byteCount = spec.flow().cost().memoryBytes();
    if (plan.getRowKeyIds().isEmpty() || byteCount > HindsightEvaluator.MAX_MEMORY_BYTES) {
      return null;
    }
    memory.reserveAtLeast(Math.min(byteCount, MAX_ADVANCE_BYTE_COUNT));
    try {
      return new GroupKeyFinder(cluster, reader, memory, plan).findKeys(window, group);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return null;
    }
  }

  private Publication getPublication(ResultSource source, Instant windowEnd) {
    return reader
        .streamPublications(source, windowEnd.minusNanos(1), windowEnd)
        .findFirst()
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "%s has no published window that ends at %s; 'fenceline results hashes' lists the window ends"
                    .formatted(source.reference(), windowEnd)));
  }

  static Map<String, @Nullable Double> getValues(
      WindowResult row, List<String> columns, @Nullable String selectedColumn) {
    Arguments.checkArgument(
        selectedColumn == null || columns.contains(selectedColumn),
        "column=" + selectedColumn + " is not one of " + columns);
    var values = new LinkedHashMap<String, @Nullable Double>();
    for (int index = 0; index < columns.size(); index++) {
      double value = row.getRowCount() == 0 ? Double.NaN : row.columns()[index][0];
      if (selectedColumn == null || selectedColumn.equals(columns.get(index))) {
        values.put(columns.get(index), Double.isNaN(value) ? null : value);
      }
    }
    return values;
  }

  private Explanation.InputUsage describeInput(
      RequestMemory memory,
      Plan plan,
      Input input,
      long window,
      String rowKey,
      int limit,
      ChainState chain) {
    DatasetInfo dataset =
        cluster.catalog().getManifest(input.datasetId(), SegmentFilter.NONE).dataset();
    String key = dataset.schema().equals(ModelDataset.SCHEMA) ? ModelDataset.KEY : rowKey;
    long from = plan.getEarliestEventTime(input, window);
    long to = plan.getSchedule().getWindowEnd(window);
    DatasetInfo newest = cluster.catalog().call(new CatalogQuery.GetDataset(dataset.name()));
    DatasetInfo current = input.isAsStated() ? newest.toStatedView() : newest;
    boolean isSuperseded = !current.datasetId().equals(dataset.datasetId());
    var versions = new VersionCollector(plan, input, window, limit, isSuperseded);
    if (input.keys() == null || input.keys().contains(key)) {
      var query = new RecordQuery(List.of(key), from, to, Long.MAX_VALUE);
      long scanByteCount =
          Math.max(scanner.estimateScanBytes(dataset), scanner.estimateScanBytes(current));
      long baseByteCount = chain.retainedByteCount + scanByteCount;
      // Each version has a map of all columns, whose names the response repeats.
      long versionByteCount =
          Math.max(dataset.schema().estimateByteCount(), current.schema().estimateByteCount());
      long expectedByteCount = versionByteCount * Math.min(limit, dataset.statistics().rowCount());
      memory.reserveAtLeast(baseByteCount + Math.min(expectedByteCount, MAX_ADVANCE_BYTE_COUNT));
      Runnable reserveMemory =
          () ->
              memory.reserveAtLeast(
                  baseByteCount
                      + versions.estimateHashBytes()
                      + versionByteCount * versions.countRetainedVersions());
      scanner.readVersions(
          dataset,
          query,
          batch -> {
            versions.addBatch(batch);
            reserveMemory.run();
          });
      if (isSuperseded) {
        scanner.readVersions(
            current,
            query,
            batch -> {
              versions.addCurrentBatch(batch);
              reserveMemory.run();
            });
      }
      chain.retainedByteCount += versionByteCount * versions.countRetainedVersions();
    }
    Long knownDelay = dataset.assumedKnownDelayNanos();
    return versions.buildUsage(
        dataset.name(), knownDelay == null ? null : Duration.ofNanos(knownDelay), from, to, null);
  }

  private Explanation.InputUsage describeUpstream(
      RequestMemory memory,
      Plan plan,
      Input input,
      Upstream upstream,
      long window,
      String rowKey,
      int limit,
      ChainState chain)
      throws IOException {
    UpstreamBinding binding = upstream.getBinding();
    String runId =
        flowRegistry.resolveUpstreamRun(binding.reference(), binding.runId(), upstream.getFlowId());
    RunStatus run = cluster.gate().getRun(RunId.parse(runId));
    List<String> columns = RunMetadata.decode(run.metadata()).columns();
    var source =
        new ResultSource(
            binding.reference(), run, true, upstream.getSchedule(), columns, WindowRange.ALL);
    String key = binding.isSummary() ? Upstream.WINDOW_KEY : rowKey;
    // A buffer can reach windows that no run had to publish or keep.
    long from =
        plan.hasStates()
            ? Math.max(
                plan.getEarliestEventTime(input, window),
                plan.getEarliestReadTime(input, plan.getStartWindow()))
            : plan.getEarliestReadTime(input, window);
    long to = plan.getSchedule().getWindowEnd(window);
    var versions = new VersionCollector(plan, input, window, limit, false);
    if (input.keys() != null && !input.keys().contains(key)) {
      return versions.buildUsage(input.getLabel(), null, from, to, null);
    }
    var selector = new KeySelector(List.of(key));
    reader.readWindows(
        upstream.getFlowId(),
        reader.streamPublications(source, Times.toInstant(from), Times.toInstant(to)),
        RowSelection.ofKeys(List.of(key)),
        (blob, index) -> versions.addWindow(selector.selectRows(blob.readWindow(index))));
    long newestWindow = upstream.findLastReadWindow(plan.getSchedule(), window);
    Explanation explanation = null;
    if (newestWindow >= upstream.findFirstReadWindow(plan, input, window)
        && chain.followedIds.add(upstream.getFlowId())) {
      var request =
          new ResultApi.ExplainRequest(
              binding.reference(), source.getWindowEnd(newestWindow), key, null, limit);
      explanation = explainValue(memory, source, request, chain);
    }
    return versions.buildUsage(input.getLabel(), null, from, to, explanation);
  }
}
