package io.fenceline.gateway.runs;

import static io.fenceline.gateway.http.Arguments.checkArgument;

import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.gateway.flows.PlannedFlow;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.Supervision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates and compiles requests into what the gate runs. It starts nothing. Thread-safe. */
final class RunPlanner {
  private static final long MAX_SWEEP_DEFINITION_BYTES = 64 << 20;
  private static final int PLANNING_THREAD_COUNT = 4;

  private final ClusterClients cluster;
  private final FlowBinder binder;
  private final InputTimes inputTimes;
  private final DatasetHolds holds;

  RunPlanner(ClusterClients cluster, FlowBinder binder, InputTimes inputTimes, DatasetHolds holds) {
    this.cluster = cluster;
    this.binder = binder;
    this.inputTimes = inputTimes;
    this.holds = holds;
  }

  /**
   * Plans one run for each combination of {@code grid}; an empty grid has one combination. By
   * default a run reads each input's newest seal.
   */
  List<RunSpec> planRuns(
      String owner,
      Consumer<String> readCheck,
      RunRequest request,
      Map<String, List<Double>> grid) {
    checkOptions(request);
    SealedInputs sealed =
        request.mode() == Run.Mode.LIVE
            ? null
            : new SealedInputs(cluster.catalog(), request.snapshotId());
    List<DatasetInfo> datasets =
        sealed == null
            ? cluster.catalog().call(new CatalogQuery.ListDatasets())
            : sealed.listDatasets();
    String idempotencyKey = IdempotencyKeys.getOrGenerate(request.idempotencyKey());
    List<Map<String, Double>> combinations = expandGrid(request.params(), grid);
    List<BoundFlow> flows =
        mapConcurrently(
            combinations.size(),
            index -> {
              BoundFlow flow =
                  binder.compileFlow(
                      owner,
                      request.flow(),
                      combinations.get(index),
                      datasets,
                      readCheck,
                      sealed == null ? _ -> {} : sealed::checkMissingDataset);
              checkArgument(
                  index > 0
                      || (long) flow.definition().encode().length * combinations.size()
                          <= MAX_SWEEP_DEFINITION_BYTES,
                  "The sweep's flow definitions exceed "
                      + MAX_SWEEP_DEFINITION_BYTES
                      + " bytes; split it");
              return flow;
            });
    if (sharesColumns(request)) {
      flows.forEach(flow -> binder.getNodeUses().addFlow(flow.plan()));
    }
    ContentHash sweepId = grid.isEmpty() ? null : ContentHash.of(owner + "\n" + idempotencyKey);
    return mapConcurrently(
        flows.size(),
        index -> {
          BoundFlow flow = flows.get(index);
          RunId runId =
              cluster
                  .gate()
                  .createRunId(flow.plan().getFlowId(), owner, idempotencyKey + "/" + index);
          return createSpec(runId, owner, flow, sealed, request, sweepId);
        });
  }

  /** Maps index 0 first and on this thread: it fills the caches, and meets most errors. */
  private static <T> List<T> mapConcurrently(int count, IntFunction<T> mapper) {
    List<T> results = new ArrayList<>(List.of(mapper.apply(0)));
    try (ExecutorService threads = Executors.newFixedThreadPool(PLANNING_THREAD_COUNT)) {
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

  private RunSpec createSpec(
      RunId runId,
      String owner,
      BoundFlow flow,
      @Nullable SealedInputs sealed,
      RunRequest request,
      @Nullable ContentHash sweepId) {
    checkArgument(
        !flow.plan().getInputs().isEmpty(),
        "A flow needs an input, whose frontier decides which windows can run");
    List<String> heldDatasets = sealed == null ? holds.selectImportedDatasets(flow) : List.of();
    var checker = new InputChecker(flow, inputTimes);
    WindowRange windows =
        sealed == null
            ? checker.resolveLiveWindows(request.from(), cluster.getWallNanos())
            : request.onSeal()
                ? checker.resolveOnSealWindows(sealed, request.from())
                : checker.resolveSealedWindows(sealed, request.from(), request.to());
    if (sealed != null && !request.onSeal()) {
      flow.fixCalendars(cluster.calendars(), windows);
    }
    RunMode mode = request.mode() == null ? RunMode.BATCH : RunMode.valueOf(request.mode().name());

    ContentHash requestHash =
        ContentHash.of(
            Codec.toJson(
                    Arrays.asList(
                        request.snapshotId(),
                        request.from(),
                        request.to(),
                        mode,
                        request.recompute(),
                        request.speed()))
                + (request.onSeal() ? " on seal" : ""));
    List<Integer> sharedNodeIds =
        sharesColumns(request) && !request.onSeal()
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
                    heldDatasets,
                    RunLinks.listUpstreams(flow.plan(), windows, mode),
                    request.recompute(),
                    null,
                    null);
    PlannedFlow planned = flow.planRun(mode, request.recompute(), sharedNodeIds);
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
                requestHash,
                checker.getNotes(),
                links,
                planned.describeSharedColumns(),
                sweepId,
                checker.getStartTime())),
        null,
        request.onSeal() ? Supervision.HELD : links.getSupervision(mode));
  }

  private static void checkOptions(RunRequest request) {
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
