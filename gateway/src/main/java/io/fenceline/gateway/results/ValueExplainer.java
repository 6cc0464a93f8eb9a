package io.fenceline.gateway.results;

import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.segment.query.RecordQuery;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.datasets.DatasetRoutes;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.runs.RunRoutes;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.gate.Provenance;
import io.fenceline.rpc.gate.Publication;
import io.fenceline.rpc.gate.PublicationReader;
import io.fenceline.rpc.gate.RunSpec;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers the provenance and the inputs of one key's values in one window. Thread-safe. */
final class ValueExplainer {
  private final ClusterClients cluster;
  private final WindowReader reader;
  private final RecordScanner scanner;

  ValueExplainer(ClusterClients cluster, WindowReader reader, RecordScanner scanner) {
    this.cluster = cluster;
    this.reader = reader;
    this.scanner = scanner;
  }

  Explanation explainValue(ResultSource source, ResultApi.ExplainRequest request)
      throws IOException {
    int limit = Arguments.resolveLimit(request.limit());
    Publication publication = getPublication(source, request.windowEnd());
    RunSpec spec = cluster.gate().getRunSpec(source.run().runId());
    Plan plan = FlowCompiler.compile(FlowDefinition.decode(spec.flow().definition()));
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
            .readProvenance(publication)
            .getFirst();
    RunApi.RunFlow flow = RunRoutes.describeFlow(spec);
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
        provenance.inputs().silentProducers(),
        plan.getNodes().stream()
            .anyMatch(node ->
                node instanceof Node.CrossSection
                    || node instanceof Node.Panel
                    || node instanceof Node.AtKey),
        plan.getInputs().stream()
            .map(input -> describeInput(plan, input, window, key, limit))
            .toList());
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

  private static Map<String, @Nullable Double> getValues(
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
      Plan plan, Input input, long window, String rowKey, int limit) {
    DatasetInfo dataset = cluster.catalog().getManifest(input.datasetId()).dataset();
    String key = dataset.schema().equals(ModelDataset.SCHEMA) ? ModelDataset.KEY : rowKey;
    long from = plan.getEarliestEventTime(input, window);
    long to = plan.getSchedule().getWindowEnd(window);
    var versions = new VersionCollector(plan.getSchedule().getAsOfTime(window), limit);
    if (input.keys() == null || input.keys().contains(key)) {
      scanner.readVersions(
          dataset, new RecordQuery(List.of(key), from, to, Long.MAX_VALUE), versions::addBatch);
    }
    return versions.buildUsage(
        DatasetRoutes.describeDataset(dataset), Times.toInstant(from), Times.toInstant(to));
  }
}
