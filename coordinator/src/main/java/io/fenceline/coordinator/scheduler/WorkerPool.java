package io.fenceline.coordinator.scheduler;

import io.fenceline.cluster.Rendezvous;
import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportInterval;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The known workers, and the choice of one for a task. */
final class WorkerPool {
  /** In units of a worker's whole capacity, the excess load that a task's time range outweighs. */
  private static final double MAX_AFFINITY_LOAD = 0.4;

  /** The second host of a time range has its blocks when the first fails. */
  private static final int PREFERRED_HOST_COUNT = 2;

  /** Ranking each of 1,000 workers would limit the scheduler's rate of tasks. */
  private static final int MAX_RANKED_WORKER_COUNT = 32;

  /**
   * The window time of other streams that sharing their inputs outweighs, for each worker that
   * reads them and at most. Few streams thus spread over few workers, and no failure delays them
   * all.
   */
  private static final double SHARED_INPUT_NANOS_PER_WORKER = 8e6;

  private static final double MAX_SHARED_INPUT_NANOS = 60e6;

  /**
   * The window time of streams and standbys, for each slot, above which a worker gets no standby
   * that computes.
   */
  private static final double MAX_STANDBY_LOAD_NANOS = 200e6;

  private static final double SLOW_HOST_PENALTY = 1;
  private static final double NEWCOMER_PENALTY = 1e1;
  private static final double MEMORY_WAIT_PENALTY = 3e1;
  private static final double STANDBY_EVICTION_PENALTY = 1e2;
  private static final double SPARE_PENALTY = 1e3;
  private static final double STANDBY_BONUS = 1e4;
  private static final double PREVIOUS_HOLDER_PENALTY = 1e6;

  private static final long REPORTS_PER_SECOND = 1_000;
  private static final long MAX_REPORT_INTERVAL_NANOS = 300 * Times.MILLISECOND;

  /** {@code hostCost} selects the hosts, and {@code cost}, which has the streams, their worker. */
  private record Candidate(WorkerState worker, double hostCost, double cost) {}

  private record SweepKey(Burst burst, long affinityKey) {}

  private final Map<NodeId, WorkerState> workers = new LinkedHashMap<>();

  final SlowStart slowStart = new SlowStart();
  private final HostSlots hostSlots;
  private long nextSequence;
  private long lastRegistrationNanos;

  private int reportingWorkerCount;
  private boolean isSlownessCredible;
  private boolean reservesShortMemory;
  private long dispatchNanos;
  private final Map<SweepKey, Predicate<WorkerState>> hostFiltersBySweep = new HashMap<>();

  /**
   * Gets no further task in this dispatch, so that it frees the memory that an earlier one needs.
   */
  private @Nullable WorkerState heldWorker;

  /** Whether that task can do without the part of the memory that short tasks keep. */
  private boolean holdExemptsShortPart;

  WorkerPool(long nowNanos) {
    hostSlots = new HostSlots(slowStart, nowNanos);
  }

  WorkerState getOrCreateWorker(NodeId workerId, long nowNanos) {
    return workers.computeIfAbsent(
        workerId,
        _ ->
            new WorkerState(
                workerId,
                nextSequence++,
                slowStart::updateWorker,
                this::getReportIntervalNanos,
                nowNanos));
  }

  void recordPoll(PollDirectives poll, long nowNanos) {
    WorkerState worker = getOrCreateWorker(poll.workerId(), nowNanos);
    // Spares look for a new scheduler later than the workers with leases.
    if (!worker.isRegistered() && !Boolean.TRUE.equals(poll.isSpare())) {
      lastRegistrationNanos = nowNanos;
    }
    boolean isNewProcess = !worker.isRegistered() || worker.incarnation != poll.incarnation();
    worker.recordPoll(poll, nowNanos);
    if (isNewProcess) {
      slowStart.recordNewcomer(worker, nowNanos);
    }
  }

  long getLastRegistrationNanos() {
    return lastRegistrationNanos;
  }

  /** Many active workers report less often, which bounds the scheduler's load. */
  long getReportIntervalNanos() {
    return Math.clamp(
        reportingWorkerCount * Times.SECOND / REPORTS_PER_SECOND,
        ReportInterval.MIN_NANOS,
        MAX_REPORT_INTERVAL_NANOS);
  }

  void updateHealth(long nowNanos) {
    slowStart.expireNewcomers(nowNanos);
    workers.values().removeIf(worker -> worker.isForgettable(nowNanos));
    int slowCount = 0;
    int availableCount = 0;
    reportingWorkerCount = 0;
    for (WorkerState worker : workers.values()) {
      reportingWorkerCount += !worker.isSpare() || worker.hasWork() ? 1 : 0;
      worker.updateHealth(nowNanos);
      slowCount += worker.isSlow() && !worker.listAttempts().isEmpty() ? 1 : 0;
      availableCount += worker.isAvailable() ? 1 : 0;
    }
    isSlownessCredible = availableCount > 0 && slowCount <= Math.max(2, availableCount);
    hostSlots.assignSlots(workers.values(), nowNanos);
  }

  /** Returns false while most workers are slow, which means overload or a scheduler cut off. */
  boolean isSlownessCredible() {
    return isSlownessCredible;
  }

  Collection<WorkerState> listWorkers() {
    return workers.values();
  }

  void startDispatch(boolean isContended, long nowNanos) {
    dispatchNanos = nowNanos;
    hostFiltersBySweep.clear();
    reservesShortMemory = isContended;
    heldWorker = null;
  }

  /**
   * Returns the best worker that can take {@code task} now, or null. If only memory is lacking, and
   * the task is a stream, a retry or the first of its burst, holds a worker for it.
   */
  @Nullable WorkerState chooseWorker(RunDemand run, Task task, boolean usesReservedSlot) {
    FlowDescriptor flow = task.kind() == TaskKind.STREAM ? run.getSizedFlow() : run.spec.flow();
    List<WorkerTier> tiers = slowStart.selectTiers(flow, task);
    boolean mayWait = !usesReservedSlot && task.taskId() == Grant.NEW_TASK;
    Predicate<WorkerState> isOnSweepHost = selectSweepHosts(tiers, run, task);
    Predicate<WorkerState> isExcluded =
        candidate ->
            isReserved(candidate, run)
                || !isOnSweepHost.test(candidate)
                || (mayWait && slowStart.isRedundant(candidate) && prefersWarmSlot(run));
    WorkerState worker =
        task.kind() == TaskKind.STREAM
            ? chooseStreamWorker(flow, task)
            : chooseSlotWorker(tiers, run, task, usesReservedSlot, isExcluded);
    boolean canStarve = task.taskId() != Grant.NEW_TASK || run.burst.slotCount == 0;
    if (worker == null && heldWorker == null && canStarve) {
      heldWorker =
          tiers.stream()
              .flatMap(
                  tier -> tier.listCandidates(run.burst.getSlotClass(), usesReservedSlot).stream())
              .map(WorkerTier.Entry::worker)
              .filter(candidate ->
                  candidate.canRunWhenIdle(flow, task.kind() == TaskKind.STREAM)
                      && !isExcluded.test(candidate))
              .findFirst()
              .orElse(null);
      holdExemptsShortPart =
          heldWorker != null
              && run.burst.getSlotClass() != SlotClass.SHORT
              && flow.cost().memoryBytes()
                  <= heldWorker.memory.getIdleTaskBytes() - heldWorker.memory.getShortPartBytes();
    }
    return worker;
  }

  /**
   * A task finishes sooner after waiting for a warm worker's slot than on a new process, which adds
   * no core to its host. Only a sweep, or a run that needs its memory, gains from that process.
   */
  private boolean prefersWarmSlot(RunDemand run) {
    return run.burst.getSlotClass() == SlotClass.SHORT
        || (!run.burst.isSweep()
            && workers.values().stream()
                .anyMatch(worker ->
                    worker.isAvailable()
                        && !worker.isSpare()
                        && !slowStart.isRedundant(worker)
                        && !worker.hasMemoryWaiter(run.burst.getSlotClass())
                        && hasMemoryFor(worker, run)));
  }

  /** Each host of a sweep must fetch all its inputs, so its new tasks wait for the slots of few. */
  private Predicate<WorkerState> selectSweepHosts(
      List<WorkerTier> tiers, RunDemand run, Task task) {
    if (task.taskId() != Grant.NEW_TASK || !run.burst.isSweep()) {
      return _ -> true;
    }
    long affinityKey = computeAffinityKey(run.spec.flow(), task);
    return hostFiltersBySweep.computeIfAbsent(
        new SweepKey(run.burst, affinityKey),
        _ -> {
          Set<String> hostNames =
              tiers.stream()
                  .flatMap(tier -> tier.listWorkers().stream())
                  .filter(worker -> worker.getCapacity().host() != null)
                  .sorted(
                      Comparator.comparing(
                              (WorkerState worker) -> worker.getCapacity().isHostSlow())
                          .thenComparingDouble(worker -> worker.computeHostScore(affinityKey)))
                  .map(WorkerState::getHostName)
                  .distinct()
                  .limit(run.burst.computeMaxHostCount(dispatchNanos))
                  .collect(Collectors.toSet());
          return worker ->
              worker.getCapacity().host() == null || hostNames.contains(worker.getHostName());
        });
  }

  private static long computeAffinityKey(FlowDescriptor flow, Task task) {
    return flow.computePlacementKey(task.windows().start() + task.windows().getWindowCount() / 2);
  }

  private boolean isReserved(WorkerState worker, RunDemand run) {
    return worker.equals(heldWorker) && !(holdExemptsShortPart && usesShortPart(worker, run));
  }

  private static boolean usesShortPart(WorkerState worker, RunDemand run) {
    return run.burst.getSlotClass() == SlotClass.SHORT
        && worker.canRunKernel(run.spec.flow())
        && worker.memory.fitsShortPart(run.spec.flow());
  }

  /** Returns the best worker for {@code copy}, other than that of the hedged {@code attempt}. */
  @Nullable WorkerState chooseHedgeWorker(Placement attempt, Task copy, boolean usesReservedSlot) {
    FlowDescriptor flow = attempt.run.spec.flow();
    return chooseSlotWorker(
        slowStart.selectTiers(flow, copy),
        attempt.run,
        copy,
        usesReservedSlot,
        worker ->
            worker.equals(attempt.worker)
                || (attempt.memoryWaitNanos > 0 && worker.hasMemoryWaiter(attempt.slotClass)));
  }

  private @Nullable WorkerState chooseSlotWorker(
      List<WorkerTier> tiers,
      RunDemand run,
      Task task,
      boolean usesReservedSlot,
      Predicate<WorkerState> isExcluded) {
    FlowDescriptor flow = run.spec.flow();
    long affinityKey = computeAffinityKey(flow, task);
    double minCost = Double.POSITIVE_INFINITY;
    List<Candidate> candidates = new ArrayList<>();
    for (WorkerTier tier : tiers) {
      int maxCount = candidates.size() + MAX_RANKED_WORKER_COUNT;
      for (WorkerTier.Entry entry :
          tier.listCandidates(run.burst.getSlotClass(), usesReservedSlot)) {
        if (candidates.size() == maxCount) {
          break;
        }
        WorkerState worker = entry.worker();
        if (!isExcluded.test(worker) && (hasMemoryFor(worker, run) || usesShortPart(worker, run))) {
          boolean isAvoided = slowStart.isAvoided(worker, run.burst.getSlotClass());
          double penalty =
              computePenalty(worker, flow, task)
                  + (isAvoided ? NEWCOMER_PENALTY : 0)
                  + (worker.hasMemoryWaiter(run.burst.getSlotClass()) ? MEMORY_WAIT_PENALTY : 0);
          double hostCost = worker.getSlotLoad(run.burst.getSlotClass()) + penalty;
          candidates.add(new Candidate(worker, hostCost, entry.load() + penalty));
          minCost = Math.min(minCost, hostCost);
        }
      }
    }
    double maxCost = minCost + MAX_AFFINITY_LOAD;
    Comparator<Candidate> rankOrder =
        Comparator.comparingDouble(
                (Candidate candidate) -> candidate.worker().computeHostScore(affinityKey))
            .thenComparingLong(
                candidate -> Rendezvous.computeScore(affinityKey, candidate.worker().workerId));
    // A host's workers share their blocks.
    List<String> preferredHosts =
        candidates.stream()
            .filter(candidate -> candidate.hostCost() < maxCost)
            .sorted(rankOrder)
            .map(candidate -> candidate.worker().getHostName())
            .distinct()
            .limit(PREFERRED_HOST_COUNT)
            .toList();
    return candidates.stream()
        .filter(candidate -> preferredHosts.contains(candidate.worker().getHostName()))
        .min(Comparator.comparingDouble(Candidate::cost).thenComparing(rankOrder))
        .map(Candidate::worker)
        .orElse(null);
  }

  private boolean hasMemoryFor(WorkerState worker, RunDemand run) {
    FlowDescriptor flow = run.spec.flow();
    return worker.canRun(flow)
        && (!reservesShortMemory
            || worker.memory.leavesShorterTasksMemory(flow, run.burst.getSlotClass()));
  }

  private @Nullable WorkerState chooseStreamWorker(FlowDescriptor flow, Task task) {
    double sharingNanos = computeSharingNanos(flow);
    boolean needsSpare =
        workers.values().stream().noneMatch(worker -> worker.hasActiveStreamCapacity(flow));
    return workers.values().stream()
        .filter(worker -> worker.canRunStream(flow))
        .filter(worker ->
            needsSpare
                || !worker.isSpare()
                || worker.getStreamCount() > 0
                || worker.standbys.isReported(task.runId()))
        .min(
            Comparator.comparingDouble(worker ->
                computeStreamCost(worker, flow, task.runId(), sharingNanos)
                    + worker.streamLoad.estimatePublishingNanos(task.runId().getGroupId())
                        / StreamLoad.FULL_STREAM_NANOS
                    + computePenalty(worker, flow, task)))
        .orElse(null);
  }

  /** Returns the best worker for a stream's standby: another one, with spare time and memory. */
  Optional<WorkerState> chooseStandbyWorker(Placement stream, long nowNanos) {
    FlowDescriptor flow = stream.run.getSizedFlow();
    RunId runId = stream.run.spec.runId();
    double sharingNanos = computeSharingNanos(flow);
    return workers.values().stream()
        .filter(worker -> canRunStandby(worker, stream, nowNanos))
        .min(
            Comparator.comparingDouble(
                worker -> computeStreamCost(worker, flow, runId, sharingNanos)));
  }

  static boolean canRunStandby(WorkerState worker, Placement stream, long nowNanos) {
    FlowDescriptor flow = stream.run.getSizedFlow();
    return (flow.cost().hasSmallState()
            || worker.streamLoad.getWindowNanos()
                <= MAX_STANDBY_LOAD_NANOS * worker.getCapacity().slotCount())
        && worker.memory.getFreeStreamBytes() >= flow.cost().memoryBytes()
        && worker.memory.getIdleStreamBytes() - flow.cost().memoryBytes()
            >= worker.memory.getStreamCapacityBytes() / 4
        && worker.acceptsStandbys(nowNanos)
        && (!worker.isSpare() || worker.getStreamCount() > 0)
        && worker.canRunKernel(flow)
        && !worker.standbys.placedRunIds.containsKey(stream.run.spec.runId());
  }

  private double computeSharingNanos(FlowDescriptor flow) {
    long readerCount =
        workers.values().stream()
            .filter(
                worker -> worker.isAvailable() && worker.streamLoad.hasStreamOn(flow.inputKey()))
            .count();
    return Math.min(MAX_SHARED_INPUT_NANOS, SHARED_INPUT_NANOS_PER_WORKER * readerCount);
  }

  private static double computeStreamCost(
      WorkerState worker, FlowDescriptor flow, RunId runId, double sharingNanos) {
    double loadNanos =
        worker.streamLoad.getWindowNanos()
            + (worker.streamLoad.hasStreamOn(flow.inputKey()) ? 0 : sharingNanos);
    return loadNanos / StreamLoad.FULL_STREAM_NANOS
        + (worker.isSpare() ? SPARE_PENALTY : 0)
        - (worker.standbys.isReported(runId) ? STANDBY_BONUS : 0);
  }

  private static double computePenalty(WorkerState worker, FlowDescriptor flow, Task task) {
    Task.Recovery recovery = task.recovery();
    boolean isPreviousHolder =
        recovery != null && recovery.lastAttempt().lease().holder().equals(worker.workerId);
    long freeBytes =
        task.kind() == TaskKind.STREAM
            ? worker.memory.getFreeStreamBytes()
            : worker.memory.getFreeTaskBytes();
    return (flow.cost().memoryBytes() > freeBytes ? STANDBY_EVICTION_PENALTY : 0)
        + (worker.getCapacity().isHostSlow() ? SLOW_HOST_PENALTY : 0)
        + (isPreviousHolder ? PREVIOUS_HOLDER_PENALTY : 0);
  }
}
