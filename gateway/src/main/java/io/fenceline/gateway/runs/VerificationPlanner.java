package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.protocol.catalog.CatalogCommand;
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
    WindowRange finishedWindows =
        new WindowRange(run.windows().start(), run.cursor()).intersect(windows);
    if (snapshotId == null) {
      snapshotId = captureLiveInputs(flow, finishedWindows).snapshotId();
    }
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

  /** Returns a snapshot of the generations that a live run read. It is no dataset's newest seal. */
  private Snapshot captureLiveInputs(BoundFlow flow, WindowRange windows) {
    List<ContentHash> datasetIds =
        flow.definition().listSourceDatasets().stream()
            .map(UpstreamBinding.SourceDataset::datasetId)
            .toList();
    Snapshot snapshot = cluster.catalog().call(new CatalogCommand.CaptureSnapshot(datasetIds));
    for (DatasetInfo dataset : snapshot.datasets()) {
      // A restore or forced recovery can keep windows whose input it has lost.
      if (!windows.isEmpty()
          && !dataset.isLive()
          && flow.plan().getSchedule().getAsOfTime(windows.end() - 1) > dataset.frontier()) {
        throw new FencelineException(
            ErrorCode.BEYOND_FRONTIER,
            "The generation of dataset '%s' that the live run read ends at %s; verify the windows before then with --to"
                .formatted(dataset.name(), Times.format(dataset.frontier())));
      }
    }
    return snapshot;
  }
}
