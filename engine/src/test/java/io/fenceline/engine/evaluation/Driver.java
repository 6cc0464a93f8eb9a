package io.fenceline.engine.evaluation;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.StepMemory;
import io.fenceline.engine.fixture.ParallelJobs;
import io.fenceline.engine.fixture.RandomRecordings;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.TestSegments;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs the engine in this process, over randomly partitioned segments. */
enum Driver {
  BATCH,
  /** A batch task with stages wherever they are possible, in short chunks and segments. */
  STAGED,
  REPLAY,
  /** A live stream that joins the feed after some of its windows are due. */
  LIVE;

  List<ContentHash> computeHashes(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    return computeResults(plan, catalog, windows, new StateCursor(), random).stream()
        .map(WindowResult::computeHash)
        .toList();
  }

  List<WindowRows> computeRows(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    return computeResults(plan, catalog, windows, new StateCursor(), random).stream()
        .map(WindowRows::fromResult)
        .toList();
  }

  List<WindowResult> computeResults(
      Plan plan,
      TestCatalog catalog,
      WindowRange windows,
      StateCursor states,
      SplittableRandom random) {
    TestSegments segments = TestSegments.partitionRandomly(catalog, random).selectViews(plan);
    long first = windows.start();
    LongFunction<WindowResult> evaluator =
        this == BATCH || this == STAGED
            ? Evaluator.createStaged(
                    StagedPlan.withLimits(plan, this == BATCH ? 0 : 1 << random.nextInt(6, 13), 16),
                    BlockBarSource.compute(
                        plan, segments.getManifests(), segments, first, windows.end() - 1),
                    states,
                    windows.end() - 1,
                    new ParallelJobs())
                ::evaluateWindow
            : startStream(
                plan,
                states,
                new RandomRecordings(segments, random),
                first,
                random.nextLong(first, windows.end()));
    return LongStream.range(first, windows.end()).mapToObj(evaluator).toList();
  }

  private LongFunction<WindowResult> startStream(
      Plan plan,
      StateCursor states,
      RandomRecordings recordings,
      long firstWindow,
      long joinWindow) {
    if (this == REPLAY) {
      return new PrivateAggregator(
                  plan,
                  firstWindow,
                  recordings.drawContext(KeyPartition.ALL),
                  recordings.drawRecordings(),
                  drawStepMemory(recordings.random()))
              .createEvaluator(states, _ -> {})
          ::evaluateWindow;
    }
    var feed = new SimulatedFeed(recordings, plan.getSchedule().getAsOfTime(joinWindow) - 1);
    if (recordings.random().nextBoolean()) {
      return feed.addStream(plan, states, firstWindow).evaluator()::evaluateWindow;
    }
    return startAfterHistory(plan, states, recordings, firstWindow);
  }

  /** Takes the first window's bars from blocks or from a private aggregator. */
  private static LongFunction<WindowResult> startAfterHistory(
      Plan plan, StateCursor states, RandomRecordings recordings, long window) {
    TestSegments segments = recordings.segments();
    long asOfTime = plan.getSchedule().getAsOfTime(window);
    var aggregator =
        new PrivateAggregator(
            plan,
            window,
            recordings.drawContext(KeyPartition.ALL),
            recordings.drawRecordings(),
            drawStepMemory(recordings.random()));
    aggregator.getAggregator().advanceTo(asOfTime);
    BarSource history =
        recordings.random().nextBoolean()
            ? aggregator.getSource()
            : BlockBarSource.compute(plan, segments.getManifests(), segments, window, window);
    return new SimulatedFeed(recordings, asOfTime)
            .addStream(plan, states, window, history)
            .evaluator()
        ::evaluateWindow;
  }

  /** A small limit makes the aggregator fold most bars twice, in short ranges. */
  private static StepMemory drawStepMemory(SplittableRandom random) {
    return new StepMemory(
        random.nextInt(3) == 0 ? 1L << 40 : random.nextInt(1 << random.nextInt(14)), _ -> {});
  }
}
