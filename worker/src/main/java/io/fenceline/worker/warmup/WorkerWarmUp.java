package io.fenceline.worker.warmup;

import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.TileSource;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.SampleFlows;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.kernel.series.KernelWarmUp;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.Arena;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample flows on a new worker while it is idle, so that the JIT compiles the batch and live
 * paths before a user waits for them. Nothing is cached or published. journal/cold-start.md has the
 * measurements.
 */
public final class WorkerWarmUp implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);
  private static final int ROUND_COUNT = 5;
  private static final int STREAM_WINDOW_COUNT = 100;

  private final ScratchMemory scratchMemory;
  private volatile boolean isStopped;

  public WorkerWarmUp(ScratchMemory scratchMemory) {
    this.scratchMemory = scratchMemory;
  }

  /** Ends the sample flows soon, because real work trains the JIT better. */
  public void stop() {
    isStopped = true;
  }

  @Override
  public void run() {
    KernelWarmUp.runKernels();
    try {
      LOGGER.info("Warmed up on {} windows", runFlows(ROUND_COUNT));
    } catch (RuntimeException e) {
      LOGGER.warn("The warm-up failed: {}", e.toString());
    }
  }

  /** Returns the number of windows that it evaluated. */
  long runFlows(int roundCount) {
    if (isStopped) {
      return 0;
    }
    var ticks = new SampleTicks(scratchMemory);
    long windowCount = 0;
    for (int round = 0; round < roundCount && !isStopped; round++) {
      for (Fragment fragment : SampleFlows.compileFlows()) {
        windowCount += isStopped ? 0 : runFlow(fragment, ticks);
      }
    }
    for (int round = 0; round < roundCount && !isStopped; round++) {
      windowCount += runStream(SampleFlows.compileStream(), ticks);
    }
    return windowCount;
  }

  /** Folds a lookback from segments, and then follows the rest of the ticks step by step. */
  private long runStream(Plan plan, SampleTicks ticks) {
    long endTime = SampleTicks.START_TIME + SampleTicks.DURATION;
    long firstWindow = plan.getSchedule().findWindowAtOrBefore(endTime) - STREAM_WINDOW_COUNT;
    long windowCount = 0;
    try (Arena arena = Arena.ofShared()) {
      var aggregator =
          new PrivateAggregator(
              plan,
              firstWindow,
              AggregatorContext.forCallingThread(ticks, arena),
              Map.of("ticks", new Recording(ticks.listSegments(), endTime, KeyTails.NONE)));
      try (StepEvaluator evaluator = aggregator.createEvaluator(new StateCursor(), _ -> {})) {
        for (; windowCount < STREAM_WINDOW_COUNT && !isStopped; windowCount++) {
          evaluator.evaluateWindow(firstWindow + windowCount);
        }
      }
    }
    return windowCount;
  }

  private static long runFlow(Fragment fragment, SampleTicks ticks) {
    Plan plan = fragment.plan();
    long firstWindow = plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME) + 1;
    long lastWindow =
        plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME + SampleTicks.DURATION);

    try (Arena arena = Arena.ofShared()) {
      TileSource source =
          new SampleBlocks(ticks, arena, plan.getSchedule().getBarDuration() <= Times.MINUTE)
              .createLoader()
              .loadPrefix(fragment, firstWindow, lastWindow, FragmentLoader.Bounds.NONE)
              .source();
      var writer = new ResultBlobWriter();
      try (var evaluator =
          Evaluator.createStaged(
              StagedPlan.of(fragment, source.getKeyCount()),
              source,
              new StateCursor(),
              lastWindow,
              JobRunner.SERIAL)) {
        for (long window = firstWindow; window <= lastWindow; window++) {
          writer.append(evaluator.evaluateWindow(window));
        }
      }
      writer.finish();
    }
    return lastWindow - firstWindow + 1;
  }
}
