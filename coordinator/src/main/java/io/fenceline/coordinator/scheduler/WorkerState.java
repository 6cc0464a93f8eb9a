package io.fenceline.coordinator.scheduler;

import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.PeerHealth;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One worker as the scheduler sees it: its session, and what its placements use. */
final class WorkerState {

  private static final WorkerCapacity NO_CAPACITY = new WorkerCapacity(0, 0, Set.of());
  private static final int WARM_TASK_COUNT = 30;

  /** Longer tasks give their cores to short ones, but share the link and the collector. */
  private static final double YIELDING_SLOT_WEIGHT = 0.25;

  private static final long STANDBY_SUSPENSION_NANOS = Times.MINUTE;

  private static final long POLL_TIMEOUT_NANOS =
      SchedulerRequest.POLL_WAIT.plusSeconds(3).toNanos();

  final NodeId workerId;

  /** Orders workers of equal load. */
  final long sequence;

  final WorkerStandbys standbys = new WorkerStandbys();
  final WorkerDirectives directives = new WorkerDirectives(standbys);
  final PeerHealth health;

  final SlotCounts usedSlots = new SlotCounts();
  final MemoryAccount memory = new MemoryAccount();
  final StreamLoad streamLoad = new StreamLoad();
  long incarnation;

  /** Whether the workers that short tasks prefer have slots for about all of its host's cores. */
  boolean isHostCovered;

  /** Whether its process has been active, and so has compiled code and a grown heap. */
  boolean wasActive;

  /** Whether an earlier scheduler had made it a spare. */
  boolean wasSpareBefore;

  private final Consumer<WorkerState> onChange;
  private final LongSupplier reportIntervalNanos;
  private WorkerCapacity capacity = NO_CAPACITY;
  private long completedTaskCount;
  private boolean isRegistered;
  private boolean isSlow;
  private boolean isDraining;
  private boolean isSpare;
  private boolean isDormant;
  private int hostSlotCount;
  private long drainStartNanos;
  private final Map<Lease, Placement> attempts = new LinkedHashMap<>();

  /** The most urgent class of which an attempt waited for memory at the latest report. */
  private @Nullable SlotClass firstMemoryWaiterClass;

  private int rollUpCount;
  private int usedShareCount;
  private int streamCount;

  private long standbysSuspendedUntilNanos = Long.MIN_VALUE;

  /** {@code onChange} runs after each change of the worker's availability, load or warmth. */
  WorkerState(
      NodeId workerId,
      long sequence,
      Consumer<WorkerState> onChange,
      LongSupplier reportIntervalNanos,
      long nowNanos) {
    this.workerId = workerId;
    this.sequence = sequence;
    this.onChange = onChange;
    this.reportIntervalNanos = reportIntervalNanos;
    health = new PeerHealth(nowNanos);
  }

  void recordPoll(PollDirectives poll, long nowNanos) {
    recordContact(nowNanos);
    if (!isRegistered || incarnation != poll.incarnation()) {
      recordNewProcess(poll, nowNanos);
    }
    completedTaskCount = Math.max(completedTaskCount, poll.endedAttemptCount());
    capacity = poll.capacity();
    memory.setCapacity(capacity, poll.liveMemory());
    drainStartNanos = isDraining ? drainStartNanos : nowNanos;
    isDraining = poll.isDraining();
    directives.reportsSpare = poll.isSpare();
    standbys.recordReport(poll.standbyRunIds());
    poll.receivedLeases().forEach(directives.undeliveredAttempts::remove);
    onChange.accept(this);
  }

  private void recordNewProcess(PollDirectives poll, long nowNanos) {
    // A new process displaces no worker that has begun to compile its code.
    isSpare =
        poll.capacity().host() != null && (isRegistered || !Boolean.FALSE.equals(poll.isSpare()));
    wasSpareBefore = !isRegistered && Boolean.TRUE.equals(poll.isSpare());
    isRegistered = true;
    directives.isSpare = null;
    wasActive = !isSpare;
    incarnation = poll.incarnation();
    completedTaskCount = poll.endedAttemptCount();

    if (!isWarm()) {
      health.recordColdStart(nowNanos);
    }
  }

  void recordProgress(ReportProgress report, long nowNanos) {
    recordContact(nowNanos);
    if (isRegistered && report.liveMemory() != null) {
      memory.setCapacity(capacity, report.liveMemory());
    }
    firstMemoryWaiterClass = null;
    // A report lists a live stream from its delivery until it has caught up.
    attempts.forEach((lease, attempt) ->
        attempt.isCatchingUp =
            attempt.isCatchingUp && directives.undeliveredAttempts.containsKey(lease));
    for (AttemptProgress progress : report.attempts()) {
      Placement placement = attempts.get(progress.lease());
      if (placement != null) {
        placement.recordProgress(progress, nowNanos);
        placement.isCatchingUp = placement.isLiveStream();
        if (progress.isWaitingForMemory() && !hasMemoryWaiter(placement.slotClass)) {
          firstMemoryWaiterClass = placement.slotClass;
        }
      }
    }
  }

  void recordCompletion(Placement attempt) {
    completedTaskCount += attempt.kind == TaskKind.RANGE ? 1 : 0;
  }

  void recordDisconnect(long nowNanos) {
    health.recordDisconnect(nowNanos);
    updateHealth(nowNanos);
  }

  /** A worker that has finished its attempts owes no further report, only its next poll. */
  void updateHealth(long nowNanos) {
    if (attempts.isEmpty() && !isSlow && !health.isDisconnected()) {
      health.expectMessage(nowNanos - health.getSilenceNanos(nowNanos) + POLL_TIMEOUT_NANOS);
    }
    if (isSlow != health.isSlow(nowNanos)) {
      isSlow = !isSlow;
      onChange.accept(this);
    }
  }

  /** Returns the verdict of the last {@link #updateHealth}. */
  boolean isSlow() {
    return isSlow;
  }

  boolean isDraining() {
    return isDraining;
  }

  long getDrainNanos(long nowNanos) {
    return nowNanos - drainStartNanos;
  }

  /** Returns whether it has nothing placed on it, and has not been heard of for long. */
  boolean isForgettable(long nowNanos) {
    return (health.isDisconnected() || !isRegistered)
        && usedSlots.getTotal() + usedShareCount + streamCount == 0
        && health.getSilenceNanos(nowNanos) > POLL_TIMEOUT_NANOS;
  }

  /** Returns whether a poll has told this scheduler the worker's incarnation. */
  boolean isRegistered() {
    return isRegistered;
  }

  /** Returns whether its process has completed enough tasks to have compiled their code. */
  boolean isWarm() {
    return completedTaskCount >= WARM_TASK_COUNT;
  }

  boolean isAvailable() {
    return isRegistered && !isSlow && !isDraining && !isDormant;
  }

  /** Returns whether the worker has a task's kernel version and memory. */
  boolean canRun(FlowDescriptor flow) {
    return memory.fitsTask(flow) && canRunKernel(flow);
  }

  /** Tells whether it runs streams, and follows the inputs of {@code flow}. */
  boolean hasStreamOn(FlowDescriptor flow) {
    return streamCount > 0 && streamLoad.hasStreamOn(flow.inputKey());
  }

  /** Returns whether the worker has a flow's kernel version and, without standbys, its memory. */
  boolean canRunStream(FlowDescriptor flow) {
    return canRunWithin(flow, memory.getUsableBytes(true));
  }

  /** Like {@link #canRun} or {@link #canRunStream}, once the tasks in its slots have ended. */
  boolean canRunWhenIdle(FlowDescriptor flow, boolean isStream) {
    return canRunWithin(flow, isStream ? memory.getMaxStreamBytes() : memory.getMaxTaskBytes());
  }

  /** Returns whether it could run {@code flow} as an active worker, once it is no longer slow. */
  boolean hasActiveStreamCapacity(FlowDescriptor flow) {
    return !isSpare
        && !isDraining
        && !health.isDisconnected()
        && flow.cost().memoryBytes() <= memory.getUsableBytes(true)
        && capacity.kernelVersions().contains(flow.kernelVersion());
  }

  boolean canRunKernel(FlowDescriptor flow) {
    return isAvailable() && capacity.kernelVersions().contains(flow.kernelVersion());
  }

  /**
   * Returns whether its pool, which knows the true sizes, has queued a task that a new one of
   * {@code slotClass} would not overtake.
   */
  boolean hasMemoryWaiter(SlotClass slotClass) {
    return firstMemoryWaiterClass != null && firstMemoryWaiterClass.compareTo(slotClass) <= 0;
  }

  boolean acceptsStandbys(long nowNanos) {
    return isRegistered
        && !health.isDisconnected()
        && !isDraining
        && nowNanos >= standbysSuspendedUntilNanos
        && health.getDelayNanos(nowNanos) < Lease.DURATION.toNanos();
  }

  void addStandby(Placement stream) {
    Assignment primary = stream.toAssignment();
    standbys.addToPlan(primary);
    resizeStandby(stream.run);
    addStandbyUsage(primary.run().flow(), 1);
  }

  /** Counts the standby of {@code run}, if it has one, with the run's present size. */
  void resizeStandby(RunDemand run) {
    if (standbys.isInPlan(run.spec.runId())) {
      memory.setStandbyBytes(run.spec.runId(), run.getSizedFlow().cost().getStandbyMemoryBytes());
    }
  }

  /**
   * Removes the largest standbys until an eighth of the memory is spare. The feed's steps and the
   * streams' keys grow after they are placed.
   */
  void shedStandbys() {
    while (memory.hasStandbys()
        && memory.getIdleStreamBytes() < memory.getStreamCapacityBytes() / 8) {
      removeStandby(memory.findLargestStandby());
    }
  }

  void removeStandby(RunId runId) {
    Assignment primary = standbys.removeFromPlan(runId);
    if (primary != null) {
      memory.setStandbyBytes(runId, 0);
      addStandbyUsage(primary.run().flow(), -1);
    }
  }

  WorkerCapacity getCapacity() {
    return capacity;
  }

  /** Returns its slots of each class, with those that it has taken from unavailable peers. */
  int getSlotCount() {
    return Math.max(capacity.slotCount(), hostSlotCount);
  }

  String getHostName() {
    return capacity.host() == null ? workerId.name() : capacity.host().name();
  }

  /** Returns the score by which its host is ranked among the owners of {@code placementKey}. */
  double computeHostScore(long placementKey) {
    return Rendezvous.computeHostScore(
        placementKey, getHostName(), capacity.host() == null ? 1 : capacity.host().coreCount());
  }

  /** Returns whether other workers cover its host's cores. */
  boolean isSpare() {
    return isSpare;
  }

  void setHostShare(boolean newIsSpare, int newHostSlotCount) {
    wasActive |= !newIsSpare;
    if (isSpare != newIsSpare || hostSlotCount != newHostSlotCount) {
      isSpare = newIsSpare;
      hostSlotCount = newHostSlotCount;
      onChange.accept(this);
    }
  }

  /**
   * A dormant worker gets no work: its host has no memory for it, or it has not confirmed its
   * activation.
   */
  void setDormant(boolean newIsDormant) {
    if (isDormant != newIsDormant) {
      isDormant = newIsDormant;
      onChange.accept(this);
    }
  }

  boolean hasWork() {
    return usedSlots.getTotal() + usedShareCount + streamCount > 0 || memory.hasStandbys();
  }

  /** See {@link Placement#shareCount}. */
  boolean hasFreeShares(int count) {
    return usedShareCount + count <= Placement.SHARES_PER_SLOT * getSlotCount();
  }

  /** Returns the used slots of the busiest class. */
  int getUsedSlotCount() {
    return usedSlots.getMaxCount();
  }

  /** Returns the load of its slots, halfway through adding a task, and of its streams. */
  double getLoad() {

    return (usedSlots.getTotal() + countSharedSlots() + 0.5) / Math.max(1, getSlotCount())
        + streamLoad.getWindowNanos() / StreamLoad.FULL_STREAM_NANOS;
  }

  /** Returns the load of the slots that a task of {@code slotClass} would share its cores with. */
  double getSlotLoad(SlotClass slotClass) {
    int shortCount = usedSlots.getCount(SlotClass.SHORT);
    double weight = slotClass == SlotClass.SHORT ? YIELDING_SLOT_WEIGHT : 1;
    return (shortCount + weight * (usedSlots.getTotal() - shortCount + countSharedSlots()) + 0.5)
        / Math.max(1, getSlotCount());
  }

  private double countSharedSlots() {
    return (double) usedShareCount / Placement.SHARES_PER_SLOT;
  }

  int getRollUpCount() {
    return rollUpCount;
  }

  int getStreamCount() {
    return streamCount;
  }

  Collection<Placement> listAttempts() {
    return attempts.values();
  }

  void addPlacement(Placement placement) {
    if (placement.kind == TaskKind.STREAM) {
      removeStandby(placement.run.spec.runId());
      shedStandbys();
    }
    if (placement.usesSlot()
        && placement.getMemoryBytes() > memory.getIdleTaskBytes()
        && memory.hasStandbys()) {
      standbys.listPlannedRunIds().forEach(this::removeStandby);
      standbysSuspendedUntilNanos = placement.startNanos + STANDBY_SUSPENSION_NANOS;
    }
    if (placement.attempt != null) {
      if (attempts.isEmpty() && !isSlow) {
        health.expectMessage(placement.startNanos + reportIntervalNanos.getAsLong());
      }
      attempts.put(placement.attempt.lease(), placement);
      directives.undeliveredAttempts.put(placement.attempt.lease(), placement);
    }
  }

  void removePlacement(Placement placement) {
    directives.earlyTasks.remove(placement);
    if (placement.attempt != null) {
      attempts.remove(placement.attempt.lease());
      directives.undeliveredAttempts.remove(placement.attempt.lease());
      // A worker without attempts sends no further report.
      firstMemoryWaiterClass = attempts.isEmpty() ? null : firstMemoryWaiterClass;
    }
  }

  void addUsage(Placement placement, int count) {
    FlowDescriptor flow = placement.run.spec.flow();
    memory.addPlacement(placement, count);
    if (placement.usesSlot()) {
      usedSlots.addSlots(placement.slotClass, count * placement.slotCount);

      usedShareCount += count * placement.shareCount;
      rollUpCount += placement.kind == TaskKind.ROLL_UP ? count : 0;
    } else {
      streamCount += count;
      streamLoad.addStream(flow, count);
      streamLoad.addLease(placement.run.spec.runId().getGroupId(), count);
      standbys.addPlacedStream(placement.run.spec.runId(), count);
    }
    onChange.accept(this);
  }

  private void recordContact(long nowNanos) {
    health.recordMessage(nowNanos);
    health.expectMessage(
        nowNanos + (attempts.isEmpty() ? POLL_TIMEOUT_NANOS : reportIntervalNanos.getAsLong()));
    updateHealth(nowNanos);
  }

  private boolean canRunWithin(FlowDescriptor flow, long memoryBytes) {
    return flow.cost().memoryBytes() <= memoryBytes && canRunKernel(flow);
  }

  private void addStandbyUsage(FlowDescriptor flow, int count) {

    streamLoad.addStream(flow, count);
    onChange.accept(this);
  }
}
