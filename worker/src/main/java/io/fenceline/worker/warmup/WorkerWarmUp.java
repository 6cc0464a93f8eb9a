package io.fenceline.worker.warmup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.SampleFlows;
import io.fenceline.flow.kernel.series.KernelWarmUp;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample flows on a new worker while it is idle, so that the JIT compiles the batch path
 * before a user waits for it. Nothing is cached or published. journal/cold-start.md has the
 * measurements.
 */
public final class WorkerWarmUp implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);
  private static final int ROUND_COUNT = 12;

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
      for (Plan plan : SampleFlows.compileFlows()) {
        windowCount += isStopped ? 0 : runFlow(plan, ticks);
      }
    }
    return windowCount;
  }

  private static long runFlow(Plan plan, SampleTicks ticks) {
    long firstWindow = plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME) + 1;
    long lastWindow =
        plan.getSchedule().findWindowAtOrBefore(SampleTicks.START_TIME + SampleTicks.DURATION);
    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(
            plan, Map.of("ticks", ticks.listSegments()), firstWindow, lastWindow);
    try (Arena arena = Arena.ofShared()) {
      List<List<BarBlock>> blocks =
          groups.stream().map(group -> computeNativeBlocks(group, ticks, arena)).toList();
      var writer = new ResultBlobWriter();
      try (var evaluator = new Evaluator(plan, new BlockBarSource(plan, groups, blocks))) {
        for (long window = firstWindow; window <= lastWindow; window++) {
          writer.append(evaluator.evaluateWindow(window));
        }
      }
      writer.finish();
    }
    return lastWindow - firstWindow + 1;
  }

  private static List<BarBlock> computeNativeBlocks(
      BarBlockGroup group, SampleTicks ticks, Arena arena) {
    return ticks.readVerified(loader -> BarBlockComputer.computeBlocks(group, loader)).stream()
        .map(block -> {
          MemorySegment content = block.getMemory();
          return BarBlock.fromMemory(
              arena.allocateFrom(JAVA_BYTE, content, JAVA_BYTE, 0, content.byteSize()));
        })
        .toList();
  }
}
