package io.fenceline.gateway.runs;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.runs.RunLinks.UpstreamLink;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives supervised runs what they depend on, and ends what no run needs any more.
 *
 * <p>Every gateway does this for every run. Each step follows from the gate's state and is safe to
 * repeat, so the loss of a gateway costs one interval. Thread-safe.
 */
final class RunSupervisor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunSupervisor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The shards are not listed at one instant, so a listing can have a run and lack its reader. */
  private static final long MIN_UNREAD_AGE_NANOS = 3 * Times.SECOND;

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final UpstreamRuns upstreams;
  private final SealFollower sealFollower;
  private final Set<RunId> activeRunIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask scans;

  /** Completes a revert whose gateway was lost, and repairs the shards after a restore. */
  private final PeriodicTask revertPropagation;

  /** Confined to the thread of {@link #scans}. */
  private Map<RunId, Long> lastCursors = Map.of();

  RunSupervisor(
      ClusterClients cluster,
      StoredFlows storedFlows,
      OutputAdmission admission,
      SealReader sealReader) {
    this.cluster = cluster;
    flows = new FlowClient(cluster.node());
    upstreams = new UpstreamRuns(cluster, flows, storedFlows, admission, this::superviseRun);
    sealFollower = new SealFollower(cluster, storedFlows, upstreams, sealReader);
    scans = PeriodicTask.start("run-supervisor", INTERVAL, this::scanRuns);
    revertPropagation = PeriodicTask.start("revert-propagation", INTERVAL, flows::propagateReverts);
  }

  /** Returns the input for which a run is waiting, if it is. */
  @Nullable String findAwaitedInput(RunStatus run, Schedule schedule) {
    if (run.state() != RunState.RUNNING) {
      return null;
    }
    return SealFollower.isOnSeal(run)
        ? sealFollower.findAwaitedInput(run)
        : upstreams.findAwaitedInput(run, schedule);
  }

  /** Returns why {@code run} waits if it is held, in which case the scheduler does not know it. */
  @Nullable String findHoldReason(RunStatus run) {
    if (run.state() != RunState.RUNNING || run.mode() == RunMode.LIVE) {
      return null;
    }
    if (SealFollower.isOnSeal(run)) {
      return "It needs a later seal of its inputs, or the run that computes the sealed windows";
    }
    List<String> references =
        RunLinks.of(run).upstreams().stream().map(UpstreamLink::reference).toList();
    return !references.isEmpty() && findRunningRun(run).filter(RunningRun::isBlocked).isPresent()
        ? "It needs windows of %s, which another run must compute first"
            .formatted(String.join(", ", references))
        : null;
  }

  /** Surrounds the submission or retry of {@code spec} with what the run needs at once. */
  RunStatus startRun(HttpCall call, RunSpec spec, Supplier<RunStatus> starter) {
    if (spec.mode() == RunMode.LIVE) {
      new StreamInputs(cluster).openDatasets(call, spec);
    }
    if (spec.supervision() == null) {
      return starter.get();
    }
    RunStatus run = starter.get();
    superviseRun(run);
    return run;
  }

  private void superviseRun(RunStatus run) {
    if (run.state() == RunState.RUNNING
        && (SealFollower.isOnSeal(run) || !RunLinks.of(run).upstreams().isEmpty())) {
      startThread(run.runId(), () -> findRunningRun(run).ifPresent(this::advanceRun));
    }
  }

  @Override
  public void close() {
    scans.close();
    revertPropagation.close();
  }

  private void scanRuns() {
    List<RunningRun> runs = flows.listSupervisedRuns();
    var cursors = new HashMap<RunId, Long>();
    var streamedFlowIds = new HashSet<ContentHash>();
    for (RunningRun run : runs) {
      cursors.put(run.status().runId(), run.status().cursor());
      if (run.status().mode() == RunMode.LIVE) {
        RunLinks links = RunLinks.of(run.status());
        links.upstreams().forEach(link -> streamedFlowIds.add(link.flowId()));
      }
    }
    for (RunningRun run : runs) {
      RunStatus status = run.status();
      boolean isAdvancing =
          status.mode() == RunMode.LIVE
              && lastCursors.getOrDefault(status.runId(), status.cursor()) < status.cursor();
      startThread(
          status.runId(),
          () -> {
            if (!endIfUnneeded(status, cursors.keySet(), streamedFlowIds) && !isAdvancing) {
              advanceRun(run);
            }
          });
    }
    lastCursors = cursors;
  }

  /** Ends a run that the cluster started for others, if they no longer need it. */
  private boolean endIfUnneeded(
      RunStatus run, Set<RunId> runningIds, Set<ContentHash> streamedIds) {
    RunLinks.Origin origin = RunLinks.of(run).origin();
    if (origin == null) {
      return false;
    }
    if (run.mode() != RunMode.LIVE) {
      boolean isUnneeded = !runningIds.contains(origin.runId()) && !flows.isRunning(origin.runId());
      if (isUnneeded) {
        cluster.gate().cancelRun(run.runId());
      }
      return isUnneeded;
    }
    boolean isUnneeded =
        streamedIds.contains(run.flowId())
            ? upstreams.isRedundant(run)
            : cluster.getWallNanos() - run.submitTime() > MIN_UNREAD_AGE_NANOS;
    if (isUnneeded) {
      cluster.gate().stopStream(run.runId(), run.owner());
    }
    return isUnneeded;
  }

  private void advanceRun(RunningRun first) {
    RunLinks.Origin origin = RunLinks.of(first.status()).origin();
    for (RunningRun run = first; run != null; run = findRunningRun(run.status()).orElse(null)) {
      List<RunId> awaitedIds;
      try {
        awaitedIds = provideInputs(run);
      } catch (FencelineException e) {
        var failure = new RunFailure(e.getErrorCode(), Objects.requireNonNull(e.getMessage()));
        if (!(e instanceof UpstreamRuns.UpstreamException) && !failure.isPermanent()) {
          throw e;
        }
        flows.failRun(run, failure);
        return;
      }
      if (awaitedIds.isEmpty()) {
        return;
      }
      cluster.gate().awaitRun(awaitedIds.getFirst(), INTERVAL);
      if (origin != null && !flows.isRunning(origin.runId())) {
        return;
      }
    }
  }

  /** Returns the runs after whose end {@code run} needs attention again. */
  private List<RunId> provideInputs(RunningRun run) {
    RunStatus status = run.status();
    List<UpstreamLink> links = upstreams.listLinks(status);
    if (status.mode() == RunMode.LIVE) {
      links.forEach(link -> upstreams.shareOrStartStream(run, link));
      return List.of();
    }
    if (SealFollower.isOnSeal(status)) {
      sealFollower.publishSealedWindows(run);
      return List.of();
    }
    // A released run can lack inputs again after a calendar change, restore or forced recovery.
    List<RunId> awaitedIds =
        links.stream()
            .flatMap(link -> upstreams.publishWindows(run, link, status.snapshotId()).stream())
            .toList();
    if (awaitedIds.isEmpty() && run.isBlocked()) {
      flows.unblockRun(run);
    }
    return awaitedIds;
  }

  private Optional<RunningRun> findRunningRun(RunStatus run) {
    return flows.getFlowState(run.flowId(), new WindowRange(0, 0)).runs().stream()
        .filter(each -> each.status().runId().equals(run.runId()))
        .findFirst();
  }

  /** Does nothing if this gateway is attending to the run already. */
  private void startThread(RunId runId, Runnable action) {
    if (activeRunIds.add(runId)) {
      Thread.startVirtualThread(() -> {
        try {
          action.run();
        } catch (RuntimeException e) {
          // One run's failure must not halt each gateway that supervises it.
          LOGGER
              .atWarn()
              .setCause(e instanceof FencelineException ? null : e)
              .log("The supervision of run {} will be repeated: {}", runId, e.getMessage());
        } finally {
          activeRunIds.remove(runId);
        }
      });
    }
  }
}
