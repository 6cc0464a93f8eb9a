package io.fenceline.worker;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.rpc.gate.session.TaskAttempt;
import io.fenceline.worker.driver.Driver;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts to their end, resuming a driver after the failures that new manifests cure. */
record TaskRunner(
    PlanCache plans,
    ManifestCache manifests,
    Function<RunMode, Driver> drivers,
    LongAdder groupedAttemptCount) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 4;

  private static final long BACKOFF_NANOS = 250 * Times.MILLISECOND;

  /** Evaluates one attempt, or those of a sweep's group as one plan. */
  void runAttempts(List<TaskAttempt> attempts) {
    boolean isGroup = attempts.size() > 1;
    try {
      var task = new TaskContext(attempts, mergePlans(attempts));
      runDriver(drivers.apply(task.getRun().mode()), task);
      groupedAttemptCount.add(isGroup ? attempts.size() : 0);
      task.getOutput().commitWindows();
    } catch (RuntimeException | Error e) {
      Throwable failure = isGroup ? createGroupFailure(attempts.size(), e) : e;
      attempts.forEach(attempt -> attempt.reportFailure(failure));
    }
  }

  private MergedPlan mergePlans(List<TaskAttempt> attempts) {
    List<Plan> members =
        attempts.stream()
            .map(attempt -> plans.getPlan(attempt.getAssignment().run().flow()))
            .toList();
    return members.size() == 1 ? MergedPlan.of(members.getFirst()) : MergedPlan.of(members);
  }

  /** Makes each run retry alone, so that an error fails only the run that causes it. */
  private static FencelineException createGroupFailure(int runCount, Throwable cause) {
    return new FencelineException(
        ErrorCode.UNAVAILABLE,
        "The joint evaluation of %d runs failed: %s".formatted(runCount, cause),
        cause);
  }

  private void runDriver(Driver driver, TaskContext task) {
    TaskOutput output = task.getOutput();
    int failureCount = 0;
    while (!output.isComplete()) {
      long firstWindow = output.getNextWindow();
      try {
        driver.computeWindows(task);
      } catch (FencelineException e) {
        failureCount = output.getNextWindow() > firstWindow ? 1 : failureCount + 1;
        manifests.invalidateManifests(task.getPlan());
        if (!canResume(task, e) || failureCount == MAX_CONSECUTIVE_FAILURE_COUNT) {
          throw e;
        }
        LOGGER.info("Resuming run {}: {}", task.getRun().runId(), e.getMessage());
        task.sleepUntil(System.nanoTime() + (failureCount - 1) * BACKOFF_NANOS);
      }
    }
  }

  /**
   * Compaction retires segments, and a live aggregator drops a slow stream or loses the catalog.
   */
  private static boolean canResume(TaskContext task, FencelineException failure) {
    return switch (failure.getErrorCode()) {
      case BLOB_NOT_FOUND, BLOB_UNAVAILABLE -> true;
      case OVERLOADED, UNAVAILABLE, TIMEOUT -> task.getRun().mode() == RunMode.LIVE;
      default -> false;
    };
  }
}
