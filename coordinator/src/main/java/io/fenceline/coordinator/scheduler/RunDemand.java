package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WindowSet;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running run as the scheduler sees it: the windows that need a task, and what they cost. */
final class RunDemand {

  /** Standbys report at least every 300 ms. */
  private static final long STANDBY_REPORT_TIMEOUT_NANOS = 400 * Times.MILLISECOND;

  final RunSpec spec;

  /** When a worker last reported a standby of this run that has caught up. */
  long standbyReportNanos = Long.MIN_VALUE;

  /** The run's part of the slots when its last task was sized, or at first any number. */
  int slotShare = Integer.MAX_VALUE;

  final FairQueue queue;
  final Burst burst;

  /** Orders runs that are otherwise equal. */
  final long sequence;

  private final long startNanos;
  private final Set<Placement> placements = new LinkedHashSet<>();
  private FlowDescriptor sizedFlow;
  private SharedWindows sharedWindows = new SharedWindows();
  private List<WindowRange> pendingWindows = List.of();
  private @Nullable WindowSet unreservedWindows;
  private long unreservedWindowCount;

  /** The largest ratio of elapsed time to estimated work in its completed tasks, or 0. */
  private double elapsedScale;

  RunDemand(RunSpec spec, FairQueue queue, Burst burst, long sequence, long startNanos) {
    this.spec = spec;
    sizedFlow = spec.flow();
    this.queue = queue;
    this.burst = burst;
    this.sequence = sequence;
    this.startNanos = startNanos;
  }

  /** Returns its flow, with the memory that a worker has measured in place of a lower estimate. */
  FlowDescriptor getSizedFlow() {
    return sizedFlow;
  }

  /** Sets the memory of its stream, and returns whether that has changed. */
  boolean setStreamBytes(long bytes) {
    if (bytes == sizedFlow.cost().memoryBytes()) {
      return false;
    }
    List<Placement> streams =
        placements.stream().filter(placement -> !placement.usesSlot()).toList();
    streams.forEach(stream -> stream.worker.addUsage(stream, -1));
    sizedFlow = spec.flow().withCost(spec.flow().cost().withMemoryBytes(bytes));
    streams.forEach(stream -> stream.worker.addUsage(stream, 1));
    return true;
  }

  void setPendingWindows(List<WindowRange> windows) {
    pendingWindows = windows;
    invalidateUnreservedWindows();
  }

  /** Must precede its first placement. */
  void joinSharedWindows(SharedWindows newSharedWindows) {
    sharedWindows = newSharedWindows;
    sharedWindows.runs.add(this);
  }

  /** Returns the pending windows that no grant in flight covers. */
  WindowSet getUnreservedWindows() {
    if (unreservedWindows == null) {
      WindowSet windows = WindowSet.of(pendingWindows);
      sharedWindows.reservations.forEach(reservation -> windows.remove(reservation.windows));
      unreservedWindows = windows;
      unreservedWindowCount = windows.countWindows(WindowRange.ALL);
    }
    return unreservedWindows;
  }

  long countUnreservedWindows() {
    return getUnreservedWindows().isEmpty() ? 0 : unreservedWindowCount;
  }

  Set<Placement> listPlacements() {
    return placements;
  }

  /** Returns the placements of the copies of the range task that ends at {@code endWindow}. */
  List<Placement> listCopies(long endWindow) {
    return placements.stream()
        .filter(
            placement -> placement.kind == TaskKind.RANGE && placement.windows.end() == endWindow)
        .toList();
  }

  boolean hasReadyStandby(long nowNanos) {
    return standbyReportNanos >= nowNanos - STANDBY_REPORT_TIMEOUT_NANOS;
  }

  /** Predicts a task's elapsed time from the run's completed tasks, if it has any. */
  OptionalDouble predictElapsedNanos(WindowRange windows) {
    return elapsedScale == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(elapsedScale * spec.flow().cost().estimateTaskNanos(windows));
  }

  int countSlots() {
    return placements.stream().mapToInt(placement -> placement.slotCount).sum();
  }

  double estimateTaskNanos(WindowRange windows) {
    return getSetupNanos() + windows.getWindowCount() * getWindowNanos();
  }

  Task createTask(WindowRange windows) {
    return new Task(Grant.NEW_TASK, spec.runId(), TaskKind.RANGE, windows, null, null);
  }

  /** Returns the reservation whose grant has given {@code task} to {@code worker}. */
  @Nullable Placement findReservation(Task task, WorkerState worker) {
    for (Placement reservation : sharedWindows.reservations) {
      if (reservation.run.equals(this)
          && reservation.worker.equals(worker)
          && reservation.kind == task.kind()
          && reservation.windows.end() == task.windows().end()) {
        return reservation;
      }
    }
    return null;
  }

  /** Estimates the CPU time of the windows that have no task yet. */
  double getQueuedNanos() {
    return countUnreservedWindows() * getWindowNanos();
  }

  /** As {@link #getQueuedNanos}, with the setup of one task. */
  double estimateQueuedTaskNanos() {
    return countUnreservedWindows() == 0 ? 0 : getSetupNanos() + getQueuedNanos();
  }

  double getWindowNanos() {
    return Math.max(1, spec.flow().cost().windowNanos()) * burst.costScale;
  }

  double getSetupNanos() {
    return spec.flow().cost().setupNanos() * burst.costScale;
  }

  /**
   * Orders runs by remaining work, shortest first; the start time keeps a long one from starving.
   */
  double getVirtualFinishNanos() {
    return startNanos + getQueuedNanos();
  }

  void addPlacement(Placement placement) {
    placements.add(placement);
    if (placement.attempt == null) {
      sharedWindows.reservations.add(placement);
      invalidateOtherRuns(placement.windows);
    }
    if (placement.taskId == Grant.NEW_TASK && unreservedWindows != null) {
      unreservedWindows.remove(placement.windows);
      unreservedWindowCount -= placement.windows.getWindowCount();
    }
    queue.markChanged(this);
  }

  /** Returns false if it does not have {@code placement}. */
  boolean removePlacement(Placement placement) {
    if (sharedWindows.reservations.remove(placement)) {
      unreservedWindows = null;
      invalidateOtherRuns(placement.windows);
    }
    queue.markChanged(this);
    return placements.remove(placement);
  }

  /** Corrects the cost estimates with a completed range task. */
  void recordCompletion(Placement attempt, long elapsedNanos) {
    double estimatedNanos = Math.max(1, spec.flow().cost().estimateTaskNanos(attempt.windows));
    double setupNanos = (attempt.parallelism.sliceCount() - 1.0) * spec.flow().cost().setupNanos();
    elapsedScale = Math.max(elapsedScale, Math.max(1, elapsedNanos) / estimatedNanos);
    // The threads that compute a joint column are not its tasks'.
    ColumnChoice columns = spec.flow().columns();
    if (attempt.workNanos > 0 && (columns == null || !columns.isJoint())) {
      queue.costScale.addSample(burst, attempt.workNanos / (estimatedNanos + setupNanos));
    }
  }

  private void invalidateOtherRuns(WindowRange windows) {
    for (RunDemand run : sharedWindows.runs) {
      if (!run.equals(this) && !run.spec.windows().intersect(windows).isEmpty()) {
        run.invalidateUnreservedWindows();
      }
    }
  }

  private void invalidateUnreservedWindows() {
    unreservedWindows = null;
    queue.markChanged(this);
  }
}
