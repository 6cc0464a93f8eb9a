package io.fenceline.coordinator.scheduler;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.rpc.gate.Assignment;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.rpc.gate.SchedulerRequest.Directives;
import io.fenceline.rpc.gate.SchedulerRequest.PollDirectives;
import io.fenceline.rpc.gate.SchedulerRequest.ReportProgress;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.gate.WorkerCapacity;
import io.fenceline.rpc.lease.Lease;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One worker as the scheduler sees it: its session, its placements and its undelivered directives.
 */
final class WorkerState {
  private static final WorkerCapacity NO_CAPACITY = new WorkerCapacity(0, 0, Set.of(), 0);
  private static final int MAX_ASSIGNMENTS_PER_REPLY = 8;
  private static final int WARM_TASK_COUNT = 30;

  /** The least cost of a stream's window, which covers its staging and commit. */
  private static final long MIN_STREAM_NANOS = Times.MILLISECOND;

  private static final long STANDBY_SUSPENSION_NANOS = Times.MINUTE;

  final NodeId workerId;
  final WorkerStandbys standbys = new WorkerStandbys();
  final ReportTiming reportTiming = new ReportTiming();
  final CachedWindows cachedWindows = new CachedWindows();
  long incarnation;
  long lastContactNanos;
  long completedTaskCount;
  boolean isConnected;
  boolean isSuspected;

  /** Whether it has lost a lease during its current silence. */
  boolean isPresumedFailed;

  private WorkerCapacity capacity = NO_CAPACITY;
  private boolean isRegistered;
  private boolean isDraining;
  private final Map<Lease, Placement> attempts = new LinkedHashMap<>();
  private final Map<Lease, Placement> undeliveredAttempts = new LinkedHashMap<>();
  private final List<Lease> endedLeases = new ArrayList<>();
  private final Map<ContentHash, Integer> streamCountByInput = new HashMap<>();
  private List<Assignment> warmUpTasks = List.of();
  private int usedSlotCount;
  private int rollUpCount;
  private int streamCount;
  private long streamNanos;
  private long usedMemoryBytes;
  private long standbyMemoryBytes;
  private long standbysSuspendedUntilNanos = Long.MIN_VALUE;

  WorkerState(NodeId workerId, long nowNanos) {
    this.workerId = workerId;
    lastContactNanos = nowNanos;
  }

  void recordPoll(PollDirectives poll, long nowNanos) {
    if (incarnation != poll.incarnation()) {
      cachedWindows.clear();
      completedTaskCount = 0;
      reportTiming.resetTimeout();
    }
    completedTaskCount = Math.max(completedTaskCount, poll.endedAttemptCount());
    incarnation = poll.incarnation();
    capacity = poll.capacity();
    isDraining = poll.isDraining();
    isRegistered = true;
    standbys.reportedRunIds = Set.copyOf(poll.standbyRunIds());
    isConnected = true;
    poll.receivedLeases().forEach(undeliveredAttempts::remove);
    recordContact(nowNanos);
  }

  void recordProgress(ReportProgress report, long nowNanos) {
    recordContact(nowNanos);
    long gapNanos = 0;
    for (AttemptProgress progress : report.attempts()) {
      Placement placement = attempts.get(progress.lease());
      if (placement != null) {
        gapNanos = Math.max(gapNanos, nowNanos - placement.lastReportNanos);
        placement.recordProgress(progress.workUnitCount(), nowNanos);
      }
    }
    reportTiming.recordGap(gapNanos);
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
    return isConnected && !isSuspected && !isDraining;
  }

  /** Returns whether the worker has a flow's kernel version and, without standbys, its memory. */
  boolean canRun(FlowDescriptor flow) {
    return isAvailable()
        && flow.cost().memoryBytes() <= getFreeMemoryBytes() + standbyMemoryBytes
        && capacity.kernelVersions().contains(flow.kernelVersion());
  }

  long getFreeMemoryBytes() {
    return capacity.memoryBytes() - usedMemoryBytes;
  }

  boolean acceptsStandbys(long nowNanos) {
    return isConnected
        && !isDraining
        && nowNanos >= standbysSuspendedUntilNanos
        && (!isSuspected || nowNanos - lastContactNanos < Lease.DURATION.toNanos());
  }

  void addStandby(Assignment primary) {
    standbys.planned.put(primary.run().runId(), primary);
    addStandbyUsage(primary.run().flow(), 1);
  }

  void removeStandby(RunId runId) {
    Assignment primary = standbys.planned.remove(runId);
    if (primary != null) {
      addStandbyUsage(primary.run().flow(), -1);
    }
  }

  WorkerCapacity getCapacity() {
    return capacity;
  }

  int getUsedSlotCount() {
    return usedSlotCount;
  }

  /** Returns -1 while the reserved slot is in use. */
  int getFreeSlotCount() {
    return capacity.slotCount() - usedSlotCount;
  }

  int getRollUpCount() {
    return rollUpCount;
  }

  int getStreamCount() {
    return streamCount;
  }

  /** Returns the estimated CPU time of one window of every stream. */
  long getStreamNanos() {
    return streamNanos;
  }

  boolean hasStreamOn(ContentHash inputKey) {
    return streamCountByInput.containsKey(inputKey);
  }

  Collection<Placement> listAttempts() {
    return attempts.values();
  }

  void addPlacement(Placement placement) {
    if (placement.kind == TaskKind.STREAM) {
      removeStandby(placement.run.spec.runId());
    }
    if (getFreeMemoryBytes() < 0 && standbyMemoryBytes > 0) {
      standbys.listPlannedRunIds().forEach(this::removeStandby);
      standbysSuspendedUntilNanos = placement.startNanos + STANDBY_SUSPENSION_NANOS;
    }
    if (placement.attempt != null) {
      attempts.put(placement.attempt.lease(), placement);
      undeliveredAttempts.put(placement.attempt.lease(), placement);
      if (placement.kind == TaskKind.RANGE) {
        cachedWindows.addWindows(placement.run.spec.flow().inputKey(), placement.windows);
      }
    }
  }

  void removePlacement(Placement placement) {
    if (placement.attempt != null) {
      attempts.remove(placement.attempt.lease());
      undeliveredAttempts.remove(placement.attempt.lease());
    }
  }

  /** Replaces an offer that has not been delivered. */
  void offerWarmUp(Assignment completed) {
    warmUpTasks = List.of(completed);
  }

  void addEndedLease(Lease lease) {
    endedLeases.add(lease);
  }

  /** Returns the next reply to a poll, or null if it would be empty. */
  @Nullable Directives takeDirectives() {
    if (undeliveredAttempts.isEmpty()
        && endedLeases.isEmpty()
        && warmUpTasks.isEmpty()
        && !standbys.differsFromPlan()) {
      return null;
    }
    List<Assignment> assignments =
        undeliveredAttempts.values().stream()
            .filter(placement -> placement.requireAttempt().incarnation() == incarnation)
            .limit(MAX_ASSIGNMENTS_PER_REPLY)
            .map(Placement::toAssignment)
            .toList();
    var directives =
        new Directives(
            assignments,
            List.copyOf(endedLeases),
            standbys.streamMissingStandbys().limit(MAX_ASSIGNMENTS_PER_REPLY).toList(),
            standbys.listSurplusRunIds(),
            warmUpTasks);
    endedLeases.clear();
    warmUpTasks = List.of();
    return directives.equals(Directives.NONE) ? null : directives;
  }

  void recordContact(long nowNanos) {
    lastContactNanos = nowNanos;
    isSuspected = false;
    isPresumedFailed = false;
  }

  void addUsage(Placement placement, int count) {
    FlowDescriptor flow = placement.run.spec.flow();
    usedMemoryBytes += count * placement.getMemoryBytes();
    if (placement.usesSlot()) {
      usedSlotCount += count;
      rollUpCount += placement.kind == TaskKind.ROLL_UP ? count : 0;
    } else {
      streamCount += count;
      addStreamLoad(flow, count);
      addCount(standbys.placedRunIds, placement.run.spec.runId(), count);
    }
  }

  private void addStandbyUsage(FlowDescriptor flow, int count) {
    usedMemoryBytes += count * flow.cost().memoryBytes();
    standbyMemoryBytes += count * flow.cost().memoryBytes();
    addStreamLoad(flow, count);
  }

  private void addStreamLoad(FlowDescriptor flow, int count) {
    streamNanos += count * Math.max(MIN_STREAM_NANOS, flow.cost().windowNanos());
    addCount(streamCountByInput, flow.inputKey(), count);
  }

  private static <K> void addCount(Map<K, Integer> counts, K key, int count) {
    counts.merge(key, count, Integer::sum);
    counts.remove(key, 0);
  }
}
