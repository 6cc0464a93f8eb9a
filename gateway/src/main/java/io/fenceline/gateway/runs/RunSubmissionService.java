package io.fenceline.gateway.runs;

import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.RequestFence;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.runs.RunSubmitter.AdmissionState;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Starts runs for users' requests. Thread-safe.
 *
 * <p>Until a run has started, its submission waits for one disk write: its command to the gate.
 * Planning, the fence and the quota only read. One catalog command then registers the versions,
 * while the run executes. A calendar or dataset that must first be fixed or opened adds its writes.
 */
final class RunSubmissionService {
  /** A shard logs the commands that arrive together in one entry. */
  private static final int SUBMISSION_CONCURRENCY = 64;

  private final ClusterClients cluster;
  private final GateClient gate;
  private final SubmissionReader reader;
  private final RunPlanner planner;
  private final VerificationPlanner verifications;
  private final RunSubmitter submitter;
  private final RunSupervisor supervisor;
  private final CalendarRegistry calendars;
  private final FlowRegistry flowRegistry;
  private final DatasetGuard guard;
  private final Previews previews;

  /** The planned runs of one request. Its registration also changes {@code keyTargets}. */
  private record Batch(
      HttpCall call, List<Submission> submissions, RequestFence fence, List<String> keyTargets) {}

  RunSubmissionService(
      ClusterClients cluster,
      SubmissionReader reader,
      RunPlanner planner,
      VerificationPlanner verifications,
      RunSubmitter submitter,
      RunSupervisor supervisor,
      CalendarRegistry calendars,
      FlowRegistry flowRegistry,
      DatasetGuard guard,
      Previews previews) {
    this.cluster = cluster;
    this.reader = reader;
    this.planner = planner;
    this.verifications = verifications;
    this.submitter = submitter;
    this.supervisor = supervisor;
    this.calendars = calendars;
    this.flowRegistry = flowRegistry;
    this.guard = guard;
    this.previews = previews;
    gate = cluster.gate();
  }

  /** Returns the run once it has ended, or after {@code wait}. */
  RunStatus submitRun(HttpCall call, RunRequest request, Duration wait) {
    AdmissionState admission = submitter.startAdmission(call.getPrincipal());
    Batch batch = planBatch(call, request, Map.of(), _ -> {});
    List<RunStatus> runs = confirmStarts(admitRuns(admission, batch, request.preview()));
    RunStatus run = runs.getFirst();
    Future<RunStatus> outcome =
        wait.isZero() || run.state() != RunState.RUNNING
            ? CompletableFuture.completedFuture(run)
            : Futures.startAsync(() -> gate.awaitRun(run.runId(), wait));
    registerVersions(batch, runs);
    return call.awaitWhileConnected(outcome);
  }

  /** Starts no run unless all are valid. */
  List<RunStatus> submitSweep(HttpCall call, RunApi.SweepRequest request) {
    AdmissionState admission = submitter.startAdmission(call.getPrincipal());
    try (var memory = new SweepMemory(call.getPrincipal().name())) {
      Batch batch = planBatch(call, request.run(), request.grid(), memory::reserveBytes);
      boolean isSinglePreview = request.run().preview() && request.grid().isEmpty();
      List<RunStatus> runs = confirmStarts(admitRuns(admission, batch, isSinglePreview));
      registerVersions(batch, runs);
      return runs;
    }
  }

  RunStatus retryRun(HttpCall call, RunId runId) {
    RunStatus run = gate.getRun(runId);
    Previews.checkNotPreview(run);
    if (RunMetadata.decode(run.metadata()).isStartMoved(getSchedule(run), run.windows().start())) {
      throw createMovedStartError(runId);
    }
    RunSpec spec = gate.getRunSpec(runId);
    guard.checkResultReader(call, () -> spec);
    if (run.state() == RunState.SUCCEEDED) {
      // Nothing resumes, so a stopped stream must not move the frontiers of its imported datasets.
      call.setChangeOutcome(null);
      return run;
    }
    RunStatus retried =
        submitter.admitRuns(
            submitter.startAdmission(call.getPrincipal()),
            List.of(spec),
            () -> supervisor.startRun(call, spec, () -> gate.retryRun(runId)));
    return confirmStarts(List.of(retried)).getFirst();
  }

  RunStatus verifyRun(HttpCall call, RunApi.VerifyRequest request) {
    Principal user = call.getPrincipal();
    RunStatus run = gate.getRun(RunId.parse(request.runId()));
    guard.checkResultReader(call, () -> gate.getRunSpec(run.runId()));
    Previews.checkNotPreview(run);
    WindowRange windows =
        WindowResolver.selectWindows(getSchedule(run), request.from(), request.to());
    Submission submission =
        verifications.planVerification(
            user.name(), run, windows, IdempotencyKeys.getOrGenerate(request.idempotencyKey()));
    RequestFence fence =
        AuditLog.createUnrecordedFence(cluster.node().getGroupClient(), call, List.of());
    var batch = new Batch(call, List.of(submission), fence, List.of());
    return admitRuns(submitter.startAdmission(user), batch, false).getFirst();
  }

  /**
   * Opens the fence after the planning, which can outlast the client's timeout. Only a stream is
   * refused here if it is overtaken. Other runs start first: their repeat then needs no planning,
   * during which it could be overtaken again.
   */
  private Batch planBatch(
      HttpCall call,
      RunRequest request,
      Map<String, List<Double>> grid,
      LongConsumer sweepReserver) {
    Principal user = call.getPrincipal();
    SubmissionReader.State state = reader.startRead(call, request.snapshotId());
    List<Submission> submissions =
        planner.planRuns(user.name(), state, request, grid, sweepReserver);
    List<RunSpec> specs = listNewSpecs(submissions);
    // Refuses an attempt that its repeat has overtaken, whatever flow ids the two resolve to.
    List<String> keyTargets =
        request.idempotencyKey() != null
                && specs.stream().anyMatch(RunSubmissionService::canUndoStop)
            ? List.of("submission\n" + user.name() + "\n" + request.idempotencyKey())
            : List.of();
    List<String> targets = keyTargets;
    if (!specs.isEmpty() && !request.preview()) {
      NamedFlow flow = getFlow(user.name(), specs.getFirst().metadata());
      flowRegistry.prefetchVersions(
          flow, specs.stream().map(spec -> spec.flow().flowId()).toList());
      targets =
          grid.isEmpty() && canUndoStop(specs.getFirst())
              ? listTargets(flow, keyTargets)
              : keyTargets;
    }
    return new Batch(call, submissions, state.openFence(targets), keyTargets);
  }

  private List<RunStatus> admitRuns(
      AdmissionState admission, Batch batch, boolean isSinglePreview) {
    List<RunSpec> specs = listNewSpecs(batch.submissions());
    if (specs.isEmpty()) {
      return startRuns(batch);
    }
    return submitter.admitRuns(
        admission,
        specs,
        () -> {
          if (isSinglePreview) {
            previews.startEarlySession(specs.getFirst());
          }
          return startRuns(batch);
        });
  }

  private List<RunStatus> startRuns(Batch batch) {
    List<Submission> submissions = batch.submissions();
    if (submissions.size() == 1) {
      return List.of(startRun(batch, submissions.getFirst()));
    }
    var firstFailure = new AtomicReference<FencelineException>();
    List<RunStatus> runs =
        submissions.stream()
            .gather(
                Gatherers.mapConcurrent(
                    SUBMISSION_CONCURRENCY,
                    submission -> {
                      try {
                        if (firstFailure.get() == null) {
                          return Optional.of(startRun(batch, submission));
                        }
                      } catch (FencelineException e) {
                        firstFailure.compareAndSet(null, e);
                      }
                      return Optional.<RunStatus>empty();
                    }))
            .flatMap(Optional::stream)
            .toList();
    FencelineException failure = firstFailure.get();
    if (failure == null) {
      return runs;
    }
    // After a transient error, the client's repeat numbers all versions in the grid's order.
    if (runs.isEmpty()
        || (failure.getErrorCode().isRetryable()
            && failure.getErrorCode() != ErrorCode.QUOTA_EXCEEDED)) {
      throw failure;
    }
    registerVersions(batch, confirmStarts(runs));
    throw new FencelineException(
        failure.getErrorCode(),
        "%d of the sweep's %d runs have started, and continue. The next was refused: %s"
            .formatted(runs.size(), submissions.size(), failure.getMessage()),
        failure);
  }

  private RunStatus startRun(Batch batch, Submission submission) {
    return switch (submission) {
      case Submission.Repeat(RunStatus run) -> run;
      case Submission.NewRun(RunSpec spec) ->
          supervisor.startRun(batch.call(), spec, () -> submitSpec(batch, spec));
    };
  }

  private RunStatus submitSpec(Batch batch, RunSpec planned) {
    RunSpec spec =
        planned.withByteQuota(batch.call().getPrincipal().quota().maxStoredBytes() != null);
    long requestTime =
        cluster.getWallNanos() - (System.nanoTime() - batch.call().getArrivalNanos());
    if (!canUndoStop(spec)) {
      return submitter.submitRun(spec, requestTime);
    }
    // Admission and opening datasets can outlast the client, whose repeat may have been stopped
    // since.
    batch.call().checkConnection();
    return batch.fence().createCopy().runAction(() -> submitter.submitRun(spec, requestTime));
  }

  /**
   * Cancels and refuses the runs of one request if a simultaneous change of their calendar has
   * moved a start. Any later change sees the runs, and is refused itself.
   */
  private List<RunStatus> confirmStarts(List<RunStatus> runs) {
    var calendarsByName = new HashMap<String, Optional<Calendar>>();
    for (RunStatus run : runs) {
      RunMetadata metadata = RunMetadata.decode(run.metadata());
      if (run.state() == RunState.RUNNING
          && metadata.startTime() != null
          && metadata.isStartMoved(
              metadata.createSchedule(name ->
                  calendarsByName.computeIfAbsent(
                      name, _ -> RequestFence.callUnfenced(() -> calendars.fenceChanges(name)))),
              run.windows().start())) {
        runs.forEach(each -> gate.cancelRun(each.runId()));
        throw createMovedStartError(run.runId());
      }
    }
    return runs;
  }

  private static FencelineException createMovedStartError(RunId runId) {
    return new FencelineException(
        ErrorCode.INVALID_STATE,
        "A change of its calendar has moved the start of run %s. Submit the run again"
            .formatted(runId));
  }

  /** Numbers the runs' definitions, and makes the last one {@code NAME@latest}. */
  private void registerVersions(Batch batch, List<RunStatus> runs) {
    RunStatus lastRun = runs.getLast();
    if (Previews.findPreviewWindows(lastRun) == null) {
      NamedFlow flow = getFlow(lastRun.owner(), lastRun.metadata());
      batch.fence().advanceCheckTime(reader.getLastLogTime());
      flowRegistry.registerRuns(
          flow,
          runs,
          listNewSpecs(batch.submissions()).isEmpty(),
          batch.fence(),
          listTargets(flow, batch.keyTargets()));
    }
  }

  private Schedule getSchedule(RunStatus run) {
    return RunMetadata.decode(run.metadata()).createSchedule(calendars::readCalendar);
  }

  private static List<RunSpec> listNewSpecs(List<Submission> submissions) {
    return submissions.stream()
        .flatMap(each ->
            each instanceof Submission.NewRun(RunSpec spec) ? Stream.of(spec) : Stream.empty())
        .toList();
  }

  private static NamedFlow getFlow(String owner, byte[] metadata) {
    return new NamedFlow(owner, RunMetadata.decode(metadata).flowName());
  }

  private static List<String> listTargets(NamedFlow flow, List<String> keyTargets) {
    return Stream.concat(Stream.of(FlowRegistry.formatFenceTarget(flow)), keyTargets.stream())
        .toList();
  }

  private static boolean canUndoStop(RunSpec spec) {
    return spec.windows().end() == WindowRange.UNBOUNDED_END;
  }
}
