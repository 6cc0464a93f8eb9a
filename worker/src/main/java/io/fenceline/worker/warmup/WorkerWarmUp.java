package io.fenceline.worker.warmup;

import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.SampleFlows;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.kernel.series.KernelWarmUp;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.Arena;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample flows on a new worker while it is idle, so that the JIT compiles the batch path
 * before a user waits for it. Nothing is cached or published. journal/cold-start.md has the
 * measurements.
 */
public final class WorkerWarmUp implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);
  private static final int ROUND_COUNT = 5;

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
    return windowCount;
  }

  private static long runFlow(Fragment fragment, SampleTicks ticks) {
    Plan plan = fragment.plan();
    long firstWindow = plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME) + 1;
    long lastWindow =
        plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME + SampleTicks.DURATION);

    try (Arena arena = Arena.ofShared()) {
      BarSource source =
          new SampleBlocks(ticks, arena)
              .createLoader()
              .loadPrefix(fragment, firstWindow, lastWindow, FragmentLoader.Bounds.NONE)
              .source();
      var writer = new ResultBlobWriter();
      try (var evaluator = new Evaluator(plan, source)) {
        for (long window = firstWindow; window <= lastWindow; window++) {
          writer.append(evaluator.evaluateWindow(window));
        }
      }
      writer.finish();
    }
    return lastWindow - firstWindow + 1;
  }
}
