package io.fenceline.gateway.runs;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Computes previews for the requests that read them. A submitted preview is only a run without
 * windows that records a flow and a range, so any gateway can compute any part of it. Thread-safe.
 */
public final class Previews {
  private static final int MAX_SESSION_COUNT = 512;

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final StoredFlows storedFlows;
  private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
  private final Map<RunId, PreviewSession> sessionsByRun = new ConcurrentHashMap<>();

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

  /** Starts to compute those of the preview's {@code windows} that are not published. */
  public PreviewSession openSession(RunStatus preview, WindowRange windows) {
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
  private List<RunSpec> planRuns(RunStatus preview, WindowRange windows) {
    var runs = new ArrayList<RunSpec>();
    var pending = new HashMap<ContentHash, UpstreamLink>();
    pending.put(
        preview.flowId(), new UpstreamLink("", preview.runId().text(), preview.flowId(), windows));
    while (!pending.isEmpty()) {
      UpstreamLink link =
          Collections.max(
              pending.values(),
              Comparator.comparingInt(each -> storedFlows.getFlow(each.sourceRunId()).getLevel()));
      pending.remove(link.flowId());
      List<WindowRange> gaps = flows.getFlowState(link.flowId(), link.windows()).gaps();
      if (!gaps.isEmpty()) {
        WindowRange missing = gaps.getFirst().span(gaps.getLast());
        runs.addFirst(createSpec(preview, link, missing));
        Plan plan = storedFlows.getFlow(link.sourceRunId()).plan();
        for (UpstreamLink input : RunLinks.listUpstreams(plan, missing, RunMode.BATCH)) {
          pending.merge(input.flowId(), input, UpstreamLink::span);
        }
      }
    }
    return runs;
  }

  private RunSpec createSpec(RunStatus preview, UpstreamLink link, WindowRange windows) {
    RunSpec source = cluster.gate().getRunSpec(RunId.parse(link.sourceRunId()));
    return new RunSpec(
        cluster.gate().createRunId(link.flowId(), preview.owner(), UUID.randomUUID().toString()),
        preview.owner(),
        link.flowId().equals(preview.flowId())
            ? source.flow()
            : storedFlows
                .bindCurrentInputs(link.sourceRunId())
                .planRun(RunMode.BATCH, false, List.of())
                .createDescriptor(),
        preview.snapshotId(),
        RunMode.BATCH,
        windows,
        false,
        0,
        VersionedRecords.encode(
            RunMetadata.decode(source.metadata()).withLinks(RunLinks.ofPreview(windows))),
        null,
        null,
        cluster.node().getNodeInfo().address());
  }

  private PreviewSession getSession(RunId runId) {
    PreviewSession session = sessionsByRun.get(runId);
    if (session == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, "The preview's request has ended");
    }
    return session;
  }
}
