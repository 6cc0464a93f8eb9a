package io.fenceline.gateway.runs;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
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
import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.protocol.gate.RunSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps imported datasets live for as long as streams read them. Thread-safe. */
final class DatasetHolds {
  /** A hold precedes its stream's submission, so a new one may have no stream yet. */
  private static final long MIN_HOLD_NANOS = 5 * Times.SECOND;

  private final ClusterClients cluster;

  DatasetHolds(ClusterClients cluster) {
    this.cluster = cluster;
  }

  List<LiveHold> listHolds() {
    return cluster.catalog().call(new CatalogQuery.ListLiveHolds());
  }

  /** Returns the imported datasets of a live run, and refuses a run without a feed. */
  List<String> selectImportedDatasets(BoundFlow flow) {
    List<DatasetInfo> sources = flow.sources();
    return selectImportedDatasets(
        sources,
        cluster
            .catalog()
            .call(new CatalogQuery.ListSeals(sources.stream().map(DatasetInfo::name).toList())));
  }

  /**
   * Judges only by {@code seals}, because a hold can have ended since {@code sources} were read.
   */
  static List<String> selectImportedDatasets(List<DatasetInfo> sources, List<DatasetSeal> seals) {
    Map<ContentHash, DatasetSeal> sealsById =
        seals.stream().collect(Collectors.toMap(seal -> seal.current().datasetId(), seal -> seal));
    List<DatasetInfo> imported = new ArrayList<>();
    for (DatasetInfo source : sources) {
      DatasetSeal seal = sealsById.get(source.datasetId());
      if (seal == null) {
        throw new FencelineException(
            ErrorCode.DATASET_NOT_LIVE, InputChecker.describeSuperseded(source));
      }
      if (!seal.current().isLive() || seal.isHeld()) {
        imported.add(source);
      }
    }
    if (imported.size() == sources.size()) {
      String name = sources.getFirst().name();
      throw new FencelineException(
          ErrorCode.DATASET_NOT_LIVE,
          "No input is live; make one live with 'fenceline dataset open %s', or keep the flow current with 'fenceline run --on-seal'"
              .formatted(name));
    }
    return imported.stream().map(DatasetInfo::name).toList();
  }

  /** Holds the imported datasets of a stream that {@code call} starts, and records that. */
  void holdInputs(HttpCall call, RunSpec spec) {
    List<String> names = RunLinks.decode(spec.metadata()).heldDatasets();
    if (!names.isEmpty()) {
      var command = new CatalogCommand.HoldDatasets(names, DatasetGuard.createAuthor(call, false));
      new AuditLog(cluster.catalog(), cluster.node().getGroupClient())
          .recordFencedChange(
              call,
              "hold",
              names,
              "run " + spec.runId(),
              () -> {
                checkGenerations(spec, names);
                return cluster.catalog().call(command);
              },
              _ -> "");
    }
  }

  /** Refuses a stream that reads a superseded generation of one of {@code names}. */
  void checkGenerations(RunSpec spec, List<String> names) {
    Set<ContentHash> currentIds =
        cluster.catalog().call(new CatalogQuery.ListSeals(names)).stream()
            .map(seal -> seal.current().datasetId())
            .collect(Collectors.toSet());
    for (SourceDataset source :
        FlowDefinition.decode(spec.flow().definition()).listSourceDatasets()) {
      if (names.contains(source.name()) && !currentIds.contains(source.datasetId())) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "A backfill, revert or restore has superseded the generation of dataset '%s' that run %s reads. Start a new stream"
                .formatted(source.name(), spec.runId()));
      }
    }
  }

  private void holdDatasets(Collection<String> names) {
    names.forEach(name -> cluster.catalog().call(new CatalogCommand.HoldLive(name)));
  }

  /** Reconciles {@code holds}, which were listed before {@code neededNames} were. */
  void updateHolds(List<LiveHold> holds, Set<String> neededNames) {
    for (LiveHold hold : holds) {
      Long holdTime = hold.holdTime();
      if (holdTime != null
          && !neededNames.contains(hold.datasetName())
          && cluster.getWallNanos() - holdTime > MIN_HOLD_NANOS) {
        cluster.catalog().call(new CatalogCommand.ReleaseLive(hold.datasetName(), holdTime));
      }
    }
    holdDatasets(
        holds.stream()
            .filter(hold -> hold.holdTime() == null && neededNames.contains(hold.datasetName()))
            .map(LiveHold::datasetName)
            .toList());
  }
}
