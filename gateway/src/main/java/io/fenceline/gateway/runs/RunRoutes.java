package io.fenceline.gateway.runs;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.runs.CriticalPath;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.Futures;
import io.fenceline.core.Records;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.flows.OutputReads;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.TaskTimes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endpoints that submit, describe and control runs. */
public final class RunRoutes implements RouteGroup {
  private static final String HIDDEN_ERROR =
      "The run reads a private dataset, so only its readers see the reason";

  private final ClusterClients cluster;
  private final GateClient gate;
  private final CalendarRegistry calendars;
  private final RunSubmissionService submissions;
  private final RunSupervisor supervisor;
  private final StreamNotes streamNotes;
  private final RunSearch search;
  private final PeriodicTask calendarRefresh;
  private final DatasetGuard guard;

  public RunRoutes(
      ClusterClients cluster,
      FlowBinder binder,
      CalendarRegistry calendars,
      FlowRegistry flowRegistry,
      DatasetGuard guard,
      InputTimes inputTimes,
      StorageUsage usage,
      Previews previews) {
    this.cluster = cluster;
    this.calendars = calendars;
    this.guard = guard;
    gate = cluster.gate();
    calendarRefresh =
        PeriodicTask.start(
            "calendar-refresh",
            CalendarClient.REFRESH_CHECK_INTERVAL,
            cluster.calendars()::refreshEntries);
    search = new RunSearch(gate, flowRegistry);
    var admission = new OutputAdmission(cluster, usage);
    var sealReader = new SealReader(cluster.catalog());
    supervisor = new RunSupervisor(cluster, binder.getStoredFlows(), admission, sealReader);
    var planner = new RunPlanner(cluster, binder, inputTimes);
    streamNotes = new StreamNotes(binder.getStoredFlows(), inputTimes);
    submissions =
        new RunSubmissionService(
            cluster,
            new SubmissionReader(cluster, sealReader),
            planner,
            new VerificationPlanner(cluster, binder),
            new RunSubmitter(cluster, admission),
            supervisor,
            calendars,
            flowRegistry,
            guard,
            previews);
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        RunApi.SUBMIT_RUN,
        (call, request) ->
            describeRun(
                submissions.submitRun(call, request, resolveWait(request.waitMillis())),
                createResultTest(call)));
    router.add(
        RunApi.SUBMIT_SWEEP,
        (call, request) -> describeRuns(call, submissions.submitSweep(call, request)));
    router.add(
        RunApi.LIST_RUNS,
        (call, request) ->
            explainRuns(
                call, search.listRuns(request, call.getPrincipal().name()), _ -> List.of()));
    router.add(
        RunApi.GET_VERSION, (_, request) -> search.findVersion(RunId.parse(request.runId())));
    router.add(
        RunApi.GET_INTERRUPTION,
        (_, request) ->
            new Interruptions(cluster.catalog())
                .findInterruption(gate.getRun(RunId.parse(request.runId()))));
    router.add(RunApi.GET_RUN, this::awaitRun);
    router.add(
        RunApi.GET_FLOW,
        (_, request) -> describeFlow(gate.getRunSpec(RunId.parse(request.runId()))));
    router.add(
        RunApi.LIST_ATTEMPTS, (call, request) -> listAttempts(call, RunId.parse(request.runId())));
    router.add(
        RunApi.GET_CRITICAL_PATH, (_, request) -> findCriticalPath(RunId.parse(request.runId())));
    router.add(
        RunApi.CANCEL_RUN,
        (call, request) ->
            describeRun(gate.cancelRun(getOwnRun(call, request).runId()), createResultTest(call)));
    router.add(
        RunApi.STOP_STREAM,
        (call, request) ->
            describeRun(
                gate.stopStream(getOwnRun(call, request).runId(), call.getPrincipal().name()),
                createResultTest(call)));
    router.add(
        RunApi.RETRY_RUN,
        (call, request) ->
            describeRun(
                submissions.retryRun(call, getOwnRun(call, request).runId()),
                createResultTest(call)));
    router.add(
        RunApi.VERIFY_RUN,
        (call, request) ->
            describeRun(submissions.verifyRun(call, request), createResultTest(call)));
  }

  @Override
  public void close() {
    supervisor.close();
    calendarRefresh.close();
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
    Plan plan = FlowCompiler.compile(definition);
    return new RunApi.RunFlow(
        new FlowFiles(source.text(), source.fileName(), source.includes()),
        metadata.params(),
        List.copyOf(definition.datasets().keySet()),
        metadata.columns(),
        Duration.ofNanos(metadata.windowDuration()),
        upstreams,
        OutputReads.listDatasets(plan),
        OutputReads.listKeys(plan));
  }

  private Run awaitRun(HttpCall call, RunApi.GetRunRequest request) {
    RunId runId = RunId.parse(request.runId());
    Duration wait = resolveWait(request.waitMillis());
    RunStatus run =
        wait.isZero()
            ? gate.getRun(runId)
            : call.awaitWhileConnected(Futures.startAsync(() -> gate.awaitRun(runId, wait)));
    return explainRuns(call, List.of(run), streamNotes::listNotes).runs().getFirst();
  }

  /**
   * Errors, notes and attempts can quote keys, times and values, so they are as private as results.
   */
  private Predicate<RunStatus> createResultTest(HttpCall call) {
    return guard.createResultTest(call.getPrincipal(), gate::getRunSpec);
  }

  private RunApi.AttemptList listAttempts(HttpCall call, RunId runId) {
    RunStatus run = gate.getRun(runId);
    Schedule schedule = RunMetadata.decode(run.metadata()).createSchedule(calendars::readCalendar);
    List<TaskAttempt> attempts = AttemptTimeline.listAttempts(gate.listEvents(runId), schedule);
    return new RunApi.AttemptList(
        createResultTest(call).test(run)
            ? attempts
            : attempts.stream()
                .map(attempt -> Records.replaceComponent(attempt, "detail", ""))
                .toList());
  }

  private CriticalPath findCriticalPath(RunId runId) {
    return CriticalPathFinder.findPath(gate.getRunTrace(runId), gate.listEvents(runId));
  }

  private RunStatus getOwnRun(HttpCall call, RunApi.RunReference request) {
    RunStatus run = gate.getRun(RunId.parse(request.runId()));
    call.getPrincipal().checkOwnerOrAdmin(run.owner(), "Run " + run.runId());
    return run;
  }

  private static Duration resolveWait(long waitMillis) {
    Arguments.checkRange("wait_millis", waitMillis, 0, GateQuery.MAX_WAIT.toMillis());
    return Duration.ofMillis(waitMillis);
  }

  private RunApi.RunList describeRuns(HttpCall call, List<RunStatus> runs) {
    Predicate<RunStatus> canRead = createResultTest(call);
    return new RunApi.RunList(runs.stream().map(run -> describeRun(run, canRead)).toList());
  }

  /** Also says why runs wait, which a run that was just submitted or changed has no answer to. */
  private RunApi.RunList explainRuns(
      HttpCall call, List<RunStatus> runs, Function<RunStatus, List<String>> currentNotes) {
    Predicate<RunStatus> canRead = createResultTest(call);
    Map<RunId, String> reasons = new HashMap<>(gate.listWaitReasons(runs));
    runs.forEach(run -> reasons.computeIfAbsent(run.runId(), _ -> supervisor.findHoldReason(run)));
    return new RunApi.RunList(
        runs.stream()
            .map(
                run -> describeRun(run, canRead, reasons.get(run.runId()), currentNotes.apply(run)))
            .toList());
  }

  private Run describeRun(RunStatus run, Predicate<RunStatus> canRead) {
    return describeRun(run, canRead, null, List.of());
  }

  private Run describeRun(
      RunStatus run,
      Predicate<RunStatus> canRead,
      @Nullable String waitReason,
      List<String> currentNotes) {
    RunMetadata metadata = RunMetadata.decode(run.metadata());
    Schedule schedule = metadata.createSchedule(calendars::findCalendar);
    RunFailure failure = run.failure();
    List<String> notes =
        Stream.concat(
                Stream.ofNullable(metadata.notes()).flatMap(List::stream), currentNotes.stream())
            .distinct()
            .toList();
    boolean isHidden = (failure != null || !notes.isEmpty()) && !canRead.test(run);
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
        failure == null
            ? null
            : ErrorResponse.of(failure.errorCode(), isHidden ? HIDDEN_ERROR : failure.message()),
        isHidden ? List.of() : notes,
        supervisor.findAwaitedInput(run, schedule),
        Objects.requireNonNullElse(metadata.sharedColumns(), List.of()),
        describeTimes(run.taskTimes()),
        describeExecutor(run.taskTimes()),
        SealFollower.isOnSeal(run),
        previewWindows != null,
        metadata.sweepId(),
        run.expireTime() == null ? null : Times.toInstant(run.expireTime()),
        metadata.listTags());
  }

  private static Run.@Nullable Executor describeExecutor(@Nullable TaskTimes times) {
    return times == null ? null : times.hasStages() ? Run.Executor.STAGED : Run.Executor.ROWS;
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
