package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances on-seal runs. Such a run has no last window and is held for good. Batch runs publish its
 * windows, over which its cursor moves. Thread-safe.
 */
record SealFollower(
    ClusterClients cluster,
    StoredFlows storedFlows,
    UpstreamRuns upstreams,
    SealReader sealReader) {
  static boolean isOnSeal(RunStatus run) {
    return run.mode() == RunMode.BATCH && run.windows().end() == WindowRange.UNBOUNDED_END;
  }

  /**
   * Starts the publication of the newly sealed windows once the previous one has ended, and throws
   * if it cannot succeed.
   */
  void publishSealedWindows(RunningRun run) {
    RunStatus status = run.status();
    SealedInputs sealed = readSeals(status);
    BoundFlow flow = bindInputs(status, sealed);
    for (DatasetInfo source : flow.sources()) {
      if (sealed.getDataset(source.name()).generation() > source.generation()) {
        throw new UpstreamRuns.UpstreamException(
            ErrorCode.INVALID_STATE,
            "A backfill, revert or restore has superseded the generation of dataset '%s' that the flow reads. Run the flow, and those that it reads, again"
                .formatted(source.name()));
      }
    }
    long end = flow.plan().getSchedule().findLastSealedWindow(flow.getFrontier()) + 1;
    if (status.cursor() < end && !upstreams.isPublishingFor(status)) {
      var link =
          new RunLinks.UpstreamLink(
              flow.plan().getName(),
              status.runId().text(),
              status.flowId(),
              new WindowRange(status.windows().start(), end));
      flow.fixCalendars(cluster.calendars(), link.windows());
      upstreams.publishWindows(run, link, sealed.resolveSnapshot(flow.sources()));
    }
  }

  /** Returns the input that must be sealed further for the next window, if one must. */
  @Nullable String findAwaitedInput(RunStatus run) {
    BoundFlow flow = bindInputs(run, readSeals(run));
    return run.cursor() > flow.plan().getSchedule().findLastSealedWindow(flow.getFrontier())
        ? WindowResolver.findLimitingInput(flow.listInputDatasets()).name()
        : null;
  }

  private SealedInputs readSeals(RunStatus run) {
    return sealReader.readSeals(
        List.copyOf(storedFlows.getFlow(run.runId().text()).definition().listSourceNames()));
  }

  private BoundFlow bindInputs(RunStatus run, SealedInputs sealed) {
    StoredFlows.StoredFlow stored = storedFlows.getFlow(run.runId().text());
    return storedFlows.bindInputs(stored.definition(), stored.plan(), sealed);
  }
}
