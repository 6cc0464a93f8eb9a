package io.fenceline.gateway.runs;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.gate.RunSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks the datasets of a stream, and opens those that are closed. Thread-safe. */
record StreamInputs(ClusterClients cluster) {
  /** Refuses a flow that cannot run live. */
  void checkFlow(BoundFlow flow) {
    Set<String> statedNames = flow.listStatedNames();
    if (!statedNames.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The flow, or one that it reads, reads %s as stated, and a stream can only read a row once it has arrived. Remove 'as stated', or keep the flow current with 'fenceline run --on-seal'"
              .formatted(statedNames));
    }
    Map<String, DatasetInfo> datasets = readDatasets(flow.definition());
    for (DatasetInfo source : flow.sources()) {
      if (!isCurrent(source.name(), source.datasetId(), datasets)) {
        throw new FencelineException(
            ErrorCode.DATASET_NOT_LIVE, InputChecker.describeSuperseded(source));
      }
    }
    checkLiveInput(datasets);
  }

  /** Opens the closed datasets of a stream that {@code call} starts, and records that. */
  void openDatasets(HttpCall call, RunSpec spec) {
    List<String> names = listClosedDatasets(spec);
    if (!names.isEmpty()) {
      var command = new CatalogCommand.OpenInputs(names, DatasetGuard.createAuthor(call, false));
      new AuditLog(cluster.catalog(), cluster.node().getGroupClient())
          .recordFencedChange(
              call,
              "open",
              names,
              "run " + spec.runId(),
              () -> {
                // A revert after this check is refused by the fence.
                var _ = listClosedDatasets(spec);
                return cluster.catalog().call(command);
              },
              _ -> "");
    }
  }

  /** Refuses a stream that reads a superseded generation, or no live dataset. */
  private List<String> listClosedDatasets(RunSpec spec) {
    FlowDefinition definition = FlowDefinition.decode(spec.flow().definition());
    Map<String, DatasetInfo> datasets = readDatasets(definition);
    for (SourceDataset source : definition.listSourceDatasets()) {
      if (!isCurrent(source.name(), source.datasetId(), datasets)) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "A backfill, revert or restore has superseded the generation of dataset '%s' that run %s reads. Start a new stream"
                .formatted(source.name(), spec.runId()));
      }
    }
    checkLiveInput(datasets);
    return datasets.values().stream()
        .filter(dataset -> !dataset.isLive())
        .map(DatasetInfo::name)
        .sorted()
        .toList();
  }

  private Map<String, DatasetInfo> readDatasets(FlowDefinition definition) {
    return cluster
        .catalog()
        .call(new CatalogQuery.ListSeals(List.copyOf(definition.listSourceNames())))
        .stream()
        .map(DatasetSeal::current)
        .collect(Collectors.toMap(DatasetInfo::name, Function.identity()));
  }

  private static boolean isCurrent(
      String name, ContentHash datasetId, Map<String, DatasetInfo> datasets) {
    DatasetInfo current = datasets.get(name);
    return current != null && current.datasetId().equals(datasetId);
  }

  private static void checkLiveInput(Map<String, DatasetInfo> datasets) {
    if (datasets.values().stream().noneMatch(DatasetInfo::isLive)) {
      throw new FencelineException(
          ErrorCode.DATASET_NOT_LIVE,
          "No input is live; make one live with 'fenceline dataset open %s', or keep the flow current with 'fenceline run --on-seal'"
              .formatted(Collections.min(datasets.keySet())));
    }
  }
}
