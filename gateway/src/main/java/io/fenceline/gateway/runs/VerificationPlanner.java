package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;

/** Plans the runs that verify other runs. Thread-safe. */
record VerificationPlanner(ClusterClients cluster, FlowBinder binder) {
  /** Plans a batch run that recomputes those of {@code windows} that {@code run} has finished. */
  Submission planVerification(
      String owner, RunStatus run, WindowRange windows, String idempotencyKey) {
    RunId runId =
        cluster
            .gate()
            .createRunId(
                run.flowId(),
                owner,
                String.join("/", idempotencyKey, run.runId().text(), windows.toString()));
    return new FlowClient(cluster.node())
        .findRun(runId)
        .<Submission>map(Submission.Repeat::new)
        .orElseGet(() -> new Submission.NewRun(createSpec(runId, owner, run, windows)));
  }

  private RunSpec createSpec(RunId runId, String owner, RunStatus run, WindowRange windows) {
    RunSpec original = cluster.gate().getRunSpec(run.runId());
    ContentHash snapshotId = original.snapshotId();
    BoundFlow flow = binder.getStoredFlows().bindCurrentInputs(run.runId().text());
    if (snapshotId == null) {
      snapshotId = sealLiveInputs(flow.definition()).snapshotId();
    }

    WindowRange finishedWindows =
        new WindowRange(run.windows().start(), run.cursor()).intersect(windows);
    var links =
        new RunLinks(
            List.of(),
            RunLinks.listUpstreams(flow.plan(), finishedWindows, RunMode.BATCH),
            true,
            null,
            null);
    return new RunSpec(
        runId,
        owner,
        flow.planRun(RunMode.BATCH, true, List.of())
            .reviseDescriptor(original.flow(), cluster, finishedWindows),
        snapshotId,
        RunMode.BATCH,
        finishedWindows,
        true,
        0,
        VersionedRecords.encode(RunMetadata.decode(original.metadata()).withLinks(links)),
        null,
        links.getSupervision(RunMode.BATCH));
  }

  /** Returns a snapshot of a live run's datasets that is no dataset's newest seal. */
  private Snapshot sealLiveInputs(FlowDefinition definition) {
    for (UpstreamBinding.SourceDataset source : definition.listSourceDatasets()) {
      DatasetInfo current = cluster.catalog().call(new CatalogQuery.GetDataset(source.name()));
      if (!current.datasetId().equals(source.datasetId())) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "A backfill or restore has replaced the generation of dataset '%s' that the live run read"
                .formatted(source.name()));
      }
    }
    return cluster
        .catalog()
        .call(new CatalogCommand.CaptureSnapshot(List.copyOf(definition.listSourceNames())));
  }
}
