package io.fenceline.worker.driver;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.catalog.Manifest;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.live.LiveInputs;
import io.fenceline.worker.live.Subscription;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a live stream. One that is far behind catches up from bar blocks. It then subscribes to the
 * shared aggregator, which provides every step that its remaining windows read.
 */
public record LiveDriver(InputServices inputs, LiveInputs liveInputs, BatchDriver batchDriver)
    implements Driver {
  @Override
  public void computeWindows(TaskContext task) {
    Plan plan = task.getPlan();
    TaskOutput output = task.getOutput();
    checkCalendar(task);
    if (!task.await(liveInputs.canJoinFromMemory(plan, output.getNextWindow()))) {
      long frontier = catchUp(task);
      if (output.isComplete()) {
        return;
      }
      checkCalendar(task);
      downloadLookback(task, frontier);
    }
    try (var membership = liveInputs.joinAggregator(plan, output.getNextWindow())) {
      followAggregator(task, task.await(membership.subscription()));
    }
  }

  /** Returns a current frontier, once it is close to the stream's next window. */
  private long catchUp(TaskContext task) {
    Plan plan = task.getPlan();
    TaskOutput output = task.getOutput();
    while (true) {
      List<Manifest> manifests = inputs.manifests().reloadManifests(plan);
      long frontier = LiveInputs.findFrontier(manifests);
      long lastWindow =
          Math.min(output.getLastWindow(), plan.getSchedule().findLastSealedWindow(frontier));
      if (!LiveInputs.isFarBehind(plan, output.getNextWindow(), lastWindow)) {
        return frontier;
      }
      // The producers that are silent now say nothing about the past.
      output.setLiveInputs(
          new InputState(LiveInputs.describeInputs(manifests).snapshotId(), List.of()));
      batchDriver.computeWindowsThrough(task, lastWindow);
      output.commitWindows();
    }
  }

  /** Downloads in parallel and reports progress, neither of which a join to the aggregator does. */
  private void downloadLookback(TaskContext task, long frontier) {
    var segments = inputs.manifests().getSegments(task.getPlan(), frontier);
    new ReadAheadLoader(task, inputs.segments(), segments, frontier).downloadAll();
  }

  private static void followAggregator(TaskContext task, Subscription subscription) {
    TaskOutput output = task.getOutput();
    awaitStep(task, subscription, subscription.getSource().getFirstStep() - 1);
    var evaluator =
        new StepEvaluator(
            task.getPlan(), subscription.getSource(), step -> awaitStep(task, subscription, step));
    while (!output.isComplete()) {
      checkCalendar(task);
      output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
    }
  }

  /** A stream that is behind commits several windows at once. */
  private static void awaitStep(TaskContext task, Subscription subscription, long step) {
    CompletableFuture<InputState> inputState = subscription.awaitStep(step);
    if (!inputState.isDone() || inputState.isCompletedExceptionally()) {
      task.idleUntil(inputState);
    }
    task.getOutput().setLiveInputs(task.await(inputState));
  }

  static void checkCalendar(TaskContext task) {
    if (task.getOutput().getNextWindow() > task.getPlan().getSchedule().getLastWindow()) {
      task.getOutput().commitWindows();
      throw new FencelineException(
          ErrorCode.OUTSIDE_CALENDAR, "The stream has passed the last session of its calendar");
    }
  }
}
