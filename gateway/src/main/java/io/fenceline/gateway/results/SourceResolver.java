package io.fenceline.gateway.results;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowReference;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.RunStatus;

/** Resolves a run id, or {@code [OWNER:]NAME@VERSION}, to a {@link ResultSource}. Thread-safe. */
final class SourceResolver {
  private final GateClient gate;
  private final CalendarRegistry calendars;
  private final FlowRegistry flowRegistry;
  private final DatasetGuard guard;

  SourceResolver(
      GateClient gate, CalendarRegistry calendars, FlowRegistry flowRegistry, DatasetGuard guard) {
    this.guard = guard;
    this.gate = gate;
    this.calendars = calendars;
    this.flowRegistry = flowRegistry;
  }

  ResultSource resolveSource(HttpCall call, String reference) {
    ResultSource source = findSource(call, reference);
    guard.checkResultReader(call, () -> gate.getRunSpec(source.run().runId()));
    return source;
  }

  private ResultSource findSource(HttpCall call, String reference) {
    if (!reference.contains("@")) {
      return loadRun(reference);
    }
    FlowReference flow = FlowReference.parseOrRefuse(reference, call.getPrincipal().name());
    FlowApi.FlowVersion version = flowRegistry.getVersion(flow);
    return loadSource(flow.withVersion(version.version()).toString(), version.runId(), true);
  }

  private ResultSource loadRun(String runId) {
    try {
      return loadSource(runId, runId, false);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          e.getMessage()
              + ". To read a flow by name, write NAME@latest or NAME@VERSION; 'fenceline flow versions NAME' lists its versions",
          e);
    }
  }

  private ResultSource loadSource(String reference, String runId, boolean isFlowVersion) {
    RunStatus run = gate.getRun(RunId.parse(runId));
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    return new ResultSource(
        reference, run, isFlowVersion, metadata.createSchedule(calendars), metadata.columns());
  }
}
