package io.fenceline.gateway.runs;

import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.runs.Run;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.PreviewRequest;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.transport.Ack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One computation of a preview, for one request: a run for the flow and for each upstream flow that
 * lacks windows, whose results come to this gateway instead of the stores.
 *
 * <p>Invariant: a part is readable only after the gate has accepted its lease. Thread-safe.
 */
public final class PreviewSession implements AutoCloseable {
  private final ClusterClients cluster;
  private final List<RunSpec> runs;
  private final PreviewSpool spool;
  private final Runnable onClose;
  private final Map<ContentHash, NavigableMap<Long, Publication>> partsByFlow = new HashMap<>();
  private @Nullable RunId currentRunId;
  private @Nullable FencelineException failure;

  /** Each of {@code runs} has another flow, and follows the runs whose windows it reads. */
  PreviewSession(ClusterClients cluster, List<RunSpec> runs, Runnable onClose) {
    this.cluster = cluster;
    this.runs = runs;
    this.onClose = onClose;
    spool = new PreviewSpool(cluster.node().getDataDirectory());
  }

  /** Returns the windows of a flow that the session computes. The others are published. */
  public WindowRange getComputedWindows(ContentHash flowId) {
    return runs.stream()
        .filter(run -> run.flow().flowId().equals(flowId))
        .map(RunSpec::windows)
        .findFirst()
        .orElse(WindowRange.startingAt(WindowRange.UNBOUNDED_END));
  }

  /** Waits up to {@code wait} for the part that has {@code window}, and clips it to start there. */
  public synchronized Optional<Publication> awaitPart(
      ContentHash flowId, long window, Duration wait) {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    while (true) {
      Map.Entry<Long, Publication> entry = getParts(flowId).floorEntry(window);
      if (entry != null && entry.getValue().windows().contains(window)) {
        return Optional.of(entry.getValue().clipTo(WindowRange.startingAt(window)));
      }
      if (failure != null) {
        throw failure;
      }
      if (deadlineNanos - System.nanoTime() <= 0) {
        return Optional.empty();
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      } catch (InterruptedException e) {
        throw Futures.toCancellation(e);
      }
    }
  }

  public byte[] readPart(BlobRef blob) {
    return spool.readBlob(blob);
  }

  /** Lists {@code windows} of a flow, waiting for those that the session computes. */
  public List<Publication> listPublications(ContentHash flowId, WindowRange windows) {
    var publications = new ArrayList<Publication>();
    WindowRange computed = windows.intersect(getComputedWindows(flowId));
    for (long window = computed.start(); window < computed.end(); ) {
      Optional<Publication> part = awaitPart(flowId, window, Duration.ofSeconds(1));
      if (part.isPresent()) {
        publications.add(part.get().clipTo(computed));
        window = part.get().windows().end();
      }
    }
    windows
        .subtract(computed)
        .forEach(
            range -> cluster.gate().streamPublications(flowId, range).forEach(publications::add));
    publications.sort(Comparator.comparingLong(each -> each.windows().start()));
    return publications;
  }

  /** Cancels what is still running. */
  @Override
  public void close() {
    RunId runId;
    synchronized (this) {
      failSession(new FencelineException(ErrorCode.CANCELLED, "The preview's request has ended"));
      runId = currentRunId;
    }
    onClose.run();
    spool.close();
    if (runId != null) {
      cluster.node().getGroupClient().send(new GateCommand.CancelRun(runId));
    }
  }

  /** Executes the runs in order. A run that starts after the close fails at its first delivery. */
  void executeRuns() {
    try {
      for (RunSpec spec : runs) {
        RunStatus run = cluster.gate().submitRun(spec);
        setCurrentRun(run.runId());
        while (run.state() == RunState.RUNNING) {
          run = cluster.gate().awaitRun(run.runId(), GateQuery.MAX_WAIT);
        }
        setCurrentRun(null);
        RunFailure cause = run.failure();
        if (cause != null && cause.message().contains(PreviewRequest.UNREACHABLE_MESSAGE)) {
          // The workers may reach another gateway, where the client repeats the request.
          throw new FencelineException(ErrorCode.UNAVAILABLE, cause.message());
        }
        Run.checkOutcome(
            run.runId().text(),
            Run.State.valueOf(run.state().name()),
            cause == null ? null : ErrorResponse.of(cause.errorCode(), cause.message()));
      }
    } catch (RuntimeException e) {
      failSession(FencelineException.from(e));
    }
  }

  Ack acceptPart(PreviewRequest.DeliverPreview delivery) {
    BlobRef blob;
    try {
      blob = spool.addBlob(delivery.resultBlob().getBytes());
      cluster
          .node()
          .getGroupClient()
          .call(new GateCommand.ConfirmWindows(delivery.lease(), delivery.windows()));
    } catch (FencelineException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.CONFLICT) {
        // The spool has failed, or the gate may count these windows as done.
        failSession(e);
      }
      throw e;
    }
    RunSpec run =
        runs.stream()
            .filter(each -> each.runId().equals(delivery.runId()))
            .findFirst()
            .orElseThrow();
    addPart(run.flow().flowId(), new Publication(delivery.windows(), blob, null, null, null));
    return Ack.INSTANCE;
  }

  /** Keeps parts disjoint, since the copies of a hedged task can cut theirs differently. */
  private synchronized void addPart(ContentHash flowId, Publication part) {
    NavigableMap<Long, Publication> parts = getParts(flowId);
    long window = part.windows().start();
    while (window < part.windows().end()) {
      Map.Entry<Long, Publication> previous = parts.floorEntry(window);
      if (previous == null || !previous.getValue().windows().contains(window)) {
        long end = Objects.requireNonNullElse(parts.higherKey(window), part.windows().end());
        parts.put(window, part.clipTo(new WindowRange(window, end)));
      } else {
        window = previous.getValue().windows().end();
      }
    }
    notifyAll();
  }

  private NavigableMap<Long, Publication> getParts(ContentHash flowId) {
    return partsByFlow.computeIfAbsent(flowId, _ -> new TreeMap<>());
  }

  private synchronized void setCurrentRun(@Nullable RunId runId) {
    currentRunId = runId;
  }

  private synchronized void failSession(FencelineException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    notifyAll();
  }
}
