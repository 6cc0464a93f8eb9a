package io.fenceline.gateway.results;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.RunStatus;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves a run id, or {@code [OWNER:]NAME@VERSION}, to a {@link ResultSource}. Thread-safe. */
final class SourceResolver {
  private static final Pattern FLOW_REFERENCE =
      Pattern.compile("(?:(?<owner>[^:@/]+):)?(?<name>[^:@/]+)@(?<version>[0-9]{1,9}|latest)");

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
    Matcher matcher = FLOW_REFERENCE.matcher(reference);
    Arguments.checkArgument(
        matcher.matches(),
        "Invalid flow '"
            + reference
            + "': expected [OWNER:]NAME@VERSION, with a number or 'latest'");
    var flow =
        new FlowApi.NamedFlow(
            Objects.requireNonNullElse(matcher.group("owner"), call.getPrincipal().name()),
            matcher.group("name"));
    FlowApi.FlowVersion version = getVersion(flow, matcher.group("version"));
    return loadSource(
        flow.owner() + ":" + flow.name() + "@" + version.version(), version.runId(), true);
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

  private FlowApi.FlowVersion getVersion(FlowApi.NamedFlow flow, String versionText) {
    if (versionText.equals("latest")) {
      return flowRegistry.listVersions(flow, Long.MAX_VALUE, 1).getFirst();
    }
    long version = Long.parseLong(versionText);
    return flowRegistry.listVersions(flow, version + 1, 1).stream()
        .filter(found -> found.version() == version)
        .findFirst()
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "Flow %s:%s has no version %d".formatted(flow.owner(), flow.name(), version)));
  }

  private ResultSource loadSource(String reference, String runId, boolean isFlowVersion) {
    RunStatus run = gate.getRun(RunId.parse(runId));
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    return new ResultSource(
        reference, run, isFlowVersion, metadata.createSchedule(calendars), metadata.columns());
  }
}
