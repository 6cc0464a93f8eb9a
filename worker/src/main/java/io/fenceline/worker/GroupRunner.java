package io.fenceline.worker;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.plan.MergedPlan;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.session.TaskAttempt;
import io.fenceline.worker.driver.BatchDriver;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.task.GroupOutput;
import io.fenceline.worker.task.TaskContext;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Evaluates attempts of a {@link RunGroup} as one plan. If that fails, the gate retries each one
 * alone, so that an error fails only the run that causes it.
 */
record GroupRunner(PlanCache plans, BatchDriver driver, LongAdder groupedAttemptCount) {
  void runAttempts(List<TaskAttempt> attempts) {
    try {
      MergedPlan flows =
          MergedPlan.of(
              attempts.stream()
                  .map(attempt -> plans.getPlan(attempt.getAssignment().run().flow()))
                  .toList());
      var task = new TaskContext(attempts, flows.plan());
      var output = new GroupOutput(attempts);
      evaluateFlows(task, flows, output);
      groupedAttemptCount.add(attempts.size());
      output.commitWindows();
    } catch (RuntimeException | Error e) {
      var failure =
          new FencelineException(
              ErrorCode.UNAVAILABLE,
              "The joint evaluation of %d runs failed: %s".formatted(attempts.size(), e),
              e);
      attempts.forEach(attempt -> attempt.reportFailure(failure));
    }
  }

  private void evaluateFlows(TaskContext task, MergedPlan flows, GroupOutput output) {
    try {
      driver.evaluateFlows(task, flows, output, task.getOutput().getLastWindow());
    } catch (FencelineException e) {
      driver.manifests().invalidateManifests(flows.plan());
      throw e;
    }
  }
}
