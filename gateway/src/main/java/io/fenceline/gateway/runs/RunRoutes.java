package io.fenceline.gateway.runs;

import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.runs.CriticalPath;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.RequestFence;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.datasets.LiveStreams;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import io.fenceline.protocol.gate.TaskTimes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits, describes and controls runs. */
public final class RunRoutes implements RouteGroup {
  private static final int SUBMISSION_CONCURRENCY = 16;

  private final ClusterClients cluster;
  private final GateClient gate;
  private final CalendarRegistry calendars;
  private final FlowRegistry flowRegistry;
  private final DatasetGuard guard;
  private final RunPlanner planner;
  private final Previews previews;
  private final VerificationPlanner verifications;
  private final RunSubmitter submitter;
  private final RunSupervisor supervisor;
  private final StreamNotes streamNotes;

  private record StartedRuns(List<Submission> submissions, List<RunStatus> runs) {
    boolean isRepeat() {
      return submissions.stream().allMatch(Submission.Repeat.class::isInstance);
    }
  }

  public RunRoutes(
      ClusterClients cluster,
      FlowBinder binder,
      CalendarRegistry calendars,
      FlowRegistry flowRegistry,
      DatasetGuard guard,
      InputTimes inputTimes,
      StorageUsage usage,
      Previews previews) {
    this.previews = previews;
    this.guard = guard;
    this.cluster = cluster;
    this.calendars = calendars;
    this.flowRegistry = flowRegistry;
    gate = cluster.gate();
    var admission = new OutputAdmission(cluster, usage);
    var sealReader = new SealReader(cluster.catalog());
    supervisor = new RunSupervisor(cluster, binder.getStoredFlows(), admission, sealReader);
    planner = new RunPlanner(cluster, binder, inputTimes, supervisor.getHolds(), sealReader);
    verifications = new VerificationPlanner(cluster, binder);
    streamNotes = new StreamNotes(binder.getStoredFlows(), inputTimes);
    submitter = new RunSubmitter(cluster, admission);
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(RunApi.SUBMIT_RUN, (call, request) -> describeRun(submitAndAwaitRun(call, request)));
    router.add(RunApi.SUBMIT_SWEEP, (call, request) -> describeRuns(submitSweep(call, request)));
    router.add(RunApi.LIST_RUNS, (_, request) -> explainRuns(listRuns(request), _ -> List.of()));
    router.add(
        RunApi.GET_RUN,
        (_, request) ->
            explainRuns(
                    List.of(
                        gate.awaitRun(
                            RunId.parse(request.runId()), resolveWait(request.waitMillis()))),
                    streamNotes::listNotes)
                .runs()
                .getFirst());
    router.add(
        RunApi.GET_FLOW,
        (_, request) -> describeFlow(gate.getRunSpec(RunId.parse(request.runId()))));
    router.add(RunApi.LIST_ATTEMPTS, (_, request) -> listAttempts(RunId.parse(request.runId())));
    router.add(
        RunApi.GET_CRITICAL_PATH, (_, request) -> findCriticalPath(RunId.parse(request.runId())));
    router.add(
        RunApi.CANCEL_RUN,
        (call, request) -> describeRun(gate.cancelRun(getOwnRun(call, request).runId())));
    router.add(
        RunApi.STOP_STREAM,
        (call, request) ->
            describeRun(
                gate.stopStream(getOwnRun(call, request).runId(), call.getPrincipal().name())));
    router.add(
        RunApi.RETRY_RUN,
        (call, request) -> describeRun(retryRun(call, getOwnRun(call, request).runId())));
    router.add(RunApi.VERIFY_RUN, (call, request) -> describeRun(verifyRun(call, request)));
  }

  @Override
  public void close() {
    supervisor.close();
  }

  public static RunApi.RunFlow describeFlow(RunSpec spec) {
    FlowDefinition definition = FlowDefinition.decode(spec.flow().definition());
    FlowSource source = definition.source();
    RunMetadata metadata = RunMetadata.decode(spec.metadata());
    var upstreams = new TreeMap<String, RunApi.UpstreamFlow>();
    definition
        .datasets()
        .forEach((name, binding) -> {
          UpstreamBinding upstream = binding.upstream();
          if (upstream != null) {
            upstreams.put(name, new RunApi.UpstreamFlow(upstream.reference(), upstream.runId()));
          }
        });
    return new RunApi.RunFlow(
        new FlowFiles(source.text(), source.fileName(), source.includes()),
        metadata.params(),
        List.copyOf(definition.datasets().keySet()),
        metadata.columns(),
        Duration.ofNanos(metadata.windowDuration()),
        upstreams);
  }

  private RunStatus submitAndAwaitRun(HttpCall call, RunRequest request) {
    Duration wait = resolveWait(request.waitMillis());
    var fence = new SubmissionFence(cluster, call);
    StartedRuns started = submitRuns(call, fence, request, Map.of());
    RunStatus run = started.runs().getFirst();
    Future<RunStatus> outcome =
        wait.isZero() || run.state() != RunState.RUNNING
            ? CompletableFuture.completedFuture(run)
            : CompletableFuture.supplyAsync(
                () -> gate.awaitRun(run.runId(), wait), Thread::startVirtualThread);
    registerVersions(started, fence);
    return Futures.await(outcome);
  }

  private List<RunStatus> submitSweep(HttpCall call, RunApi.SweepRequest request) {
    var fence = new SubmissionFence(cluster, call);
    StartedRuns started = submitRuns(call, fence, request.run(), request.grid());
    registerVersions(started, fence);
    return started.runs();
  }

  /** Starts no run unless all are valid. */
  private StartedRuns submitRuns(
      HttpCall call, SubmissionFence fence, RunRequest request, Map<String, List<Double>> grid) {
    Principal user = call.getPrincipal();
    var load = CompletableFuture.supplyAsync(gate::getClusterLoad, Thread::startVirtualThread);
    List<Submission> submissions =
        planner.planRuns(user.name(), guard.createReadCheck(user), request, grid);
    // Planning waits for the coordinators, which can outlast the client's timeout.
    call.checkConnection();
    if (request.idempotencyKey() != null
        && submissions.stream()
            .anyMatch(
                each -> each instanceof Submission.NewRun(RunSpec spec) && canUndoStop(spec))) {
      new SubmissionFence(cluster, call).claimKey(request.idempotencyKey());
    }
    if (grid.isEmpty()
        && submissions.getFirst() instanceof Submission.NewRun(RunSpec spec)
        && !spec.isPreview()) {
      claimNewVersion(spec.owner(), spec.metadata(), spec.flow().flowId(), fence);
    }
    return new StartedRuns(
        submissions,
        confirmStarts(
            admitRuns(
                call,
                fence,
                submissions,
                () -> Futures.await(load),
                request.preview() && grid.isEmpty())));
  }

  /**
   * Orders a request that can add a version. A sweep calls this only after its runs have started:
   * its repeat then needs no planning, which single runs could overtake again.
   */
  private void claimNewVersion(
      String owner, byte[] metadata, ContentHash flowId, SubmissionFence fence) {
    var flow = new NamedFlow(owner, RunMetadata.decode(metadata).flowName());
    if (!flowRegistry.hasCachedVersion(flow, flowId) && fence.addClaim(flow)) {
      flowRegistry.claimName(flow, fence.get());
    }
  }

  private List<RunStatus> admitRuns(
      HttpCall call,
      SubmissionFence fence,
      List<Submission> submissions,
      Supplier<ClusterLoad> load,
      boolean isSinglePreview) {
    List<RunSpec> specs =
        submissions.stream()
            .flatMap(each ->
                each instanceof Submission.NewRun(RunSpec spec) ? Stream.of(spec) : Stream.empty())
            .toList();
    if (specs.isEmpty()) {
      return submitAll(call, fence, submissions);
    }
    return submitter.admitRuns(
        call.getPrincipal(),
        specs,
        load.get(),
        () -> {
          if (isSinglePreview) {
            previews.startEarlySession(specs.getFirst());
          }
          return submitAll(call, fence, submissions);
        });
  }

  private List<RunStatus> submitAll(
      HttpCall call, SubmissionFence fence, List<Submission> submissions) {
    var firstFailure = new AtomicReference<FencelineException>();
    List<RunStatus> runs =
        submissions.stream()
            .gather(
                Gatherers.mapConcurrent(
                    SUBMISSION_CONCURRENCY,
                    submission -> {
                      try {
                        if (firstFailure.get() == null) {
                          return Optional.of(submitRun(call, submission));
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
    registerVersions(new StartedRuns(submissions, confirmStarts(runs)), fence);
    throw new FencelineException(
        failure.getErrorCode(),
        "%d of the sweep's %d runs have started, and continue. The next was refused: %s"
            .formatted(runs.size(), submissions.size(), failure.getMessage()),
        failure);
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

  private RunStatus submitRun(HttpCall call, Submission submission) {
    return switch (submission) {
      case Submission.Repeat(RunStatus run) -> run;
      case Submission.NewRun(RunSpec spec) ->
          supervisor.startRun(call, spec, () -> submitSpec(call, spec));
    };
  }

  private static boolean canUndoStop(RunSpec spec) {
    return spec.windows().end() == WindowRange.UNBOUNDED_END;
  }

  /** Each run has its own fence, because it has its own thread. */
  private RunStatus submitSpec(HttpCall call, RunSpec spec) {
    long requestTime = cluster.getWallNanos() - (System.nanoTime() - call.getArrivalNanos());
    return canUndoStop(spec)
        ? new SubmissionFence(cluster, call)
            .get()
            .runAction(() -> submitter.submitRun(spec, requestTime))
        : submitter.submitRun(spec, requestTime);
  }

  /** Numbers the runs' definitions, and makes the last one {@code NAME@latest}. */
  private void registerVersions(StartedRuns started, SubmissionFence fence) {
    RunStatus lastRun = started.runs().getLast();
    if (Previews.findPreviewWindows(lastRun) != null) {
      return;
    }
    for (RunStatus run : started.runs()) {
      RunMetadata metadata = RunMetadata.decode(run.metadata());
      claimNewVersion(run.owner(), run.metadata(), run.flowId(), fence);
      flowRegistry.registerRun(metadata.flowName(), metadata.params(), run, fence);
    }
    flowRegistry.recordSubmission(
        RunMetadata.decode(lastRun.metadata()).flowName(), lastRun, started.isRepeat(), fence);
  }

  private RunStatus retryRun(HttpCall call, RunId runId) {
    Principal user = call.getPrincipal();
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
    if (run.mode() == RunMode.LIVE) {
      supervisor.getHolds().checkGenerations(spec, List.copyOf(LiveStreams.listInputNames(spec)));
    }
    RunStatus retried =
        submitter.admitRuns(
            user,
            List.of(spec),
            gate.getClusterLoad(),
            () -> supervisor.startRun(call, spec, () -> gate.retryRun(runId)));
    return confirmStarts(List.of(retried)).getFirst();
  }

  private RunStatus verifyRun(HttpCall call, RunApi.VerifyRequest request) {
    Principal user = call.getPrincipal();
    RunStatus run = gate.getRun(RunId.parse(request.runId()));
    guard.checkResultReader(call, () -> gate.getRunSpec(run.runId()));
    Previews.checkNotPreview(run);
    WindowRange windows =
        WindowResolver.selectWindows(getSchedule(run), request.from(), request.to());
    Submission submission =
        verifications.planVerification(
            user.name(), run, windows, IdempotencyKeys.getOrGenerate(request.idempotencyKey()));
    return admitRuns(
            call,
            new SubmissionFence(cluster, call),
            List.of(submission),
            gate::getClusterLoad,
            false)
        .getFirst();
  }

  private List<RunStatus> listRuns(RunApi.ListRunsRequest request) {
    RunState state = request.state() == null ? null : RunState.valueOf(request.state().name());
    return gate.listRuns(
        request.owner(),
        state,
        Arguments.toNanos(request.before(), Long.MAX_VALUE),
        Arguments.resolveLimit(request.limit()));
  }

  private RunApi.AttemptList listAttempts(RunId runId) {
    Schedule schedule = getSchedule(gate.getRun(runId));
    return new RunApi.AttemptList(AttemptTimeline.listAttempts(gate.listEvents(runId), schedule));
  }

  private CriticalPath findCriticalPath(RunId runId) {
    return CriticalPathFinder.findPath(gate.getRunTrace(runId), gate.listEvents(runId));
  }

  private RunStatus getOwnRun(HttpCall call, RunApi.RunReference request) {
    RunStatus run = gate.getRun(RunId.parse(request.runId()));
    call.getPrincipal().checkOwnerOrAdmin(run.owner(), "Run " + run.runId());
    return run;
  }

  private Schedule getSchedule(RunStatus run) {
    return RunMetadata.decode(run.metadata()).createSchedule(calendars::readCalendar);
  }

  private static Duration resolveWait(long waitMillis) {
    Arguments.checkRange("wait_millis", waitMillis, 0, GateQuery.MAX_WAIT.toMillis());
    return Duration.ofMillis(waitMillis);
  }

  private RunApi.RunList describeRuns(List<RunStatus> runs) {
    return new RunApi.RunList(runs.stream().map(this::describeRun).toList());
  }

  /** Also says why runs wait, which a run that was just submitted or changed has no answer to. */
  private RunApi.RunList explainRuns(
      List<RunStatus> runs, Function<RunStatus, List<String>> currentNotes) {
    Map<RunId, String> reasons = new HashMap<>(gate.listWaitReasons(runs));
    runs.forEach(run -> reasons.computeIfAbsent(run.runId(), _ -> supervisor.findHoldReason(run)));
    return new RunApi.RunList(
        runs.stream()
            .map(run -> describeRun(run, reasons.get(run.runId()), currentNotes.apply(run)))
            .toList());
  }

  private Run describeRun(RunStatus run) {
    return describeRun(run, null, List.of());
  }

  private Run describeRun(RunStatus run, @Nullable String waitReason, List<String> currentNotes) {
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    Schedule schedule = metadata.createSchedule(calendars::findCalendar);
    RunFailure failure = run.failure();
    WindowRange previewWindows = Previews.findPreviewWindows(run);
    return new Run(
        run.runId().text(),
        run.flowId(),
        run.snapshotId(),
        Run.Mode.valueOf(run.mode().name()),
        Run.State.valueOf(run.state().name()),
        previewWindows == null ? run.getWindowCount() : previewWindows.getWindowCount(),
        previewWindows == null ? run.publishedWindowCount() : 0,
        run.computedWindowCount(),
        run.owner(),
        metadata.flowName(),
        metadata.params(),
        run.cursor() > run.windows().start()
            ? WindowResolver.findWindowEnd(schedule, run.cursor() - 1)
            : null,
        measureLagMillis(run, schedule),
        waitReason,
        Times.toInstant(run.submitTime()),
        run.finishTime() == null ? null : Times.toInstant(run.finishTime()),
        run.stopTime() == null ? null : Times.toInstant(run.stopTime()),
        run.stoppedBy(),
        failure == null ? null : ErrorResponse.of(failure.errorCode(), failure.message()),
        Stream.concat(
                Stream.ofNullable(metadata.notes()).flatMap(List::stream), currentNotes.stream())
            .toList(),
        supervisor.findAwaitedInput(run, schedule),
        Objects.requireNonNullElse(metadata.sharedColumns(), List.of()),
        describeTimes(run.taskTimes()),
        SealFollower.isOnSeal(run),
        previewWindows != null,
        metadata.sweepId());
  }

  private static Run.@Nullable TaskTimes describeTimes(@Nullable TaskTimes times) {
    return times == null
        ? null
        : new Run.TaskTimes(
            times.inputNanos() / Times.MILLISECOND,
            times.evaluationNanos() / Times.MILLISECOND,
            times.stagingNanos() / Times.MILLISECOND);
  }

  private @Nullable Long measureLagMillis(RunStatus run, Schedule schedule) {
    if (run.mode() != RunMode.LIVE
        || run.state() != RunState.RUNNING
        || run.cursor() > schedule.getLastWindow()) {
      return null;
    }
    return Math.max(0, cluster.getWallNanos() - schedule.getAsOfTime(run.cursor()))
        / Times.MILLISECOND;
  }
}
