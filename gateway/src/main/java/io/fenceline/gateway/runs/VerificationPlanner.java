package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
            RunLinks.listUpstreams(flow.plan(), finishedWindows, RunMode.BATCH), true, null, null);
    FlowDescriptor descriptor =
        flow.planRun(RunMode.BATCH, true, List.of())
            .reviseDescriptor(original.flow(), cluster, finishedWindows);
    return new RunSpec(
            runId,
            owner,
            new PublishedCalendars(cluster).applyToRun(descriptor, flow.plan(), finishedWindows),
            snapshotId,
            RunMode.BATCH,
            finishedWindows,
            true,
            0,
            VersionedRecords.encode(RunMetadata.decode(original.metadata()).withLinks(links)),
            null,
            links.getSupervision(RunMode.BATCH))
        .withRetention(original.retentionNanos());
  }

  /** Returns a snapshot of the generations that a live run read. It is no dataset's newest seal. */
  private Snapshot captureLiveInputs(BoundFlow flow, WindowRange windows) {
    List<ContentHash> datasetIds =
        flow.definition().listSourceDatasets().stream()
            .map(UpstreamBinding.SourceDataset::datasetId)
            .toList();
    Snapshot snapshot = cluster.catalog().call(new CatalogCommand.CaptureSnapshot(datasetIds));
    var lastReadTimes = new HashMap<ContentHash, Long>();
    collectLastReadTimes(flow.plan(), windows, lastReadTimes, new HashSet<>());
    for (DatasetInfo dataset : snapshot.datasets()) {
      // A restore or forced recovery can keep windows whose input it has lost.
      if (!dataset.isLive()
          && lastReadTimes.getOrDefault(dataset.datasetId(), Long.MIN_VALUE) > dataset.frontier()) {
        throw new FencelineException(
            ErrorCode.BEYOND_FRONTIER,
            "The generation of dataset '%s' that the live run read ends at %s; verify the windows before then with --to"
                .formatted(dataset.name(), Times.format(dataset.frontier())));
      }
    }
    return snapshot;
  }

  /** Finds the last as-of time at which each dataset is read, directly or by an upstream flow. */
  private void collectLastReadTimes(
      Plan plan,
      WindowRange windows,
      Map<ContentHash, Long> timesById,
      Set<Map.Entry<ContentHash, Long>> visitedEnds) {
    if (windows.isEmpty() || !visitedEnds.add(Map.entry(plan.getFlowId(), windows.end()))) {
      return;
    }
    long asOfTime = plan.getSchedule().getAsOfTime(windows.end() - 1);
    plan.getInputs().forEach(input -> timesById.merge(input.datasetId(), asOfTime, Math::max));
    for (RunLinks.UpstreamLink link : RunLinks.listUpstreams(plan, windows, RunMode.BATCH)) {
      collectLastReadTimes(
          link.loadFlow(binder.getStoredFlows()).plan(), link.windows(), timesById, visitedEnds);
    }
  }
}
