package io.fenceline.testing.language;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.LiveFolder;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.testing.generator.TestSegments;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.WindowRows;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs the engine in this process, over randomly partitioned segments. */
enum Driver {
  BATCH,
  REPLAY,
  /** A live stream that takes the lookback before its start from batch blocks. */
  LIVE;

  List<ContentHash> computeHashes(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    return computeResults(plan, catalog, windows, random).stream()
        .map(WindowResult::computeHash)
        .toList();
  }

  List<WindowRows> computeRows(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    return computeResults(plan, catalog, windows, random).stream()
        .map(WindowRows::fromResult)
        .toList();
  }

  private List<WindowResult> computeResults(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    TestSegments segments = TestSegments.partitionRandomly(catalog, random);
    long first = windows.start();
    LongFunction<WindowResult> evaluator =
        this == BATCH
            ? new Evaluator(
                    plan,
                    BlockBarSource.compute(
                        plan, segments.getManifests(), segments, first, windows.end() - 1))
                ::evaluateWindow
            : startStream(plan, segments, first);
    return LongStream.range(first, windows.end()).mapToObj(evaluator).toList();
  }

  private LongFunction<WindowResult> startStream(
      Plan plan, TestSegments segments, long firstWindow) {
    Schedule schedule = plan.getSchedule();
    long startTime =
        this == LIVE
            ? schedule.getAsOfTime(firstWindow) - 1
            : LiveFolder.findWarmUpTime(plan, firstWindow);
    var folder = new LiveFolder(startTime, segments, Arena.ofAuto());
    LiveBarSource source = folder.subscribe(plan, segments.getManifests());
    if (this == LIVE) {
      source.copyHistory(
          BlockBarSource.compute(plan, segments.getManifests(), segments, firstWindow, firstWindow),
          firstWindow);
    }
    segments
        .getManifests()
        .forEach((name, manifest) -> manifest.forEach(segment -> folder.append(name, segment)));
    var evaluator = new Evaluator(plan, source);
    return window -> {
      folder.advanceTo(schedule.getAsOfTime(window));
      source.acceptSteps();
      WindowResult result = evaluator.evaluateWindow(window);
      source.releaseSteps(schedule.getLastBarOfWindow(window));
      return result;
    };
  }
}
