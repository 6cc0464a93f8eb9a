package io.fenceline.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkEvent;
import io.fenceline.coordinator.gate.WorkEvent.PendingChanged;
import io.fenceline.coordinator.gate.WorkEvent.RunEnded;
import io.fenceline.coordinator.gate.WorkEvent.RunStarted;
import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkEvent.TaskMeasured;
import io.fenceline.coordinator.gate.WorkEvent.TaskRemoved;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's copy of one shard's work, and its decisions that the shard has not applied yet.
 * At most one {@link DispatchWork} is in flight; later decisions are batched behind it.
 */
final class ShardView {

  /** A task without a lease, and the time at which the scheduler learned of it. */
  record WaitingTask(RunDemand run, Task task, long sinceNanos) {}

  /** Decisions, and the placements that stand for them until the shard has answered. */
  private static final class Batch {
    final List<Grant> grants = new ArrayList<>();
    final List<Revocation> revocations = new ArrayList<>();
    final List<Long> releasedTokens = new ArrayList<>();
    final List<Placement> reservations = new ArrayList<>();
    final List<Placement> revokedAttempts = new ArrayList<>();
  }

  private final GroupId groupId;
  private final FairQueue queue;
  private final WorkerPool workers;
  private final GrantLatency grantLatency;
  private final Consumer<WorkerState> onDirective;
  private final Map<RunId, RunDemand> runs = new LinkedHashMap<>();
  private final Map<ContentHash, SharedWindows> sharedWindowsByFlowId = new HashMap<>();
  private final Map<Long, Placement> attemptsByTaskId = new LinkedHashMap<>();
  private final Map<TaskKind, Map<Long, WaitingTask>> waitingTasks = new EnumMap<>(TaskKind.class);
  private final Set<Long> reservedTaskIds = new HashSet<>();
  private WorkCursor cursor = WorkCursor.NONE;
  private Batch nextBatch = new Batch();
  private @Nullable Batch batchInFlight;
  private boolean isReachable;

  ShardView(
      GroupId groupId,
      FairQueue queue,
      WorkerPool workers,
      GrantLatency grantLatency,
      Consumer<WorkerState> onDirective) {
    this.groupId = groupId;
    this.queue = queue;
    this.workers = workers;
    this.grantLatency = grantLatency;
    this.onDirective = onDirective;
  }

  Optional<RunDemand> findRun(RunId runId) {
    return Optional.ofNullable(runs.get(runId));
  }

  WorkCursor getCursor() {
    return cursor;
  }

  /**
   * Returns false from a failed dispatch until the next update, so that no slot is reserved in
   * vain.
   */
  boolean isReachable() {
    return isReachable;
  }

  Stream<WaitingTask> streamWaitingTasks(TaskKind kind) {
    return getWaitingTasks(kind).values().stream()
        .filter(waiting -> isReachable && !reservedTaskIds.contains(waiting.task().taskId()));
  }

  /**
   * Applies the events of {@code update} that are new. Updates can overlap or arrive out of order.
   */
  void applyUpdate(WorkUpdate update, long nowNanos) {
    isReachable = true;
    List<WorkEvent> events = update.events();
    boolean isSameJournal = update.cursor().journalId() == cursor.journalId();
    long newEventCount = update.cursor().sequence() - cursor.sequence();
    if (isSameJournal && newEventCount <= 0) {
      return;
    }
    if (update.isSnapshot()) {
      removeWorkAbsentFrom(events, nowNanos);
    } else if (isSameJournal && newEventCount <= events.size()) {
      events = events.subList(events.size() - (int) newEventCount, events.size());
    } else {
      return;
    }
    events.forEach(event -> applyEvent(event, nowNanos));
    cursor = update.cursor();
  }

  void addGrant(Placement reservation, boolean isHedge) {
    WorkerState worker = reservation.worker;
    nextBatch.grants.add(
        new Grant(
            reservation.run.spec.runId(),
            reservation.taskId,
            reservation.windows,
            worker.workerId,
            worker.incarnation,
            isHedge));
    nextBatch.reservations.add(reservation.attach());
    reservedTaskIds.add(reservation.taskId);
    if (reservation.canStartEarly()) {
      worker.directives.earlyTasks.add(reservation);
      onDirective.accept(worker);
    }
  }

  void addRevocation(Placement placement, String reason) {
    nextBatch.revocations.add(
        new Revocation(placement.requireAttempt().lease().fenceToken(), reason));
    nextBatch.revokedAttempts.add(placement);
    placement.isRevoking = true;
  }

  void addRelease(Placement attempt) {
    nextBatch.releasedTokens.add(attempt.requireAttempt().lease().fenceToken());
    attempt.isReleasing = true;
  }

  Optional<Task> findWaitingTask(RunDemand run) {
    return getWaitingTasks(run.spec.isStream() ? TaskKind.STREAM : TaskKind.RANGE).values().stream()
        .filter(waiting -> waiting.run().equals(run))
        .map(WaitingTask::task)
        .findFirst();
  }

  Optional<DispatchWork> takeDispatch() {
    if (batchInFlight != null
        || (nextBatch.grants.isEmpty()
            && nextBatch.revocations.isEmpty()
            && nextBatch.releasedTokens.isEmpty())) {
      return Optional.empty();
    }
    batchInFlight = nextBatch;
    nextBatch = new Batch();
    return Optional.of(
        new DispatchWork(
            groupId,
            batchInFlight.grants,
            batchInFlight.revocations,
            batchInFlight.releasedTokens));
  }

  /** Ends the dispatch in flight. If it failed, its effects arrive later as events, if at all. */
  void completeDispatch(@Nullable WorkUpdate update, long nowNanos) {
    Batch batch = requireNonNull(batchInFlight);
    batchInFlight = null;
    if (!batch.reservations.isEmpty()) {
      grantLatency.addSample(nowNanos - batch.reservations.getLast().startNanos);
    }
    // An attempt that does not find its reservation counts as adopted, and corrects no estimate.
    if (update == null) {
      isReachable = false;
    } else {
      applyUpdate(update, nowNanos);
    }
    for (Placement reservation : batch.reservations) {
      reservation.detach();
      reservedTaskIds.remove(reservation.taskId);
    }
    batch.revokedAttempts.forEach(placement -> placement.isRevoking = false);
  }

  private Map<Long, WaitingTask> getWaitingTasks(TaskKind kind) {
    return waitingTasks.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
  }

  /** The remaining runs and attempts keep their measurements and deliveries. */
  private void removeWorkAbsentFrom(List<WorkEvent> snapshot, long nowNanos) {
    Set<Long> absentTaskIds = new LinkedHashSet<>(attemptsByTaskId.keySet());
    Set<RunId> absentRunIds = new LinkedHashSet<>(runs.keySet());
    for (WorkEvent event : snapshot) {
      if (event instanceof TaskChanged(Task task)) {
        absentTaskIds.remove(task.taskId());
      } else if (event instanceof RunStarted(RunSpec spec)) {
        absentRunIds.remove(spec.runId());
      }
    }
    waitingTasks.clear();
    absentTaskIds.forEach(taskId -> removeTask(taskId, false, nowNanos));
    absentRunIds.forEach(runId -> applyEvent(new RunEnded(runId), nowNanos));
  }

  private void applyEvent(WorkEvent event, long nowNanos) {
    switch (event) {
      case RunStarted(RunSpec spec) -> putRun(spec, nowNanos);
      case PendingChanged(RunId runId, var windows) ->
          requireNonNull(runs.get(runId)).setPendingWindows(windows);
      case RunEnded(RunId runId) -> removeRun(requireNonNull(runs.remove(runId)));
      case TaskMeasured(long taskId, long workNanos) ->
          Optional.ofNullable(attemptsByTaskId.get(taskId))
              .ifPresent(attempt -> attempt.workNanos = workNanos);
      case TaskChanged(Task task) -> putTask(task, nowNanos);
      case TaskRemoved(long taskId, boolean isCompleted) ->
          removeTask(taskId, isCompleted, nowNanos);
    }
  }

  /** Another submission with the same id can have been logged in place of an announced one. */
  private void putRun(RunSpec spec, long nowNanos) {
    RunDemand known = runs.get(spec.runId());
    if (known != null && !known.spec.hasSameContent(spec)) {
      List.copyOf(known.listPlacements()).stream()
          .filter(placement -> placement.attempt != null)
          .forEach(attempt -> removeTask(attempt.taskId, false, nowNanos));
      applyEvent(new RunEnded(spec.runId()), nowNanos);
    }
    runs.computeIfAbsent(spec.runId(), _ -> addRun(spec, nowNanos));
  }

  private RunDemand addRun(RunSpec spec, long nowNanos) {
    RunDemand run = queue.addRun(spec, nowNanos);
    if (spec.reusesPublications() && !spec.isStream()) {
      run.joinSharedWindows(
          sharedWindowsByFlowId.computeIfAbsent(spec.flow().flowId(), _ -> new SharedWindows()));
    }
    return run;
  }

  private void removeRun(RunDemand run) {
    queue.removeRun(run);
    ContentHash flowId = run.spec.flow().flowId();
    SharedWindows shared = sharedWindowsByFlowId.get(flowId);
    if (shared != null && shared.runs.remove(run) && shared.runs.isEmpty()) {
      sharedWindowsByFlowId.remove(flowId);
    }
  }

  private void putTask(Task task, long nowNanos) {
    Task.Attempt attempt = task.attempt();
    Placement known = attemptsByTaskId.get(task.taskId());
    if (known != null && known.requireAttempt().equals(attempt)) {
      return;
    }
    removeTask(task.taskId(), false, nowNanos);
    RunDemand run = requireNonNull(runs.get(task.runId()));
    if (attempt == null) {
      getWaitingTasks(task.kind()).put(task.taskId(), new WaitingTask(run, task, nowNanos));
    } else {
      addAttempt(
          run, task, workers.getOrCreateWorker(attempt.lease().holder(), nowNanos), nowNanos);
    }
  }

  /**
   * The attempt replaces its reservation at once, because a watch can precede a dispatch's reply.
   */
  private void addAttempt(RunDemand run, Task task, WorkerState worker, long nowNanos) {
    Placement reservation = run.findReservation(task, worker);
    if (reservation != null) {
      reservation.detach();
    }
    var placement = new Placement(run, worker, task, nowNanos);
    placement.isAdopted = reservation == null;
    placement.isCatchingUp = placement.isLiveStream() && !placement.isAdopted;
    attemptsByTaskId.put(task.taskId(), placement.attach());
    onDirective.accept(worker);
  }

  private void removeTask(long taskId, boolean isCompleted, long nowNanos) {
    waitingTasks.values().forEach(tasks -> tasks.remove(taskId));
    Placement placement = attemptsByTaskId.remove(taskId);
    if (placement == null) {
      return;
    }
    if (isCompleted) {
      recordCompletion(placement, nowNanos);
    } else {
      placement.worker.directives.addEndedLease(placement.requireAttempt().lease());
      onDirective.accept(placement.worker);
    }
    placement.detach();
    if (placement.kind == TaskKind.RANGE) {
      queue.addUsage(placement.run, nowNanos - placement.startNanos, placement.workNanos, nowNanos);
    }
  }

  private void recordCompletion(Placement attempt, long nowNanos) {
    attempt.worker.recordCompletion(attempt);
    if (attempt.kind == TaskKind.RANGE && !attempt.isAdopted) {
      workers.slowStart.offerWarmUp(attempt, nowNanos, onDirective);
      attempt.run.recordCompletion(attempt, nowNanos - attempt.startNanos);
    }
  }
}
