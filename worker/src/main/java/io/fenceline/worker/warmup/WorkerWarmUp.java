package io.fenceline.worker.warmup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.kernel.series.KernelWarmUp;
import io.fenceline.flow.plan.Plan;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private static final String HEADER =
      """
      flow warm_up
      input ticks
      let close = last(ticks.price)
      let ret = log(close / lag(close, 1))
      let volume = sum(ticks.size)
      let turnover = sum(ticks.price * ticks.size)
      """;
  private static final List<String> FLOWS =
      List.of(
          """
          bar 1m
          output a = cs_zscore(ts_sum(ret, 20, min_count = 3) / ts_std(ret, 40, min_count = 5))
          output b = close * ts_sum(volume, 10, min_count = 1) / ts_sum(turnover, 10, min_count = 1) - 1
          """,
          """
          bar 8m
          let range = (max(ticks.price) - min(ticks.price)) / first(ticks.price)
          output a = cs_rank(ts_mean(abs(ret) + range, 10, min_count = 2))
          output b = ts_max(mean(ticks.size, where = ticks.size > 50), 5, min_count = 1) / turnover
          """,
          """
          bar 2m
          let price = latest(ticks.price, 1h)
          let member = cs_top(ts_median(turnover, 10, min_count = 2), 300)
          let signal = if(member, ts_beta(ret, log(volume), 15, min_count = 4), null)
          let residual = cs_residual(clip(cs_zscore(signal), -3, 3), [log(price)])
          output a = ts_ewma(first_release(residual), 10, 3, min_count = 2) / cs_sum(abs(signal))
          """);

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
    for (int index = 0; index < roundCount * FLOWS.size() && !isStopped; index++) {
      windowCount += runFlow(compileFlow(FLOWS.get(index % FLOWS.size())), ticks);
    }
    return windowCount;
  }

  private static Plan compileFlow(String body) {
    var binding = new DatasetBinding(ContentHash.ZERO, SampleTicks.SCHEMA);
    FlowDefinition definition =
        FlowCompiler.compile(FlowSource.of(HEADER + body), Map.of(), _ -> Optional.of(binding))
            .definition();
    Plan plan = FlowCompiler.compile(FlowDefinition.decode(definition.encode()));
    FragmentPlanner.planFlow(plan, 1, List.of());
    return plan;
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
