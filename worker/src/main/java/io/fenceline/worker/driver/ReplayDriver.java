package io.fenceline.worker.driver;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.bars.live.StepMemory;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.live.ViewMemory;
import io.fenceline.worker.task.TaskContext;
import io.fenceline.worker.task.TaskOutput;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Feeds recorded versions in known-time order through a live aggregator of the task's own, flat out
 * or at the run's speed. It uses no cached bars or key tails, so it verifies stage 1 too.
 *
 * @param foldPool helps each task with its lookback and its scans
 */
public record ReplayDriver(InputServices inputs, ViewMemory memory, Executor foldPool)
    implements Driver {
  private static final int MIN_SHARD_KEY_COUNT = 1_000;

  @Override
  public void computeWindows(TaskContext task) {
    long lastWindow = task.getOutput().getLastWindow();
    Map<String, List<SegmentRef>> segments = getSegments(task, lastWindow);
    computeWindows(task, () -> segments, lastWindow);
  }

  /** Computes some sealed windows of a live stream. */
  void computeWindowsThrough(TaskContext task, long lastWindow) {
    Map<String, List<SegmentRef>> segments = getSegments(task, lastWindow);
    computeWindows(task, () -> segments, lastWindow);
    task.releaseState();
  }

  /** Folds the bars that one sealed window reads. */
  BarLoader.LoadedBars loadLookback(TaskContext task, long window) {
    var allocator = memory.openAllocator();
    // The source folds from the allocator's records until it is closed.
    Runnable closer =
        () -> {
          allocator.close();
          task.reserveSteps(0);
        };
    try {
      PrivateAggregator aggregator =
          createAggregator(task, getSegments(task, window), window, window, allocator);
      aggregator.getAggregator().advanceTo(task.getPlan().getSchedule().getAsOfTime(window));
      return new BarLoader.LoadedBars(task.getPlan(), aggregator.getSource(), window, closer);
    } catch (RuntimeException | Error e) {
      closer.run();
      throw e;
    }
  }

  void computeWindows(TaskContext task, StepInputs stepInputs, long lastWindow) {
    Schedule schedule = task.getPlan().getSchedule();
    TaskOutput output = task.getOutput();
    double speed = task.getRun().replaySpeed();
    try (var allocator = memory.openAllocator();
        StepEvaluator evaluator = createEvaluator(task, stepInputs, lastWindow, allocator)) {
      // The pace starts after the first window that is not discarded.
      long firstWindow = Math.min(output.getNextNewWindow(), lastWindow);
      long firstAsOfTime = schedule.getAsOfTime(firstWindow);
      while (output.getNextWindow() <= firstWindow) {
        LiveDriver.checkCalendar(task);
        output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
      }
      long startNanos = System.nanoTime();
      while (output.getNextWindow() <= lastWindow) {
        LiveDriver.checkCalendar(task);
        if (speed > 0) {
          long recordedNanos = schedule.getAsOfTime(output.getNextWindow()) - firstAsOfTime;
          awaitDeadline(task, startNanos + (long) (recordedNanos / speed));
        }
        output.appendWindow(evaluator.evaluateWindow(output.getNextWindow(), task::reserveState));
      }
    }
  }

  private Map<String, List<SegmentRef>> getSegments(TaskContext task, long lastWindow) {
    Plan plan = task.getPlan();
    long asOfTime = plan.getSchedule().getAsOfTime(lastWindow);
    SegmentSource source =
        inputs.getSegments(task.getRun(), plan, task.getRun().windows(), asOfTime);
    long firstWindow = Math.min(lastWindow, task.getOutput().getNextWindow());
    Map<String, List<SegmentRef>> segments = new HashMap<>();
    for (Input input : plan.getInputs()) {
      long expiryTime = SegmentSource.findExpiryTime(plan, input, firstWindow);
      segments.put(input.name(), source.listSegments(input, expiryTime, asOfTime).segments());
    }
    return segments;
  }

  private static void awaitDeadline(TaskContext task, long deadlineNanos) {
    if (deadlineNanos - System.nanoTime() > 0) {
      task.commitBeforeIdling();
      task.sleepUntil(deadlineNanos);
    }
  }

  private StepEvaluator createEvaluator(
      TaskContext task, StepInputs stepInputs, long lastWindow, SegmentAllocator allocator) {
    PrivateAggregator aggregator =
        createAggregator(
            task,
            stepInputs.getSegments(),
            task.getOutput().getNextWindow(),
            lastWindow,
            allocator);
    LiveAggregator live = aggregator.getAggregator();
    return aggregator.createEvaluator(
        task.getStates(),
        asOfTime -> {
          stepInputs.awaitSegments(asOfTime, live::append);
          stepInputs.refreshRecordings(live::updateRecording);
          task.addProgress(1);
        });
  }

  private PrivateAggregator createAggregator(
      TaskContext task,
      Map<String, List<SegmentRef>> segments,
      long firstWindow,
      long lastWindow,
      SegmentAllocator allocator) {
    Plan plan = task.getPlan();
    Schedule schedule = plan.getSchedule();
    long startTime = PrivateAggregator.findStartTime(schedule, firstWindow);
    // A live stream has only the segments that are known at its start.
    long frontier =
        plan.hasUpstream() && task.getRun().mode() == RunMode.LIVE
            ? startTime
            : schedule.getAsOfTime(lastWindow);
    Map<String, Recording> recordings = new HashMap<>();
    List<SegmentRef> expected = new ArrayList<>();
    for (Input input : plan.getInputs()) {
      List<SegmentRef> known =
          requireNonNull(segments.get(input.name())).stream()
              .filter(each -> plan.hasUpstream() || each.statistics().minKnownTime() <= frontier)
              .toList();
      Recording recording =
          Recording.of(known, frontier, SegmentSource.findExpiryTime(plan, input, firstWindow));
      long earliestTime = plan.getEarliestEventTime(input, firstWindow);
      long lookbackStart = findLookbackStart(plan, input, firstWindow);
      List<SegmentRef> earlier =
          recording.listArchivedSegments(earliestTime).stream()
              .filter(each -> each.statistics().maxEventTime() <= lookbackStart)
              .toList();
      recordings.put(input.name(), recording.withTails(computeTails(task, earlier)));
      known.stream()
          .filter(each -> each.statistics().maxEventTime() > lookbackStart)
          .forEach(expected::add);
    }
    var loader = new ReadAheadLoader(task, inputs.segments(), expected);
    return new PrivateAggregator(
        plan,
        firstWindow,
        AggregatorContext.forAllKeys(
            loader,
            allocator,
            work ->
                foldPool.execute(() -> {
                  work.run();
                  task.addProgress(1);
                }),
            Math.clamp(
                expected.stream().mapToInt(each -> each.statistics().keyCount()).max().orElse(0)
                    / MIN_SHARD_KEY_COUNT,
                1,
                AggregatorContext.MAX_SHARD_COUNT),
            task.getRevisionHeap()),
        recordings,
        StepMemory.createDefault(task::reserveSteps));
  }

  /** Returns the start of the oldest bar that {@code window} reads of an input, or the maximum. */
  private static long findLookbackStart(Plan plan, Input input, long window) {
    long windowBar = plan.getSchedule().getLastBarOfWindow(window);
    long startTime = Long.MAX_VALUE;
    List<Demand> demands = Demand.listDemands(plan);
    for (int index = 0; index < demands.size(); index++) {
      Series series = Series.of(plan, index, false);
      if (series.findReach(input.name()) >= 0) {
        startTime =
            Math.min(startTime, series.getBarStart(windowBar - demands.get(index).horizon()));
      }
    }
    return startTime;
  }

  private KeyTails computeTails(TaskContext task, List<SegmentRef> segments) {
    if (segments.size() <= KeyTails.MAX_SEARCHED_SEGMENT_COUNT) {
      return KeyTails.NONE;
    }
    return task.awaitWork(
        CompletableFuture.supplyAsync(
            () -> KeyTails.computeLastTails(segments, inputs.segments()),
            Thread::startVirtualThread),
        inputs.segments()::getDownloadCount);
  }
}
