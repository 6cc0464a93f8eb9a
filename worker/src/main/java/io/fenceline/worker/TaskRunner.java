package io.fenceline.worker;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.trace.PluginWaits;
import io.fenceline.core.trace.Trace;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.driver.Driver;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.session.TaskAttempt;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskFlow;
import io.fenceline.worker.task.TaskOutput;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts to their end, resuming a driver after the failures that new manifests cure. */
record TaskRunner(
    PlanCache plans,
    CalendarClient calendars,
    FlowClient flows,
    TimeSource clock,
    ManifestCache manifests,
    MemoryPool memory,
    Function<RunMode, Driver> drivers) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 4;

  private static final long BACKOFF_NANOS = 250 * Times.MILLISECOND;

  void runAttempt(TaskAttempt attempt) {
    try (var _ = Trace.start()) {
      LongSupplier runQueue = Trace.getRunQueueReader();
      attempt.setRunQueueReader(runQueue);
      if (!plans.getFlow(attempt.getAssignment().run().flow()).definition().plugins().isEmpty()) {
        // Any of its threads, or a shared column's, can make the call.
        attempt.setRunQueueReader(() -> runQueue.getAsLong() + PluginWaits.getTotalNanos());
      }
      var task =
          new TaskContext(
              attempt,
              new TaskFlow(attempt, plans, calendars, clock),
              memory.openReservation(selectMemoryUse(attempt.getAssignment()), "The flow's state"));
      runDriver(drivers.apply(task.getRun().mode()), task);
      task.getOutput().commitWindows();
    } catch (RuntimeException | Error e) {
      attempt.reportFailure(e);
    }
  }

  private static MemoryPool.Use selectMemoryUse(Assignment assignment) {
    MemoryPool.Use longUse =
        assignment.isMedium() ? MemoryPool.Use.MEDIUM_TASK : MemoryPool.Use.LONG_TASK;
    return switch (assignment.run().mode()) {
      case BATCH -> assignment.isLong() ? longUse : MemoryPool.Use.TASK;
      case REPLAY -> MemoryPool.Use.REPLAY;
      case LIVE -> MemoryPool.Use.LIVE;
    };
  }

  private void runDriver(Driver driver, TaskContext task) {
    TaskOutput output = task.getOutput();
    int failureCount = 0;
    long backoffNanos = 0;
    while (!output.isComplete()) {
      long firstWindow = output.getNextWindow();
      try {
        task.sleepUntil(System.nanoTime() + backoffNanos);
        backoffNanos = 0;
        computeWindows(driver, task);
      } catch (TaskFlow.CalendarChangedException _) {
        LOGGER.info(
            "Run {} continues on its changed calendar at window {}",
            task.getRun().runId(),
            output.getNextWindow());
        task.reloadFlow();
      } catch (FencelineException e) {
        if (e.getErrorCode() == ErrorCode.DATASET_NOT_LIVE) {
          applyStreamStop(task.getRun());
        }
        failureCount = output.getNextWindow() > firstWindow ? 1 : failureCount + 1;
        manifests.invalidateManifests(task.getPlan());
        if (!canResume(task, e) || failureCount == MAX_CONSECUTIVE_FAILURE_COUNT) {
          throw e;
        }
        LOGGER.info("Resuming run {}: {}", task.getRun().runId(), e.getMessage());
        backoffNanos = (failureCount - 1) * BACKOFF_NANOS;
      }
    }
  }

  /**
   * Ends the run as stopped if its input's replacement says so. The gate then ignores the failure.
   */
  private void applyStreamStop(RunSpec run) {
    flows.applyStreamStop(
        run.runId(),
        FlowDefinition.decode(run.flow().definition()).listSourceDatasets().stream()
            .map(SourceDataset::datasetId)
            .toList());
  }

  private static void computeWindows(Driver driver, TaskContext task) {
    try {
      driver.computeWindows(task);
    } finally {
      task.releaseState();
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
