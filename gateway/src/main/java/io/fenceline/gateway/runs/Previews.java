package io.fenceline.gateway.runs;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.runs.RunLinks.UpstreamLink;
import io.fenceline.protocol.gate.PreviewRequest;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.transport.Payload;
import io.fenceline.transport.RequestRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes previews for the requests that read them. A submitted preview is only a run without
 * windows that records a flow and a range, so any gateway can compute any part of it. Thread-safe.
 */
public final class Previews {
  private static final int MAX_SESSION_COUNT = 512;

  /** How long a computation that a submission started waits for its reader. */
  private static final Executor AFTER_READ_TIMEOUT =
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS, Thread::startVirtualThread);

  private record EarlySession(WindowRange windows, CompletableFuture<PreviewSession> session) {
    void close() {
      var _ = session.thenAccept(PreviewSession::close);
    }
  }

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final StoredFlows storedFlows;
  private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
  private final Map<RunId, PreviewSession> sessionsByRun = new ConcurrentHashMap<>();

  private final Map<RunId, EarlySession> earlySessions = new ConcurrentHashMap<>();

  public Previews(ClusterClients cluster, StoredFlows storedFlows) {
    this.cluster = cluster;
    this.storedFlows = storedFlows;
    flows = new FlowClient(cluster.node());
    RequestRouter router = cluster.node().getRouter();
    router.register(
        PreviewRequest.DeliverPreview.class,
        request -> getSession(request.runId()).acceptPart(request));
    router.register(
        PreviewRequest.ListPreviewInput.class,
        request ->
            getSession(request.runId()).listPublications(request.flowId(), request.windows()));
    router.register(
        PreviewRequest.ReadPreviewPart.class,
        request ->
            new PreviewRequest.PreviewPart(
                Payload.of(getSession(request.runId()).readPart(request.blob()))));
  }

  /** Returns the range of a preview, or null for any other run. */
  public static @Nullable WindowRange findPreviewWindows(RunStatus run) {
    return RunLinks.of(run).previewWindows();
  }

  public static void checkNotPreview(RunStatus run) {
    Arguments.checkArgument(
        findPreviewWindows(run) == null,
        "Run %s is a preview, which publishes nothing. Its rows and hashes can be read; for anything else, run the flow without --preview"
            .formatted(run.runId()));
  }

  /** Starts to compute a preview while it is submitted, for the read that usually follows. */
  void startEarlySession(RunSpec preview) {
    WindowRange windows = requireNonNull(RunLinks.decode(preview.metadata()).previewWindows());
    EarlySession early =
        earlySessions.computeIfAbsent(
            preview.runId(),
            _ ->
                new EarlySession(
                    windows,
                    CompletableFuture.supplyAsync(
                        () -> startSession(preview, windows), Thread::startVirtualThread)));
    AFTER_READ_TIMEOUT.execute(() -> {
      if (earlySessions.remove(preview.runId(), early)) {
        early.close();
      }
    });
  }

  /** Returns the computation of those of the preview's {@code windows} that are not published. */
  public PreviewSession openSession(RunStatus preview, WindowRange windows) {
    EarlySession early = earlySessions.remove(preview.runId());
    if (early != null && early.windows.equals(windows)) {
      return Futures.await(early.session);
    }
    if (early != null) {
      early.close();
    }
    return startSession(cluster.gate().getRunSpec(preview.runId()), windows);
  }

  private PreviewSession startSession(RunSpec preview, WindowRange windows) {
    List<RunSpec> runs = planRuns(preview, windows);
    if (!sessionPermits.tryAcquire()) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "The gateway is computing %d previews".formatted(MAX_SESSION_COUNT));
    }
    Runnable release =
        () -> {
          runs.forEach(run -> sessionsByRun.remove(run.runId()));
          sessionPermits.release();
        };
    try {
      var session = new PreviewSession(cluster, runs, release);
      runs.forEach(run -> sessionsByRun.put(run.runId(), session));
      Thread.startVirtualThread(session::executeRuns);
      return session;
    } catch (RuntimeException e) {
      release.run();
      throw e;
    }
  }

  /** Visits each flow after all its readers, and returns the runs in the opposite order. */
  private List<RunSpec> planRuns(RunSpec preview, WindowRange windows) {
    ContentHash flowId = preview.flow().flowId();
    StoredFlows.StoredFlow own = storedFlows.getFlow(preview);
    Function<UpstreamLink, StoredFlows.StoredFlow> flowFinder =
        link -> link.flowId().equals(flowId) ? own : link.loadFlow(storedFlows);
    var runs = new ArrayList<RunSpec>();
    var pending = new HashMap<ContentHash, UpstreamLink>();
    pending.put(flowId, new UpstreamLink("", preview.runId().text(), flowId, windows));
    while (!pending.isEmpty()) {
      UpstreamLink link =
          Collections.max(
              pending.values(), Comparator.comparingInt(each -> flowFinder.apply(each).getLevel()));
      pending.remove(link.flowId());
      List<WindowRange> gaps = flows.getFlowState(link.flowId(), link.windows()).unstored();
      if (!gaps.isEmpty()) {
        WindowRange missing = gaps.getFirst().span(gaps.getLast());
        runs.addFirst(createSpec(preview, link, missing));
        Plan plan = flowFinder.apply(link).plan();
        for (UpstreamLink input :
            RunLinks.listRequiredUpstreams(cluster.node(), plan, missing, RunMode.BATCH)) {
          pending.merge(input.flowId(), input, UpstreamLink::span);
        }
      }
    }
    return runs;
  }

  private RunSpec createSpec(RunSpec preview, UpstreamLink link, WindowRange windows) {
    boolean isOwn = link.flowId().equals(preview.flow().flowId());
    RunSpec source =
        isOwn
            ? preview
            : storedFlows.getUpstreamSpec(link.reference(), link.sourceRunId(), link.flowId());
    return new RunSpec(
        cluster.gate().createRunId(link.flowId(), preview.owner(), UUID.randomUUID().toString()),
        preview.owner(),
        isOwn
            ? source.flow()
            : storedFlows
                .bindCurrentInputs(link.loadFlow(storedFlows))
                .planRun(RunMode.BATCH, false, List.of())
                .createDescriptor(cluster, windows),
        preview.snapshotId(),
        RunMode.BATCH,
        windows,
        false,
        0,
        VersionedRecords.encode(
            RunMetadata.decode(source.metadata()).withLinks(RunLinks.ofPreview(windows))),
        null,
        null,
        cluster.node().getNodeInfo().address(),
        null);
  }

  private PreviewSession getSession(RunId runId) {
    PreviewSession session = sessionsByRun.get(runId);
    if (session == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, "The preview's request has ended");
    }
    return session;
  }
}
