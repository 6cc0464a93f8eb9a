package io.fenceline.worker.driver;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.live.ViewMemory;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;

/**
 * Feeds recorded versions in known-time order through a live aggregator of the task's own, flat out
 * or at the run's speed. It uses no cached bars, so it verifies stage 1 too.
 */
public record ReplayDriver(InputServices inputs, ViewMemory memory) implements Driver {
  @Override
  public void computeWindows(TaskContext task) {
    long lastAsOfTime = task.getPlan().getSchedule().getAsOfTime(task.getOutput().getLastWindow());
    Map<String, List<SegmentRef>> segments =
        inputs.getSegments(task.getPlan(), task.getRun().windows(), lastAsOfTime);
    computeWindows(task, () -> segments);
  }

  void computeWindows(TaskContext task, StepInputs stepInputs) {
    Schedule schedule = task.getPlan().getSchedule();
    TaskOutput output = task.getOutput();
    double speed = task.getRun().replaySpeed();
    try (Arena arena = Arena.ofConfined()) {
      StepEvaluator evaluator = createEvaluator(task, stepInputs, arena);
      long firstAsOfTime = schedule.getAsOfTime(output.getNextWindow());
      output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
      long startNanos = System.nanoTime();
      while (!output.isComplete()) {
        LiveDriver.checkCalendar(task);
        if (speed > 0) {
          long recordedNanos = schedule.getAsOfTime(output.getNextWindow()) - firstAsOfTime;
          awaitDeadline(task, startNanos + (long) (recordedNanos / speed));
        }
        output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
      }
    }
  }

  private static void awaitDeadline(TaskContext task, long deadlineNanos) {
    if (deadlineNanos - System.nanoTime() > 0) {
      task.commitBeforeIdling();
      task.sleepUntil(deadlineNanos);
    }
  }

  private StepEvaluator createEvaluator(TaskContext task, StepInputs stepInputs, Arena arena) {
    Plan plan = task.getPlan();
    Schedule schedule = plan.getSchedule();
    long firstWindow = task.getOutput().getNextWindow();
    long lastAsOfTime =
        schedule.getAsOfTime(Math.min(task.getOutput().getLastWindow(), schedule.getLastWindow()));
    Map<String, List<SegmentRef>> segments = stepInputs.getSegments();
    var aggregator =
        new LiveAggregator(
            LiveAggregator.findStartTime(schedule, firstWindow),
            new ReadAheadLoader(task, inputs.segments(), segments, lastAsOfTime),
            memory.createAllocator(() -> arena));
    LiveBarSource source = aggregator.subscribe(plan, firstWindow, segments);
    segments.forEach((name, list) -> list.forEach(segment -> aggregator.append(name, segment)));
    return new StepEvaluator(
        plan,
        source,
        step -> {
          long asOfTime = schedule.getBarEnd(step) + schedule.getDelay();
          stepInputs.awaitSegments(asOfTime, aggregator::append);
          aggregator.advanceTo(asOfTime);
          task.addProgress(1);
        });
  }
}
