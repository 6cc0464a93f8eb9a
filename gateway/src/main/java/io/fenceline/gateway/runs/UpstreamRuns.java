package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.runs.RunLinks.UpstreamLink;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateQuery.FlowState;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the runs that publish what another run reads. Their ids follow from their purpose, so
 * gateways that do so at once start the same run. Thread-safe.
 */
final class UpstreamRuns {
  private final ClusterClients cluster;
  private final FlowClient flows;
  private final StoredFlows storedFlows;
  private final OutputAdmission admission;
  private final RunQuotas quotas;
  private final Consumer<RunStatus> onStart;

  /** Tells that a run can never get its inputs, and so must fail. */
  static final class UpstreamException extends FencelineException {
    private static final long serialVersionUID = 1;

    UpstreamException(ErrorCode errorCode, String message) {
      super(errorCode, message);
    }
  }

  UpstreamRuns(
      ClusterClients cluster,
      FlowClient flows,
      StoredFlows storedFlows,
      OutputAdmission admission,
      Consumer<RunStatus> onStart) {
    this.admission = admission;
    quotas = new RunQuotas(cluster, admission);
    this.cluster = cluster;
    this.flows = flows;
    this.storedFlows = storedFlows;
    this.onStart = onStart;
  }

  /** Returns what {@code run} reads now. A change of a calendar can move its windows. */
  List<UpstreamLink> listLinks(RunStatus run) {
    List<UpstreamLink> links = RunLinks.of(run).upstreams();
    return links.isEmpty()
        ? links
        : RunLinks.listRequiredUpstreams(
            cluster.node(),
            storedFlows.getFlow(run.runId().text()).plan(),
            run.windows(),
            run.mode());
  }

  /** Returns the batch run to wait for, or nothing once the link's windows are ready. */
  Optional<RunId> publishWindows(
      RunningRun reader, UpstreamLink link, @Nullable ContentHash snapshotId) {
    FlowState state = pinWindows(reader, link);
    if (!RunLinks.of(reader.status()).recomputesUpstreams()
        && !(state.hasUncheckedWindows() && link.loadFlow(storedFlows).plan().checksIntegers())) {
      if (state.unstored().isEmpty()) {
        return Optional.empty();
      }
      Optional<RunId> restoration = restoreEvictedWindows(reader, link, state);
      if (restoration.isPresent()) {
        return restoration;
      }
      var missing =
          new WindowRange(state.unstored().getFirst().start(), state.unstored().getLast().end());
      for (RunningRun other : state.runs()) {
        RunStatus run = other.status();
        // Any other run can be queued for long. The gate still computes each window only once.
        if (run.mode() == RunMode.BATCH
            && run.owner().equals(reader.status().owner())
            && run.windows().contains(missing)
            && RunLinks.of(run).origin() != null) {
          return Optional.of(run.runId());
        }
      }
    }
    RunStatus run = startRun(reader, link, link.windows(), snapshotId, "");
    return run.state() == RunState.SUCCEEDED ? Optional.empty() : Optional.of(run.runId());
  }

  private FlowState pinWindows(RunningRun reader, UpstreamLink link) {
    FlowState state = flows.getFlowState(link.flowId(), link.windows());
    if (!state.canExpire()) {
      return state;
    }
    // Only published windows can have been evicted, and a stream's are pinned after its first call.
    WindowRange windows = link.windows();
    if (!state.gaps().isEmpty() && state.gaps().getLast().end() == windows.end()) {
      windows = new WindowRange(windows.start(), state.gaps().getLast().start());
    }
    try {
      admission.getPins().admitWindows(link.flowId(), windows, reader.status().owner());
    } catch (FencelineException e) {
      throw e.getErrorCode() == ErrorCode.QUOTA_EXCEEDED
          ? new UpstreamException(
              e.getErrorCode(), "Cannot keep '%s': %s".formatted(link.reference(), e.getMessage()))
          : e;
    }
    return flows.pinUpstreamWindows(link.flowId(), link.windows());
  }

  /** Returns whether a run that the cluster started for {@code onSealRun} is unfinished. */
  boolean isPublishingFor(RunStatus onSealRun) {
    return flows.getFlowState(onSealRun.flowId(), new WindowRange(0, 0)).runs().stream()
        .map(run -> RunLinks.of(run.status()).origin())
        .anyMatch(origin -> origin != null && origin.runId().equals(onSealRun.runId()));
  }

  /** Makes sure that a stream is publishing the first missing window of {@code link}. */
  void shareOrStartStream(RunningRun reader, UpstreamLink link) {
    FlowState state = pinWindows(reader, link);
    long firstMissing = state.unstored().getFirst().start();
    long end = WindowRange.UNBOUNDED_END;
    for (RunningRun other : state.runs()) {
      RunStatus run = other.status();
      if (run.mode() == RunMode.LIVE
          && run.windows().contains(firstMissing)
          && run.cursor() == firstMissing) {
        return;
      }
      if (run.mode() == RunMode.LIVE && run.windows().start() > firstMissing) {
        end = Math.min(end, run.windows().start());
      }
    }
    var windows = new WindowRange(firstMissing, end);
    List<ContentHash> datasetIds =
        link.loadFlow(storedFlows).definition().listSourceDatasets().stream()
            .map(SourceDataset::datasetId)
            .toList();
    String predecessor = "";
    while (flows.applyStreamStop(reader.status().runId(), datasetIds).isEmpty()) {
      RunStatus run = startRun(reader, link, windows, null, predecessor);
      // Only a stream that was stopped before its first window needs a successor.
      if (run.state() != RunState.SUCCEEDED || run.cursor() != firstMissing) {
        return;
      }
      predecessor = run.runId().text();
    }
  }

  /** Returns whether another stream does the work of {@code stream}, which the cluster started. */
  boolean isRedundant(RunStatus stream) {
    return flows.getFlowState(stream.flowId(), new WindowRange(0, 0)).runs().stream()
        .map(RunningRun::status)
        .anyMatch(other ->
            other.mode() == RunMode.LIVE
                && isUnbounded(other)
                && other.windows().start() <= stream.cursor()
                && other.cursor() >= stream.cursor()
                && (RunLinks.of(other).origin() == null
                    || other.submitTime() < stream.submitTime()));
  }

  /** Returns the first input of a running run that lacks a window which the run needs now. */
  @Nullable String findAwaitedInput(RunStatus run, Schedule schedule) {
    for (UpstreamLink link : listLinks(run)) {
      WindowRange windows = link.windows();
      if (run.mode() == RunMode.LIVE) {
        long time =
            Math.min(
                cluster.getWallNanos(),
                schedule.getAsOfTime(Math.min(run.cursor(), schedule.getLastWindow())));
        Schedule upstream = link.loadFlow(storedFlows).plan().getSchedule();
        windows =
            new WindowRange(
                windows.start(),
                Math.max(windows.start(), upstream.findLastSealedWindow(time) + 1));
      }
      if (!flows.getFlowState(link.flowId(), windows).unstored().isEmpty()) {
        return link.reference();
      }
    }
    return null;
  }

  /**
   * Returns the run that restores the link's first evicted windows. An ordinary run could not, if a
   * revert has dropped their input.
   */
  private Optional<RunId> restoreEvictedWindows(
      RunningRun reader, UpstreamLink link, FlowState state) {
    var restorer = new ResultRestorer(cluster);
    return state.unstored().stream()
        .flatMap(windows -> cluster.gate().streamPublications(link.flowId(), windows))
        .filter(Publication::isEvicted)
        .findFirst()
        .map(evicted -> restorer.splitByRun(link.flowId(), evicted).getFirst())
        .map(evicted ->
            state.runs().stream()
                .map(RunningRun::status)
                .filter(run ->
                    ResultRestorer.isRestoration(run) && run.windows().contains(evicted.windows()))
                .findFirst()
                .orElseGet(() ->
                    restorer.submitRestoration(
                        evicted,
                        "/" + reader.status().runId() + "/" + reader.retryCount(),
                        reader.status().owner())))
        .map(run -> checkNotFailed(run, link).runId());
  }

  private static boolean isUnbounded(RunStatus run) {
    return run.windows().end() == WindowRange.UNBOUNDED_END;
  }

  /** Starts a run, live without {@code snapshotId}, unless it exists. Throws if it has failed. */
  private RunStatus startRun(
      RunningRun reader,
      UpstreamLink link,
      WindowRange windows,
      @Nullable ContentHash snapshotId,
      String predecessor) {
    RunStatus status = reader.status();
    RunLinks.Origin origin =
        Objects.requireNonNullElse(
            RunLinks.of(status).origin(),
            new RunLinks.Origin(status.runId(), status.runId().text()));
    if (reader.retryCount() > 0) {
      origin = new RunLinks.Origin(origin.runId(), origin.key() + "/" + reader.retryCount());
    }
    RunId runId =
        cluster
            .gate()
            .createRunId(link.flowId(), status.owner(), origin.key() + windows + predecessor);
    RunStatus run = flows.findRun(runId).orElse(null);
    if (run == null) {
      RunSpec spec = createSpec(runId, status, origin, link, windows, snapshotId);
      boolean isContinuous =
          isUnbounded(status)
              || flows.findRun(origin.runId()).filter(UpstreamRuns::isUnbounded).isPresent();
      // Neither a quota nor a lack of space ends a running stream.
      run =
          spec.mode() == RunMode.LIVE
              ? cluster.gate().submitRun(spec)
              : submitWithinQuota(spec, link, origin.runId(), isContinuous);
      onStart.accept(run);
    }
    return checkNotFailed(run, link);
  }

  private static RunStatus checkNotFailed(RunStatus run, UpstreamLink link) {
    RunFailure failure = run.failure();
    if (failure != null || run.state() == RunState.CANCELLED) {
      throw new UpstreamException(
          failure == null ? ErrorCode.RUN_FAILED : failure.errorCode(),
          "Run %s of '%s' %s"
              .formatted(
                  run.runId(),
                  link.reference(),
                  failure == null ? "was cancelled" : "failed: " + failure.message()));
    }
    return run;
  }

  /**
   * Unfinished runs' estimates do not count if {@code isContinuous}, so they fail no stream or
   * on-seal run.
   */
  private RunStatus submitWithinQuota(
      RunSpec spec, UpstreamLink link, RunId originId, boolean isContinuous) {
    var isAdmitted = new AtomicBoolean();
    try {
      var quota = Quota.UNSET.withMaxStoredBytes(admission.getQuota(spec.owner()).maxStoredBytes());
      admission.checkOutput(spec.owner(), quota, List.of(spec));
      return quotas.submitWithinQuota(
          spec.owner(),
          isContinuous ? Quota.UNSET : quota,
          List.of(spec),
          () -> quotas.readUsage(spec.owner()),
          () -> {
            // Another gateway can have failed the reader for its quota, before the user made room.
            if (!flows.isRunning(originId)) {
              throw new FencelineException(
                  ErrorCode.UNAVAILABLE,
                  "Run %s has ended, and needs no input".formatted(originId));
            }
          },
          () -> {
            isAdmitted.set(true);
            return cluster.gate().submitRun(spec.withByteQuota(quota.maxStoredBytes() != null));
          });
    } catch (FencelineException e) {
      // Before admission this code means max_stored_bytes, which fails the reader.
      boolean isOverQuota = e.getErrorCode() == ErrorCode.QUOTA_EXCEEDED;
      if (isAdmitted.get() || (!isOverQuota && e.getErrorCode().isRetryable())) {
        throw e;
      }
      throw new UpstreamException(
          e.getErrorCode(), "Cannot publish '%s': %s".formatted(link.reference(), e.getMessage()));
    }
  }

  private RunSpec createSpec(
      RunId runId,
      RunStatus reader,
      RunLinks.Origin origin,
      UpstreamLink link,
      WindowRange windows,
      @Nullable ContentHash snapshotId) {
    RunMode mode = snapshotId == null ? RunMode.LIVE : RunMode.BATCH;
    RunLinks readerLinks = RunLinks.of(reader);
    boolean recomputes = readerLinks.recomputesUpstreams();
    BoundFlow flow = storedFlows.bindCurrentInputs(link.loadFlow(storedFlows));
    if (mode == RunMode.BATCH) {
      flow.fixCalendars(cluster.calendars(), windows);
    }
    var links =
        new RunLinks(RunLinks.listUpstreams(flow.plan(), windows, mode), recomputes, origin, null);
    FlowDescriptor descriptor =
        flow.planRun(mode, recomputes, List.of()).createDescriptor(cluster, windows);
    String note = "The cluster started this run for run " + origin.runId();
    return new RunSpec(
        runId,
        reader.owner(),
        mode == RunMode.LIVE
            ? descriptor
            : new PublishedCalendars(cluster).applyToRun(descriptor, flow.plan(), windows),
        snapshotId,
        mode,
        windows,
        recomputes,
        0,
        VersionedRecords.encode(
            RunMetadata.of(
                flow, ContentHash.ZERO, List.of(note), links, List.of(), null, null, List.of())),
        null,
        links.getSupervision(mode),
        null,
        mode == RunMode.LIVE ? null : cluster.gate().getRunSpec(reader.runId()).pinnedDatasetIds());
  }
}
