package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.core.NodeId;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.TaskKind;
import io.fenceline.rpc.gate.WorkerCapacity;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The known workers, and the choice of one for a task. */
final class WorkerPool {
  /** In units of a worker's whole capacity, the load that cached inputs outweigh. */
  private static final double CACHE_WEIGHT = 0.4;

  /** A lookup for each of 1,000 workers would limit the scheduler to 1,200 tasks a second. */
  private static final int MAX_CACHE_LOOKUP_COUNT = 32;

  /**
   * The window time of other streams that sharing their inputs outweighs, for each worker that
   * reads them and at most. Few streams thus spread over few workers, and no failure delays them
   * all.
   */
  private static final double SHARED_INPUT_NANOS_PER_WORKER = 8e6;

  private static final double MAX_SHARED_INPUT_NANOS = 60e6;

  /** The window time of streams that counts as a fully loaded worker. */
  private static final double FULL_STREAM_NANOS = 100e6;

  /** The window time of streams and standbys above which a worker gets no further standby. */
  private static final double MAX_STANDBY_LOAD_NANOS = 200e6;

  private static final double STANDBY_EVICTION_PENALTY = 1e2;
  private static final double STANDBY_BONUS = 1e4;
  private static final double PREVIOUS_HOLDER_PENALTY = 1e6;

  private final Map<NodeId, WorkerState> workers = new LinkedHashMap<>();

  final SlowStart slowStart = new SlowStart(workers.values());

  WorkerState getOrCreateWorker(NodeId workerId, long nowNanos) {
    return workers.computeIfAbsent(workerId, _ -> new WorkerState(workerId, nowNanos));
  }

  /** Returns a view through which workers can be removed. */
  Collection<WorkerState> listWorkers() {
    return workers.values();
  }

  List<WorkerState> listAvailableWorkers() {
    return workers.values().stream().filter(WorkerState::isAvailable).toList();
  }

  /** Returns the best worker that can take {@code task} now. A retry may use a reserved slot. */
  @Nullable WorkerState chooseWorker(FlowDescriptor flow, Task task) {
    Task.Recovery recovery = task.recovery();
    NodeId previousHolder = recovery == null ? null : recovery.lastAttempt().lease().holder();
    int reservedSlotCount = recovery == null ? 0 : WorkerCapacity.RESERVED_SLOT_COUNT;

    double sharingNanos = task.kind() == TaskKind.STREAM ? computeSharingNanos(flow) : 0;
    int cacheLookupCount = 0;
    WorkerState bestWorker = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (WorkerState worker : slowStart.listCandidates(flow, task)) {
      boolean hasSlot =
          task.kind() == TaskKind.STREAM || worker.getFreeSlotCount() + reservedSlotCount > 0;
      if (hasSlot && worker.canRun(flow)) {
        double cost =
            computeCost(worker, flow, task, sharingNanos)
                + (flow.cost().memoryBytes() > worker.getFreeMemoryBytes()
                    ? STANDBY_EVICTION_PENALTY
                    : 0)
                + (worker.workerId.equals(previousHolder) ? PREVIOUS_HOLDER_PENALTY : 0);
        if (task.kind() == TaskKind.RANGE
            && cost - CACHE_WEIGHT < bestCost
            && cacheLookupCount++ < MAX_CACHE_LOOKUP_COUNT) {
          cost -=
              CACHE_WEIGHT
                  * worker.cachedWindows.getCachedFraction(flow.inputKey(), task.windows());
        }
        if (cost < bestCost) {
          bestWorker = worker;
          bestCost = cost;
        }
      }
    }
    return bestWorker;
  }

  /** Returns the best worker for a stream's standby: another one, with spare time and memory. */
  Optional<WorkerState> chooseStandbyWorker(Placement stream, long nowNanos) {
    FlowDescriptor flow = stream.run.spec.flow();
    RunId runId = stream.run.spec.runId();
    double sharingNanos = computeSharingNanos(flow);
    return workers.values().stream()
        .filter(worker ->
            worker.getStreamNanos() <= MAX_STANDBY_LOAD_NANOS
                && worker.getFreeMemoryBytes() - flow.cost().memoryBytes()
                    >= worker.getCapacity().memoryBytes() / 4)
        .filter(worker ->
            worker.acceptsStandbys(nowNanos)
                && worker.canRun(flow)
                && !worker.standbys.placedRunIds.containsKey(runId))
        .min(
            Comparator.comparingDouble(
                worker -> computeStreamCost(worker, flow, runId, sharingNanos)));
  }

  private double computeSharingNanos(FlowDescriptor flow) {
    long readerCount =
        workers.values().stream()
            .filter(worker -> worker.isAvailable() && worker.hasStreamOn(flow.inputKey()))
            .count();
    return Math.min(MAX_SHARED_INPUT_NANOS, SHARED_INPUT_NANOS_PER_WORKER * readerCount);
  }

  private static double computeStreamCost(
      WorkerState worker, FlowDescriptor flow, RunId runId, double sharingNanos) {
    double loadNanos =
        worker.getStreamNanos() + (worker.hasStreamOn(flow.inputKey()) ? 0 : sharingNanos);
    return loadNanos / FULL_STREAM_NANOS
        - (worker.standbys.reportedRunIds.contains(runId) ? STANDBY_BONUS : 0);
  }

  private static double computeCost(
      WorkerState worker, FlowDescriptor flow, Task task, double sharingNanos) {
    double slotLoad =
        (worker.getUsedSlotCount() + 0.5) / Math.max(1, worker.getCapacity().slotCount());
    double streamLoad = worker.getStreamNanos() / FULL_STREAM_NANOS;
    return switch (task.kind()) {
      case RANGE, ROLL_UP -> slotLoad + streamLoad;
      case STREAM -> computeStreamCost(worker, flow, task.runId(), sharingNanos);
    };
  }
}
