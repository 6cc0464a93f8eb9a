package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.fixture.LocalBlocks;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a range in every mode, and asserts that all give the same results or all fail. */
final class WindowOutcomes {
  /** Has no results if it has a failure. */
  record Outcome(List<WindowResult> results, @Nullable FencelineException failure) {
    Object summarize() {
      return failure == null
          ? results.stream().map(WindowResult::computeHash).toList()
          : failure.getErrorCode();
    }
  }

  private WindowOutcomes() {}

  static Outcome evaluateInAllModes(
      Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    Outcome expected = evaluate(Driver.BATCH, plan, catalog, windows, random);
    for (Driver driver : List.of(Driver.REPLAY, Driver.LIVE, Driver.STAGED)) {
      assertThat(evaluate(driver, plan, catalog, windows, random).summarize())
          .as("%s", driver)
          .isEqualTo(expected.summarize());
    }
    for (boolean hasSharedColumns : List.of(false, true)) {
      assertThat(
              captureOutcome(
                      () -> evaluateFragments(plan, catalog, windows, hasSharedColumns, random))
                  .summarize())
          .as("fragments with hasSharedColumns=%s", hasSharedColumns)
          .isEqualTo(expected.summarize());
    }
    return expected;
  }

  static Outcome evaluate(
      Driver driver, Plan plan, TestCatalog catalog, WindowRange windows, SplittableRandom random) {
    return captureOutcome(
        () -> driver.computeResults(plan, catalog, windows, new StateCursor(), random));
  }

  /** Evaluates with masks, and with columns whose blocks reach beyond the range. */
  private static List<WindowResult> evaluateFragments(
      Plan plan,
      TestCatalog catalog,
      WindowRange windows,
      boolean hasSharedColumns,
      SplittableRandom random) {
    List<Integer> sharedIds =
        IntStream.range(0, plan.getNodes().size())
            .filter(_ -> hasSharedColumns && random.nextBoolean())
            .boxed()
            .toList();
    long firstBar = plan.getSchedule().getLastBarOfWindow(windows.start());
    long lastBar = plan.getSchedule().getLastBarOfWindow(windows.end() - 1);
    List<WindowResult> results = new ArrayList<>();
    new LocalBlocks(random::nextBoolean)
        .evaluateWindows(
            FragmentPlanner.planFlow(plan, 24, sharedIds),
            TestSegments.partitionRandomly(catalog, random),
            plan.getSchedule().getAsOfTime(windows.end() - 1) + 20 * Times.MINUTE,
            new FragmentLoader.Bounds(firstBar, lastBar),
            windows.start(),
            windows.end() - 1,
            new StateCursor(),
            results::add);
    return results;
  }

  private static Outcome captureOutcome(Supplier<List<WindowResult>> evaluation) {
    try {
      return new Outcome(evaluation.get(), null);
    } catch (FencelineException e) {
      return new Outcome(List.of(), e);
    }
  }
}
