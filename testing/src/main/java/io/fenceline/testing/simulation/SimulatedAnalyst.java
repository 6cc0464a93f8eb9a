package io.fenceline.testing.simulation;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateCommand.StopStream;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunRequest;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Submits, follows, cancels and retries runs of a few flows, so that their windows overlap. */
final class SimulatedAnalyst {
  static final List<ContentHash> FLOW_IDS = Stream.of("a", "b", "c").map(ContentHash::of).toList();

  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<RunSpec> submittedRuns = new ArrayList<>();
  private int submissionCount;
  private int unfinishedCount;
  private boolean isStopping;

  SimulatedAnalyst(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
    loop = process.loop;
  }

  /** Acts at random intervals until {@link #stopActing}. */
  void act(ContentHash datasetId) {
    if (isStopping) {
      return;
    }
    if (submittedRuns.isEmpty() || loop.drawBoolean(0.7)) {
      RunSpec spec = drawSpec(datasetId);
      startRun(spec, new SubmitRun(spec));
      // A client's repeat is planned again, so its spec can differ.
      cluster.network.callGroup(process, new SubmitRun(createRepeat(spec)), _ -> {});
    } else {
      RunSpec spec = loop.drawElement(submittedRuns);
      if (loop.drawBoolean(0.5)) {
        startRun(spec, new RetryRun(spec.runId()));
      } else {
        cluster.network.callGroup(process, new CancelRun(spec.runId()), _ -> {});
      }
    }
    process.schedule(
        loop.drawDuration(50, cluster.hasEvictions ? 4_000 : 12_000), () -> act(datasetId));
  }

  /**
   * Submits no more runs, and stops the live ones. A repeat stops those that a late retry resumed.
   */
  void stopActing() {
    isStopping = true;
    submittedRuns.stream()
        .filter(spec -> spec.mode() == RunMode.LIVE)
        .forEach(spec ->
            cluster.network.callGroup(
                process, new StopStream(spec.runId(), spec.owner()), _ -> {}));
  }

  boolean isFinished() {
    return unfinishedCount == 0;
  }

  private RunSpec drawSpec(ContentHash datasetId) {
    ContentHash flowId = loop.drawElement(FLOW_IDS);
    RunMode mode =
        loop.drawElement(List.of(RunMode.BATCH, RunMode.BATCH, RunMode.REPLAY, RunMode.LIVE));
    // A long catch-up makes enough commits for a roll-up.
    int age = mode == RunMode.LIVE && loop.drawBoolean(0.04) ? 150 : loop.drawInt(0, 12);
    long start = WindowValues.findWindowAt(process.getWallNanos()) - age;
    WindowRange windows =
        mode == RunMode.LIVE
            ? WindowRange.startingAt(start)
            : new WindowRange(start, start + loop.drawInt(age / 2, age));
    var flow =
        new FlowDescriptor(
            flowId, new byte[0], 1, datasetId, new CostEstimate(0, loop.drawDuration(0.5, 5), 0));
    RunId runId =
        RunId.derive(
            GateClient.findShard(flowId, cluster.shardCount),
            flowId,
            "analyst",
            "key-" + submissionCount++);
    double replaySpeed = mode == RunMode.REPLAY ? loop.drawInt(0, 1) : 0;
    boolean recompute = mode == RunMode.BATCH && loop.drawBoolean(0.3);
    var spec =
        new RunSpec(
            runId,
            "analyst-" + loop.drawInt(0, 1),
            flow,
            null,
            mode,
            windows,
            recompute,
            replaySpeed,
            new byte[0],
            null,
            null);
    return cluster.hasEvictions && !spec.isStream()
        ? spec.withRetention(loop.drawDuration(1, 3_000))
        : spec;
  }

  private static RunSpec createRepeat(RunSpec spec) {
    return new RunSpec(
            spec.runId(),
            spec.owner(),
            spec.flow(),
            null,
            spec.mode(),
            spec.windows(),
            spec.recompute(),
            spec.replaySpeed(),
            new byte[] {1},
            null,
            null)
        .withRetention(spec.retentionNanos());
  }

  private void startRun(RunSpec spec, RunRequest<RunStatus> request) {
    unfinishedCount++;
    cluster.network.callGroup(
        process,
        request,
        _ -> {
          if (request instanceof SubmitRun) {
            submittedRuns.add(spec);
          }
          followRun(spec, spec.windows().start());
        });
  }

  private void followRun(RunSpec spec, long firstWindow) {
    var request =
        new ReadRun(spec.runId(), WindowRange.startingAt(firstWindow), loop.drawInt(1, 20), 2_000);
    cluster.network.callGroup(
        process,
        request,
        page -> {
          cluster.readChecker.observePublications(spec.flow().flowId(), page.publications());
          checkOrder(page, firstWindow);
          if (page.state() == RunState.RUNNING || page.nextWindow() < page.cursor()) {
            followRun(spec, page.nextWindow());
            return;
          }
          unfinishedCount--;
          boolean isComplete =
              page.state() != RunState.SUCCEEDED
                  || spec.mode() == RunMode.LIVE
                  || page.nextWindow() == spec.windows().end();
          cluster.violations.check(
              isComplete,
              Invariant.STREAM_HAS_NO_GAP,
              "Run over %s succeeded at window %d",
              spec.windows(),
              page.nextWindow());
        });
  }

  private void checkOrder(RunPage page, long firstWindow) {
    long expectedStart = firstWindow;
    for (Publication publication : page.publications()) {
      WindowRange windows = publication.windows();
      cluster.violations.check(
          windows.start() == expectedStart,
          Invariant.STREAM_HAS_NO_GAP,
          "Received %s, expected window %d",
          windows,
          expectedStart);
      expectedStart = windows.end();
    }
    cluster.violations.check(
        page.nextWindow() == expectedStart && page.cursor() >= expectedStart,
        Invariant.STREAM_HAS_NO_GAP,
        "%s follows window %d",
        page,
        firstWindow);
  }
}
