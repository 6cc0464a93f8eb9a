package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.GateFixture;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.AttemptTrace;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The production scheduler over two production shards, with scripted workers and a manual clock.
 */
final class SchedulerFixture {
  static final long WORKER_MEMORY_BYTES = 1_000;
  private static final Duration TICK = Duration.ofMillis(100);

  /** A worker that holds its assignments until the test finishes them. */
  static final class Worker {
    final NodeId workerId;
    WorkerCapacity capacity;
    SchedulerRequest.LiveMemory liveMemory;
    final Map<Lease, Assignment> assignments = new LinkedHashMap<>();
    final List<Assignment> earlyTasks = new ArrayList<>();
    final Set<RunId> standbyRunIds = new HashSet<>();
    long incarnation;
    int warmUpCount;
    boolean isPaused;
    boolean reportsReadyStandbys = true;
    boolean isPolling = true;
    boolean isDraining;
    boolean isCatchingUp;
    boolean isWaitingForMemory;
    Boolean isSpare;
    boolean wasActive;
    long workUnitsPerTick = 1_000;
    long runQueueNanos;
    private final Map<Lease, Long> workUnitCounts = new HashMap<>();

    Worker(NodeId workerId, WorkerCapacity capacity) {
      this.workerId = workerId;
      this.capacity = capacity;
    }

    private void applyDirectives(Directives directives) {
      directives.assignments().forEach(this::startAttempt);
      earlyTasks.addAll(directives.earlyTasks());
      isSpare = directives.isSpare() == null ? isSpare : directives.isSpare();
      wasActive |= Boolean.FALSE.equals(isSpare);
      warmUpCount += directives.warmUpTasks().size();
      directives.stoppedStandbys().forEach(standbyRunIds::remove);
      directives.startedStandbys().forEach(primary -> standbyRunIds.add(primary.run().runId()));
    }

    private void startAttempt(Assignment assignment) {
      standbyRunIds.remove(assignment.run().runId());
      if (workUnitCounts.putIfAbsent(assignment.lease(), 0L) == null) {
        assignments.put(assignment.lease(), assignment);
      }
    }
  }

  final List<GateFixture> shards =
      List.of(new GateFixture(GroupId.ofGateShard(0)), new GateFixture(GroupId.ofGateShard(1)));
  final List<Worker> workers = new ArrayList<>();
  Scheduler scheduler;
  Function<Assignment, PhaseTimes> measureTask =
      task -> createWork((long) task.run().flow().cost().estimateTaskNanos(task.windows()));
  Duration grantLatency = Duration.ZERO;
  boolean isWatchWaiting = true;
  private int runCount;

  SchedulerFixture() {
    replaceScheduler();
  }

  static PhaseTimes createWork(long cpuNanos) {
    return new PhaseTimes(Map.of(Phase.EVALUATION, cpuNanos));
  }

  void replaceScheduler() {
    scheduler = new Scheduler(shards.size(), shards.getFirst()::getMonotonicNanos);
  }

  void addWorkers(int workerCount, int slotCount) {
    for (int index = 0; index < workerCount; index++) {
      addWorker(new WorkerCapacity(slotCount, WORKER_MEMORY_BYTES, Set.of(1)));
    }
    advanceMillis(2_000);
  }

  Worker addWorker(WorkerCapacity capacity) {
    workers.add(new Worker(new NodeId("worker-" + workers.size()), capacity));
    exchangeMessages();
    return workers.getLast();
  }

  /** Submits a batch run of a new flow whose windows each cost a millisecond. */
  RunId submitBatch(String owner, long windowCount) {
    return submitRun(
        owner,
        RunMode.BATCH,
        new WindowRange(0, windowCount),
        "input",
        new CostEstimate(0, Times.MILLISECOND, 0));
  }

  /** Successive runs go to alternate shards. */
  RunId submitRun(
      String owner, RunMode mode, WindowRange windows, String input, CostEstimate cost) {
    GateFixture shard = shards.get(runCount % shards.size());
    ContentHash flowId = ContentHash.of("flow-" + runCount++);
    var flow = new FlowDescriptor(flowId, new byte[0], 1, ContentHash.of(input), cost);
    RunId runId = RunId.derive(shard.group.getGroupId(), flowId, owner, "");
    shard.call(
        new SubmitRun(
            new RunSpec(
                runId, owner, flow, flowId, mode, windows, false, 0, new byte[0], null, null)));
    exchangeMessages();
    return runId;
  }

  /** Submits the flow and windows of {@code original} again, and dispatches nothing yet. */
  RunId submitEqualRun(String owner, RunId original) {
    GateFixture shard = getShard(original.getGroupId());
    RunSpec spec = shard.call(new GateQuery.GetRunSpec(original));
    RunId runId = RunId.derive(original.getGroupId(), spec.flow().flowId(), owner, "equal");
    shard.call(
        new SubmitRun(
            new RunSpec(
                runId,
                owner,
                spec.flow(),
                spec.snapshotId(),
                spec.mode(),
                spec.windows(),
                false,
                0,
                new byte[0],
                null,
                null)));
    watchShard(shard);
    return runId;
  }

  List<Assignment> listAssignments() {
    return workers.stream()
        .filter(worker -> !worker.isPaused)
        .flatMap(worker -> worker.assignments.values().stream())
        .toList();
  }

  List<Assignment> listRetries() {
    return listAssignments().stream().filter(task -> task.attemptIndex() > 0).toList();
  }

  GateFixture getShard(GroupId groupId) {
    return shards.get(groupId.getShardIndex());
  }

  /** Returns false if {@code lease} has ended. */
  boolean renewLease(Lease lease) {
    var request = new RenewLeases(lease.groupId(), lease.holder(), List.of(lease.fenceToken()));
    return getShard(lease.groupId()).call(request).lostTokens().isEmpty();
  }

  void killWorker(Worker worker) {
    worker.isPaused = true;
    scheduler.recordDisconnect(worker.workerId);
  }

  void finishTask(Assignment assignment) {
    Lease lease = assignment.lease();
    GateFixture shard = getShard(lease.groupId());
    long start = assignment.windows().start();
    long end = assignment.windows().end();
    CommitOutput commit =
        GateFixture.createCommit(lease, start, end, "windows " + start + " " + end);
    shard.call(
        new CommitOutput(
            lease,
            commit.parts(),
            null,
            new AttemptTrace(measureTask.apply(assignment), 0),
            false));
    workers.forEach(worker -> worker.assignments.remove(lease));
    exchangeMessages();
  }

  long countRevocations() {
    return countEvents(AttemptEvent.Type.REVOKED);
  }

  long countEvents(AttemptEvent.Type type) {
    return shards.stream().mapToLong(shard -> shard.getStatistics().getEventCount(type)).sum();
  }

  void advanceMillis(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += TICK.toMillis()) {
      advanceTime(TICK);
    }
  }

  /** Advances the clock in one step, after which each running worker reports. */
  void advanceTime(Duration duration) {
    shards.forEach(shard -> shard.advanceTime(duration));
    workers.stream().filter(worker -> !worker.isPaused).forEach(this::reportProgress);
    scheduler.detectFailures();
    exchangeMessages();
  }

  private void reportProgress(Worker worker) {
    List<AttemptProgress> progress = new ArrayList<>();
    for (Lease lease : List.copyOf(worker.assignments.keySet())) {
      boolean isStream = worker.assignments.get(lease).kind() == TaskKind.STREAM;
      if (!renewLease(lease)) {
        worker.assignments.remove(lease);
      }
      if (isStream && !worker.isCatchingUp) {
        continue;
      }
      progress.add(
          new AttemptProgress(
              lease,
              worker.workUnitCounts.merge(lease, worker.workUnitsPerTick, Long::sum),
              worker.runQueueNanos,
              worker.isWaitingForMemory));
    }
    scheduler.recordProgress(
        new ReportProgress(
            worker.workerId,
            progress,
            worker.reportsReadyStandbys ? List.copyOf(worker.standbyRunIds) : List.of(),
            worker.liveMemory));
  }

  void exchangeMessages() {
    pollWorkers();
    shards.forEach(this::watchShard);
    for (var dispatches = scheduler.dispatchWork();
        !dispatches.isEmpty();
        dispatches = scheduler.dispatchWork()) {
      if (grantLatency.isPositive()) {
        shards.forEach(shard -> shard.advanceTime(grantLatency));
      }
      for (DispatchWork dispatch : dispatches) {
        GateFixture shard = getShard(dispatch.groupId());
        WorkUpdate reply = shard.call(dispatch);
        // A shard answers a waiting watch before the dispatch.
        if (isWatchWaiting) {
          watchShard(shard);
        }
        scheduler.completeDispatch(dispatch.groupId(), reply);
      }
    }
    pollWorkers();
  }

  void watchShard(GateFixture shard) {
    GroupId groupId = shard.group.getGroupId();
    if (shard.shard.handleRequest(scheduler.createWatch(groupId)).getNow(null)
        instanceof WorkUpdate update) {
      scheduler.applyUpdate(groupId, update);
    }
  }

  void pollWorkers() {
    for (Worker worker : workers) {
      if (!worker.isPaused && worker.isPolling) {
        scheduler.recordPoll(
            new PollDirectives(
                worker.workerId,
                worker.incarnation,
                worker.workUnitCounts.size() - worker.assignments.size() + worker.warmUpCount,
                worker.capacity,
                worker.isDraining,
                List.copyOf(worker.assignments.keySet()),
                List.copyOf(worker.standbyRunIds),
                worker.isSpare,
                worker.liveMemory));
        scheduler.deliverDirectives(
            worker.workerId::equals, (_, directives) -> worker.applyDirectives(directives));
      }
    }
  }
}
