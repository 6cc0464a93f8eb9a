package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportInterval;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.lease.Lease;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the work of all gate shards to the slots of all workers. See docs/scheduling.md.
 *
 * <p>All its state is soft: a new instance rebuilds it from the shards' snapshots and the workers'
 * polls. No promise depends on it, because the shards grant and check every lease. It does no I/O,
 * and is deterministic given its calls and its clock. Not thread-safe.
 */
public final class Scheduler {
  private static final long RETRY_BACKOFF_NANOS = 100 * Times.MILLISECOND;
  private static final int MAX_BACKOFF_EXPONENT = 5;
  private static final long FORECAST_INTERVAL_NANOS = 100 * Times.MILLISECOND;
  private static final long BACKLOG_INTERVAL_NANOS = 250 * Times.MILLISECOND;

  /** Streams that started together roll up together; this leaves most slots to analysts. */
  private static final int SLOTS_PER_ROLL_UP = 4;

  private final LongSupplier clock;
  private final FairQueue queue = new FairQueue();
  private final WorkerPool workers;
  private final GrantLatency grantLatency = new GrantLatency();
  private final RepeatBudget repeatBudget = new RepeatBudget();
  private final Set<NodeId> notifiedWorkerIds = new LinkedHashSet<>();
  private final List<ShardView> shards;
  private final LeaseRevoker revoker;
  private final StandbyPlanner standbyPlanner;
  private @Nullable QueueForecast forecast;
  private long forecastNanos;
  private long nextBacklogCheckNanos;

  /** Creates a scheduler whose {@code clock} returns monotonic nanoseconds. */
  public Scheduler(int shardCount, LongSupplier clock) {
    this.clock = clock;
    nextBacklogCheckNanos = clock.getAsLong();
    workers = new WorkerPool(clock.getAsLong());
    standbyPlanner = new StandbyPlanner(workers, this::revokeLease, clock.getAsLong());
    shards =
        IntStream.range(0, shardCount)
            .mapToObj(GroupId::ofGateShard)
            .map(
                groupId -> new ShardView(groupId, queue, workers, grantLatency, this::notifyWorker))
            .toList();
    revoker = new LeaseRevoker(workers, repeatBudget, this::revokeLease);
  }

  public WatchWork createWatch(GroupId groupId) {
    return new WatchWork(groupId, getShard(groupId).getCursor());
  }

  public void applyUpdate(GroupId groupId, WorkUpdate update) {
    getShard(groupId).applyUpdate(update, clock.getAsLong());
  }

  /** Must follow each request from {@link #dispatchWork}; {@code update} is null if it failed. */
  public void completeDispatch(GroupId groupId, @Nullable WorkUpdate update) {
    getShard(groupId).completeDispatch(update, clock.getAsLong());
  }

  public void recordPoll(PollDirectives poll) {
    workers.recordPoll(poll, clock.getAsLong());
    notifiedWorkerIds.add(poll.workerId());
  }

  public ReportInterval recordProgress(ReportProgress report) {
    getWorker(report.workerId()).recordProgress(report, clock.getAsLong());
    for (RunId runId : report.readyStandbyRunIds()) {
      getShard(runId.getGroupId())
          .findRun(runId)
          .ifPresent(run -> run.standbyReportNanos = clock.getAsLong());
    }
    if (report.liveMemory() != null) {
      report.liveMemory().streamBytes().forEach(this::resizeStream);
    }
    return new ReportInterval(workers.getReportIntervalNanos());
  }

  /** Records that the connection of a worker's latest poll has closed. */
  public void recordDisconnect(NodeId workerId) {
    getWorker(workerId).recordDisconnect(clock.getAsLong());
  }

  /**
   * Queues the revocations, hedges and releases that are due, and replaces lost standbys. Call it
   * several times a second.
   */
  public void detectFailures() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - nextBacklogCheckNanos >= 0) {
      nextBacklogCheckNanos = nowNanos + BACKLOG_INTERVAL_NANOS;
      workers.slowStart.hasBacklog = queue.updateBacklog(countSlots(WorkerTier::getSlotCount));
    }
    workers.updateHealth(nowNanos);
    for (WorkerState worker : workers.listWorkers()) {
      if (worker.isRegistered() && !Objects.equals(worker.directives.isSpare, worker.isSpare())) {
        worker.directives.isSpare = worker.isSpare();
        notifyWorker(worker);
      }
    }
    revoker.revokeLeases(nowNanos);
    Hedges.listSilentAttempts(workers, nowNanos)
        .forEach(attempt -> placeHedge(attempt, true, nowNanos));
    Hedges.listLateAttempts(workers, nowNanos)
        .forEach(attempt -> placeHedge(attempt, false, nowNanos));
    Hedges.listMemoryWaiters(workers).forEach(attempt -> placeHedge(attempt, true, nowNanos));
    for (SlotClass slotClass : SlotClass.values()) {
      queue
          .findSurplusAttempt(
              slotClass, run -> workers.slowStart.hasSuitableWorker(run.spec.flow()), nowNanos)
          .ifPresent(attempt -> getShard(attempt.run).addRelease(attempt));
    }
    standbyPlanner.planStandbys(
        nowNanos,
        runId -> getShard(runId.getGroupId()).findRun(runId).isPresent(),
        this::notifyWorker);
  }

  /** Places what can be placed, and returns the requests to send. */
  public List<DispatchWork> dispatchWork() {
    long nowNanos = clock.getAsLong();
    workers.startDispatch(queue.isContended(nowNanos), nowNanos);
    placeWaitingTasks(TaskKind.STREAM, Integer.MAX_VALUE, nowNanos);
    placeWaitingTasks(TaskKind.RANGE, Integer.MAX_VALUE, nowNanos);
    fillFreeSlots(nowNanos);
    return shards.stream().map(ShardView::takeDispatch).flatMap(Optional::stream).toList();
  }

  /** Passes the directives of each worker for which {@code isPolling} holds to {@code receiver}. */
  public void deliverDirectives(
      Predicate<NodeId> isPolling, BiConsumer<NodeId, Directives> receiver) {
    for (NodeId workerId : notifiedWorkerIds) {
      WorkerState worker = getWorker(workerId);
      Directives directives =
          isPolling.test(workerId) ? worker.directives.takeReply(worker.incarnation) : null;
      if (directives != null) {
        receiver.accept(workerId, directives);
      }
    }
    notifiedWorkerIds.clear();
  }

  public ClusterLoad getLoad() {
    List<WorkerState> available =
        workers.listWorkers().stream().filter(WorkerState::isAvailable).toList();
    // A run must not be refused because the only worker that it fits is briefly unavailable.
    long maxMemoryBytes =
        workers.listWorkers().stream()
            .mapToLong(worker -> worker.memory.getCapacityBytes())
            .max()
            .orElse(0);
    return new ClusterLoad(
        available.size(),
        available.stream()
            .filter(worker -> !worker.isSpare())
            .mapToInt(WorkerState::getSlotCount)
            .sum(),
        available.stream().mapToInt(WorkerState::getUsedSlotCount).sum(),
        available.stream().mapToInt(WorkerState::getStreamCount).sum(),
        maxMemoryBytes,
        queue.countRunsByOwner(),
        queue.estimateQueueSeconds(getForecast()));
  }

  /** Estimates the CPU time of the batch runs' and replays' windows that wait for a slot. */
  public long estimateQueuedMillis() {
    return Math.round(getForecast().getQueuedNanos() / Times.MILLISECOND);
  }

  /** Returns why no worker computes each of those {@code runIds} that are running and wait. */
  public Map<RunId, String> listWaitReasons(List<RunId> runIds) {
    Map<RunId, String> reasons = new LinkedHashMap<>();
    for (RunId runId : runIds) {
      ShardView shard = getShard(runId.getGroupId());
      shard
          .findRun(runId)
          .filter(
              run -> run.listPlacements().stream().allMatch(task -> task.kind == TaskKind.ROLL_UP))
          .map(run ->
              WaitReasons.describeWait(run, shard.findWaitingTask(run), workers, getForecast()))
          .ifPresent(reason -> reasons.put(runId, reason));
    }
    return reasons;
  }

  /** A forecast visits every waiting run, so it serves all requests for a while. */
  private QueueForecast getForecast() {
    long nowNanos = clock.getAsLong();
    if (forecast == null || nowNanos - forecastNanos >= FORECAST_INTERVAL_NANOS) {
      forecastNanos = nowNanos;
      forecast = queue.createForecast(countSlots(WorkerTier::getSlotCount));
    }
    return forecast;
  }

  private void placeWaitingTasks(TaskKind kind, int maxCount, long nowNanos) {
    int placedCount = 0;
    for (ShardView shard : shards) {
      Iterator<ShardView.WaitingTask> tasks = shard.streamWaitingTasks(kind).iterator();
      while (placedCount < maxCount && tasks.hasNext()) {
        ShardView.WaitingTask waiting = tasks.next();
        if (nowNanos - waiting.sinceNanos() >= computeBackoffNanos(waiting)
            && placeTask(
                waiting.run(), waiting.task(), waiting.task().recovery() != null, nowNanos)) {
          placedCount++;
        }
      }
    }
  }

  private void fillFreeSlots(long nowNanos) {
    int slotCount = countSlots(WorkerTier::getSlotCount);
    int rollUpLimit =
        Math.ceilDiv(slotCount, SLOTS_PER_ROLL_UP) - countSlots(WorkerTier::getRollUpCount);
    placeWaitingTasks(
        TaskKind.ROLL_UP, Math.min(rollUpLimit, countFreeSlots(SlotClass.SHORT)), nowNanos);
    for (SlotClass slotClass : SlotClass.values()) {
      queue.drainRuns(
          slotClass, countFreeSlots(slotClass), run -> placeNewTask(run, false, nowNanos));
    }
    if (countSlots(tier -> tier.listCandidates(SlotClass.SHORT, true).size()) > 0) {
      queue.drainUnderservedRuns(
          workers.slowStart.countPreferredSlots(SlotClass.SHORT),
          countSlots(tier -> tier.listWorkers().size()),
          run -> placeNewTask(run, true, nowNanos));
    }
  }

  private int countFreeSlots(SlotClass slotClass) {
    return countSlots(tier -> tier.getFreeSlotCount(slotClass));
  }

  private int countSlots(ToIntFunction<WorkerTier> getCount) {
    return workers.slowStart.listUsableTiers().stream().mapToInt(getCount).sum();
  }

  private boolean placeNewTask(RunDemand run, boolean usesReservedSlot, long nowNanos) {
    if (!getShard(run).isReachable()) {
      return false;
    }
    int slotCount = workers.slowStart.countPreferredSlots(run.burst.getSlotClass());
    WindowRange windows =
        TaskSizer.chooseWindows(
            run,
            queue.computeRunShare(run, slotCount),
            countSlots(WorkerTier::getSlotCount)
                / Math.max(1, countSlots(tier -> tier.listWorkers().size())),
            grantLatency.getNanos());
    boolean isPlaced = placeTask(run, run.createTask(windows), usesReservedSlot, nowNanos);
    if (isPlaced) {
      repeatBudget.recordFirstAttempt(run.estimateTaskNanos(windows));
      queue.recordTask(run, run.estimateTaskNanos(windows));
    }
    return isPlaced;
  }

  private boolean placeTask(RunDemand run, Task task, boolean usesReservedSlot, long nowNanos) {
    WorkerState worker = workers.chooseWorker(run, task, usesReservedSlot);
    if (worker != null) {
      getShard(run).addGrant(new Placement(run, worker, task, nowNanos), false);
    }
    return worker != null;
  }

  private void placeHedge(Placement attempt, boolean usesReservedSlot, long nowNanos) {
    RunDemand run = attempt.run;
    // The copy of an attempt that cannot compute replaces it, and so adds no load.
    boolean isSpeculative =
        !attempt.worker.health.isFailed(nowNanos) && attempt.memoryWaitNanos == 0;
    if (!getShard(run).isReachable()
        || (isSpeculative && !repeatBudget.allowsRepeat())
        || (attempt.worker.isSlow() && Hedges.hasHealthyCopy(run, attempt.windows.end()))) {
      return;
    }
    var copy =
        new Task(attempt.taskId, run.spec.runId(), TaskKind.RANGE, attempt.windows, null, null);
    WorkerState worker = workers.chooseHedgeWorker(attempt, copy, usesReservedSlot);
    if (worker != null) {
      attempt.hedgeCount++;
      repeatBudget.recordRepeat(isSpeculative ? run.estimateTaskNanos(attempt.windows) : 0);
      getShard(run).addGrant(new Placement(run, worker, copy, nowNanos), true);
    }
  }

  /** The first retry is immediate, unless a copy of the task is likely to make it needless. */
  private static long computeBackoffNanos(ShardView.WaitingTask waiting) {
    Task task = waiting.task();
    if (task.kind() == TaskKind.RANGE
        && Hedges.hasHealthyCopy(waiting.run(), task.windows().end())) {
      return Lease.DURATION.toNanos();
    }
    int attemptIndex = task.getAttemptIndex();
    return attemptIndex < 2
        ? 0
        : RETRY_BACKOFF_NANOS << Math.min(attemptIndex - 2, MAX_BACKOFF_EXPONENT);
  }

  private void revokeLease(Placement attempt, String reason) {
    getShard(attempt.run).addRevocation(attempt, reason);
  }

  private void resizeStream(RunId runId, long bytes) {
    RunDemand run = getShard(runId.getGroupId()).findRun(runId).orElse(null);
    if (run != null && run.setStreamBytes(bytes)) {
      workers.listWorkers().forEach(worker -> worker.resizeStandby(run));
    }
  }

  private void notifyWorker(WorkerState worker) {
    notifiedWorkerIds.add(worker.workerId);
  }

  private WorkerState getWorker(NodeId workerId) {
    return workers.getOrCreateWorker(workerId, clock.getAsLong());
  }

  private ShardView getShard(RunDemand run) {
    return getShard(run.spec.runId().getGroupId());
  }

  private ShardView getShard(GroupId groupId) {
    return shards.get(groupId.getShardIndex());
  }
}
