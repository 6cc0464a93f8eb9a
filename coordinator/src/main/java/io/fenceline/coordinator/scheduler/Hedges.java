package io.fenceline.coordinator.scheduler;

import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.TaskKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the range tasks that a second worker should compute too. The first to finish supersedes the
 * other, so a wrong guess costs CPU time, but no lease and no latency.
 */
final class Hedges {
  private static final int LATE_RATIO = 2;
  private static final long MIN_LATENESS_NANOS = 200 * Times.MILLISECOND;

  /** Most waits for memory end sooner, when a scan or a short task does. */
  private static final long MAX_MEMORY_WAIT_NANOS = 300 * Times.MILLISECOND;

  private Hedges() {}

  /**
   * Returns the attempts whose windows only slow workers are computing. An overloaded worker is
   * often late, so only an unusual delay counts. A long task costs more to repeat, and waits
   * longer.
   */
  static List<Placement> listSilentAttempts(WorkerPool workers, long nowNanos) {
    List<Placement> attempts = new ArrayList<>();
    for (WorkerState worker : workers.listWorkers()) {
      if (worker.isSlow()
          && worker.health.isUnusuallySlow(nowNanos)
          && workers.isSlownessCredible()) {
        worker.listAttempts().stream()
            .filter(
                attempt -> attempt.slotClass == SlotClass.SHORT || worker.health.isFailed(nowNanos))
            .filter(Hedges::canHedge)
            .forEach(attempts::add);
      }
    }
    return attempts;
  }

  /**
   * Returns the attempts that keep their runs waiting, long after their peers finished. Tasks that
   * are late on several workers wait for the same input, so another copy would gain nothing.
   */
  static List<Placement> listLateAttempts(WorkerPool workers, long nowNanos) {
    return workers.listWorkers().stream()
        .flatMap(worker -> worker.listAttempts().stream())
        .filter(attempt ->
            isLate(attempt, nowNanos)
                && attempt.run.listPlacements().stream()
                    .allMatch(other -> other.worker.equals(attempt.worker)))
        .toList();
  }

  /**
   * Returns the attempts of short and medium runs that wait for memory, which a long task can hold
   * for minutes.
   */
  static List<Placement> listMemoryWaiters(WorkerPool workers) {
    return workers.listWorkers().stream()
        .filter(worker -> worker.hasMemoryWaiter(SlotClass.MEDIUM))
        .flatMap(worker -> worker.listAttempts().stream())
        .filter(attempt ->
            attempt.kind == TaskKind.RANGE
                && attempt.slotClass != SlotClass.LONG
                && attempt.memoryWaitNanos > MAX_MEMORY_WAIT_NANOS
                && attempt.hedgeCount == 0
                && attempt.run.listCopies(attempt.windows.end()).size() == 1)
        .toList();
  }

  /** Returns whether a worker that is not slow computes the windows of a task of {@code run}. */
  static boolean hasHealthyCopy(RunDemand run, long endWindow) {
    return run.listCopies(endWindow).stream().anyMatch(copy -> !copy.worker.isSlow());
  }

  private static boolean canHedge(Placement attempt) {
    return attempt.kind == TaskKind.RANGE
        && !attempt.isRevoking
        && !hasHealthyCopy(attempt.run, attempt.windows.end())
        && attempt.hedgeCount < Grant.MAX_COPY_COUNT - 1;
  }

  private static boolean isLate(Placement attempt, long nowNanos) {
    RunDemand run = attempt.run;
    return attempt.kind == TaskKind.RANGE
        && attempt.hedgeCount == 0
        && run.countUnreservedWindows() == 0
        && nowNanos - attempt.startNanos
            > MIN_LATENESS_NANOS
                + LATE_RATIO
                    * run.predictElapsedNanos(attempt.windows).orElse(Double.POSITIVE_INFINITY);
  }
}
