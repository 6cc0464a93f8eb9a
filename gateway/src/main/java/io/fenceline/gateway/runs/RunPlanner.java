package io.fenceline.gateway.runs;

import static io.fenceline.gateway.http.Arguments.checkArgument;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.CurrentDatasets;
import io.fenceline.gateway.flows.DatasetLookup;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.gateway.flows.PlannedFlow;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.flows.SweepGroup;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.GetBatchInterval;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.RunGroup;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.Supervision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates and compiles requests into what the gate runs. It starts nothing. Thread-safe. */
final class RunPlanner {
  private static final long MAX_SWEEP_DEFINITION_BYTES = 64 << 20;
  private static final long MAX_RETENTION_DAYS = 36_500;
  private static final int PLANNING_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  /** A sweep's planning yields the cores to the gateway's other requests. */
  private static final ThreadFactory PLANNING_THREADS =
      Thread.ofPlatform()
          .daemon()
          .name("sweep-planner")
          .priority(Thread.MIN_PRIORITY + 1)
          .factory();

  private static final long MAX_RETAINED_PLAN_BYTES = 64 << 20;

  /**
   * A sweep's runs start concurrently. A repeat is planned again if one preceded the first by more.
   */
  private static final long SWEEP_SEARCH_NANOS = 60 * Times.SECOND;

  private record CheckedInputs(WindowRange windows, @Nullable Long startTime, List<String> notes) {}

  private final ClusterClients cluster;
  private final FlowBinder binder;
  private final InputTimes inputTimes;
  private final SplitDirections splitDirections;
  private final FlowClient flows;
  private final PlanningQueue queue =
      new PlanningQueue(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 2), System::nanoTime);

  RunPlanner(ClusterClients cluster, FlowBinder binder, InputTimes inputTimes) {
    this.cluster = cluster;
    this.binder = binder;
    this.inputTimes = inputTimes;
    var scanner = new RecordScanner(cluster);
    splitDirections = new SplitDirections(scanner::readSegments, scanner::loadSegment);
    flows = new FlowClient(cluster.node());
  }

  /**
   * Plans one run for each combination of {@code grid}; an empty grid has one combination. By
   * default a run reads each input's newest seal. {@code sweepReserver} gets the bytes that the
   * runs will take, before the second one is compiled.
   */
  List<Submission> planRuns(
      String owner,
      SubmissionReader.State state,
      RunRequest request,
      Map<String, List<Double>> grid,
      LongConsumer sweepReserver) {
    checkOptions(request);
    SealedInputs sealed = request.mode() == Run.Mode.LIVE ? null : state.createSealedInputs();
    DatasetLookup datasets = sealed == null ? new CurrentDatasets(cluster.catalog()) : sealed;
    String idempotencyKey = IdempotencyKeys.getOrGenerate(request.idempotencyKey());
    List<Map<String, Double>> combinations = expandGrid(request.params(), grid);
    IntFunction<BoundFlow> compiler =
        index ->
            binder.compileFlow(
                owner, request.flow(), combinations.get(index), datasets, state::checkReader);
    BiFunction<ContentHash, Integer, RunId> runIds =
        (flowId, index) -> cluster.gate().createRunId(flowId, owner, idempotencyKey + "/" + index);
    // The permits of this step limit the inflow of the later ones. A live run takes none, because
    // its compilation waits for the catalog, and its first window depends on when it is planned.
    BoundFlow firstFlow =
        sealed == null ? compiler.apply(0) : queue.callWithPermit(owner, () -> compiler.apply(0));
    RunId firstRunId = runIds.apply(firstFlow.plan().getFlowId(), 0);
    ContentHash sweepId = grid.isEmpty() ? null : createSweepId(firstRunId, request.flow());
    // An attempt starts this run first. The gate recognizes a later one that has overtaken it.
    Future<Optional<RunStatus>> firstRunLookup =
        request.idempotencyKey() == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : flows.startFindRun(firstRunId);
    // The checks of a single run overlap the lookup. They change nothing, and a repeat ignores
    // them.
    Future<CheckedInputs> singleRunInputs =
        grid.isEmpty()
            ? CompletableFuture.supplyAsync(
                () -> checkInputs(firstFlow, sealed, request), Runnable::run)
            : null;
    // Only a run without an end is worth a second lookup.
    boolean findsWidenedRun =
        request.idempotencyKey() != null && grid.isEmpty() && (sealed == null || request.onSeal());
    Optional<RunStatus> firstRun =
        Futures.await(firstRunLookup)
            .or(() ->
                findsWidenedRun
                    ? flows.findRun(runIds.apply(firstFlow.plan().getIdBeforeWidening(), 0))
                    : Optional.empty());
    if (firstRun.isPresent()) {
      List<RunStatus> runs =
          sweepId == null
              ? List.of(firstRun.get())
              : findSweepRuns(firstRun.get(), sweepId, combinations, runIds);
      if (runs.size() == combinations.size()) {
        runs.forEach(run -> RunSubmitter.checkRepeat(run, hashRequest(request), request.preview()));
        return runs.stream().<Submission>map(Submission.Repeat::new).toList();
      }
    }
    long definitionBytes = (long) firstFlow.definition().encode().length * combinations.size();
    checkArgument(
        definitionBytes <= MAX_SWEEP_DEFINITION_BYTES,
        "The sweep's flow definitions exceed " + MAX_SWEEP_DEFINITION_BYTES + " bytes; split it");
    if (combinations.size() > 1) {
      // Another parameter value can give a plan that is retained although the first is not.
      long firstPlanBytes = estimatePlanBytes(firstFlow);
      sweepReserver.accept(
          definitionBytes
              + Math.min(firstPlanBytes * combinations.size(), MAX_RETAINED_PLAN_BYTES)
              + firstPlanBytes * Math.min(combinations.size(), PLANNING_THREAD_COUNT));
    }
    // Shared columns are chosen after all flows are counted. Large plans are compiled again for
    // that.
    List<Optional<BoundFlow>> retainedFlows =
        mapConcurrently(
            combinations.size(),
            index -> {
              BoundFlow flow = index == 0 ? firstFlow : compiler.apply(index);
              boolean isRetained =
                  estimatePlanBytes(flow) <= MAX_RETAINED_PLAN_BYTES / combinations.size();
              if (sharesColumns(request) && !(isRetained && canJoin(flow, request, grid))) {
                binder.getNodeUses().addFlow(flow.plan());
              }
              return Optional.of(flow).filter(_ -> isRetained);
            });
    Map<Map<String, Double>, SweepGroup> groups =
        SweepGroup.planGroups(
            retainedFlows.stream()
                .flatMap(Optional::stream)
                .filter(flow -> canJoin(flow, request, grid))
                .map(flow ->
                    new SweepGroup.Member(
                        flow,
                        selectSweptParameters(flow, grid),
                        new InputChecker(flow, inputTimes, flows)
                            .resolveSealedWindows(
                                Objects.requireNonNull(sealed), request.from(), request.to())))
                .toList(),
            binder.getNodeUses());
    RunGroup sweep = sweepId == null ? null : new RunGroup(sweepId, combinations.size());
    return mapConcurrently(
        combinations.size(),
        index -> {
          BoundFlow flow = retainedFlows.get(index).orElseGet(() -> compiler.apply(index));
          RunId runId = runIds.apply(flow.plan().getFlowId(), index);
          Optional<RunStatus> existing = firstRun.flatMap(_ -> flows.findRun(runId));
          if (existing.isPresent()) {
            RunSubmitter.checkRepeat(existing.get(), hashRequest(request), request.preview());
            return new Submission.Repeat(existing.get());
          }
          SweepGroup group = groups.get(selectSweptParameters(flow, grid));
          CheckedInputs inputs =
              singleRunInputs == null
                  ? checkInputs(flow, sealed, request)
                  : Futures.await(singleRunInputs);
          return new Submission.NewRun(
              createSpec(runId, owner, flow, inputs, sealed, request, sweep, group));
        });
  }

  private static long estimatePlanBytes(BoundFlow flow) {
    return (long) StoredFlows.BYTES_PER_NODE * flow.plan().getNodes().size();
  }

  private boolean canJoin(BoundFlow flow, RunRequest request, Map<String, List<Double>> grid) {
    return !grid.isEmpty()
        && cluster.node().isAtLeast(FeatureLevel.RELEASE_0_7)
        && sharesColumns(request)
        && !request.onSeal()
        && !request.preview()
        && !flow.plan().getInputs().isEmpty()
        && SweepGroup.canJoin(flow);
  }

  private static Map<String, Double> selectSweptParameters(
      BoundFlow flow, Map<String, List<Double>> grid) {
    Map<String, Double> parameters = new TreeMap<>(flow.definition().parameters());
    parameters.keySet().retainAll(grid.keySet());
    return parameters;
  }

  /** Differs between sweeps that share an idempotency key, but not their source or inputs. */
  private static ContentHash createSweepId(RunId firstRunId, FlowFiles files) {
    return ContentHash.of(
        Codec.toJson(List.of(firstRunId.text(), files.text(), new TreeMap<>(files.includes()))));
  }

  /**
   * Returns the runs that earlier attempts started, in the grid's order, without compiling them.
   */
  private List<RunStatus> findSweepRuns(
      RunStatus firstRun,
      ContentHash sweepId,
      List<Map<String, Double>> combinations,
      BiFunction<ContentHash, Integer, RunId> runIds) {
    record Candidate(RunStatus run, Map<String, Double> params) {}
    List<Candidate> candidates = new ArrayList<>();
    cluster
        .gate()
        .streamRuns(firstRun.owner(), null)
        .takeWhile(run -> run.submitTime() >= firstRun.submitTime() - SWEEP_SEARCH_NANOS)
        .forEach(run -> {
          RunMetadata metadata = RunMetadata.decode(run.metadata());
          if (Objects.equals(metadata.sweepId(), sweepId)) {
            candidates.add(new Candidate(run, metadata.params()));
          }
        });
    return IntStream.range(0, combinations.size())
        .boxed()
        .flatMap(index ->
            candidates.stream()
                .filter(each ->
                    each.params().entrySet().containsAll(combinations.get(index).entrySet()))
                .map(Candidate::run)
                .filter(run -> run.runId().equals(runIds.apply(run.flowId(), index)))
                .limit(1))
        .toList();
  }

  private static RunMode resolveMode(RunRequest request) {
    return request.mode() == null ? RunMode.BATCH : RunMode.valueOf(request.mode().name());
  }

  private static ContentHash hashRequest(RunRequest request) {
    return ContentHash.of(
        Codec.toJson(
                Arrays.asList(
                    request.snapshotId(),
                    request.from(),
                    request.to(),
                    resolveMode(request),
                    request.recompute(),
                    request.speed()))
            + (request.onSeal() ? " on seal" : "")
            + (request.retain() == null ? "" : " retain " + request.retain())
            + (request.tags().isEmpty() ? "" : " tags " + new TreeSet<>(request.tags())));
  }

  /** Maps index 0 first and on this thread: it fills the caches, and meets most errors. */
  private static <T> List<T> mapConcurrently(int count, IntFunction<T> mapper) {
    List<T> results = new ArrayList<>(List.of(mapper.apply(0)));
    if (count == 1) {
      return results;
    }
    try (ExecutorService threads =
        Executors.newFixedThreadPool(PLANNING_THREAD_COUNT, PLANNING_THREADS)) {
      List<Future<T>> futures =
          IntStream.range(1, count)
              .mapToObj(index -> threads.submit(() -> mapper.apply(index)))
              .toList();
      try {
        futures.forEach(future -> results.add(Futures.await(future)));
      } finally {
        futures.forEach(future -> future.cancel(false));
      }
    }
    return results;
  }

  private static boolean sharesColumns(RunRequest request) {
    return (request.mode() == null || request.mode() == Run.Mode.BATCH) && !request.recompute();
  }

  private CheckedInputs checkInputs(
      BoundFlow flow, @Nullable SealedInputs sealed, RunRequest request) {
    checkArgument(
        !flow.plan().getInputs().isEmpty(),
        "A flow needs an input, whose frontier decides which windows can run");
    var checker = new InputChecker(flow, inputTimes, flows);
    checker.checkLookAhead(request.recompute());
    checker.noteNullExpressions(sealed != null && !request.onSeal());
    checker.checkAdjustments(splitDirections);
    if (sealed == null) {
      new StreamInputs(cluster).checkFlow(flow);
    }
    WindowRange windows =
        sealed == null
            ? checker.resolveLiveWindows(
                request.from(),
                cluster.getWallNanos(),
                name -> cluster.catalog().call(new GetBatchInterval(name)) > 0)
            : request.onSeal()
                ? checker.resolveOnSealWindows(sealed, request.from())
                : checker.resolveSealedWindows(sealed, request.from(), request.to());
    checker.noteStatedModels(
        windows,
        cluster.getWallNanos(),
        name -> !cluster.catalog().call(new CatalogQuery.ListImportedFiles(name, null)).isEmpty());
    return new CheckedInputs(windows, checker.getStartTime(), checker.getNotes());
  }

  private RunSpec createSpec(
      RunId runId,
      String owner,
      BoundFlow flow,
      CheckedInputs inputs,
      @Nullable SealedInputs sealed,
      RunRequest request,
      @Nullable RunGroup sweep,
      @Nullable SweepGroup group) {
    WindowRange windows = inputs.windows();
    if (sealed != null && !request.onSeal()) {
      new RevertChecker(cluster.catalog(), flows).checkUpstreams(flow, sealed, windows);
      flow.fixCalendars(cluster.calendars(), windows);
    }
    RunMode mode = resolveMode(request);
    List<Integer> sharedNodeIds =
        sharesColumns(request) && !request.onSeal() && group == null
            ? binder
                .getNodeUses()
                .chooseSharedNodes(flow.plan(), flow.keyCount(), windows.getWindowCount())
            : List.of();
    var links =
        request.onSeal()
            ? RunLinks.NONE
            : request.preview()
                ? RunLinks.ofPreview(windows)
                : new RunLinks(
                    RunLinks.listUpstreams(flow.plan(), windows, mode),
                    request.recompute(),
                    null,
                    null);
    // Nothing proves that a plug-in gives the same values again.
    boolean isReproducible = flow.definition().plugins().isEmpty();
    List<String> notes = new ArrayList<>(inputs.notes());
    if (request.retain() != null && !isReproducible) {
      notes.add("The flow calls a plug-in, so its results never expire");
    }
    PlannedFlow planned =
        group == null
            ? flow.planRun(mode, request.recompute(), sharedNodeIds)
                .addSharedCost(binder.getNodeUses())
            : group.planRun(flow);
    return new RunSpec(
        runId,
        owner,
        planned.createDescriptor(cluster, windows),
        sealed == null ? null : sealed.resolveSnapshot(flow.sources()),
        mode,
        request.preview() ? new WindowRange(windows.start(), windows.start()) : windows,
        request.recompute(),
        Objects.requireNonNullElse(request.speed(), 0.0),
        VersionedRecords.encode(
            RunMetadata.of(
                flow,
                hashRequest(request),
                notes,
                links,
                planned.describeSharedColumns(),
                sweep == null ? null : sweep.groupId(),
                inputs.startTime(),
                request.tags())),
        sweep,
        request.onSeal() ? Supervision.HELD : links.getSupervision(mode),
        null,
        sealed == null ? null : sealed.listPinnedIds(flow.sources()),
        request.retain() == null || !isReproducible ? null : request.retain().toNanos(),
        false);
  }

  private static void checkOptions(RunRequest request) {
    RunSearch.checkTags(request.tags());
    Duration retain = request.retain();
    checkArgument(
        retain == null
            || (request.mode() != Run.Mode.LIVE
                && request.speed() == null
                && !request.onSeal()
                && !request.preview()),
        "retain requires mode=batch or replay, and takes no speed, on_seal or preview");
    checkArgument(
        retain == null || (retain.toSeconds() >= 1 && retain.toDays() <= MAX_RETENTION_DAYS),
        "retain must be from 1 second to %d days".formatted(MAX_RETENTION_DAYS));
    Double speed = request.speed();
    checkArgument(speed == null || request.mode() == Run.Mode.REPLAY, "speed requires mode=replay");
    checkArgument(
        speed == null || (speed > 0 && Double.isFinite(speed)),
        "speed=" + speed + " must be positive and finite");
    checkArgument(
        request.mode() != Run.Mode.LIVE
            || (request.snapshotId() == null && request.to() == null && !request.recompute()),
        "A live run takes no snapshot_id, to or recompute");
    checkArgument(
        !request.onSeal()
            || (sharesColumns(request) && request.snapshotId() == null && request.to() == null),
        "on_seal requires mode=batch, and takes no snapshot_id, to or recompute");
    checkArgument(
        !request.preview() || (sharesColumns(request) && !request.onSeal()),
        "preview requires mode=batch, and takes no recompute or on_seal");
  }

  /** Returns the combinations in row-major order: the last parameter varies fastest. */
  static List<Map<String, Double>> expandGrid(
      Map<String, Double> fixedParams, Map<String, List<Double>> grid) {
    List<Map<String, Double>> combinations = List.of(fixedParams);
    for (Map.Entry<String, List<Double>> axis : grid.entrySet()) {
      String name = axis.getKey();
      checkArgument(!fixedParams.containsKey(name), "Param " + name + " is both fixed and swept");
      checkArgument(
          axis.getValue().stream().allMatch(Objects::nonNull),
          "The values of " + name + " must not be null");
      Arguments.checkRange(
          "The sweep's run count",
          (long) combinations.size() * axis.getValue().size(),
          1,
          RunApi.MAX_SWEEP_RUN_COUNT);
      var extended = new ArrayList<Map<String, Double>>();
      for (Map<String, Double> combination : combinations) {
        for (double value : axis.getValue()) {
          extended.add(new HashMap<>(combination));
          extended.getLast().put(name, value);
        }
      }
      combinations = extended;
    }
    return combinations;
  }
}
