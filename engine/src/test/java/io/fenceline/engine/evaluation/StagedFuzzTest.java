package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.fixture.ParallelJobs;
import io.fenceline.engine.staged.RevisionLimitException;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares staged evaluation with a live evaluator, bit for bit. The system properties {@code
 * fenceline.firstSeed} and {@code fenceline.seedCount} select the cases.
 */
class StagedFuzzTest {
  private static final long FIRST_SEED = Long.getLong("fenceline.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("fenceline.seedCount", 200);

  @Test
  void randomFlowsEqualLiveEvaluation() {
    int stagedCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      stagedCount += assertStagesEqualRows(NestedCase.generate(seed), seed) ? 1 : 0;
    }
    assertThat(stagedCount).isGreaterThan((int) SEED_COUNT / 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_sum(ts_max(x, 90, min_count = 1, scope = \"session\"), 95, min_count = 1)",
        "lag(ts_mean(ts_std(x, 9, min_count = 2), 3, min_count = 1, scope = \"time_of_day\"), 1, scope = \"time_of_day\")",
        "ts_median(ffill(x, 4, scope = \"session\"), 3, min_count = 1, scope = \"time_of_day\")",
        "ts_rank(ts_sum(x, 5), 4, min_count = 1, scope = \"time_of_day\")",
        "ts_sum(ffill(x, 30), 40, min_count = 1) + ffill(x, 2, scope = \"time_of_day\")",
        "ts_mean(ts_quantile(x, 80, 0.1, min_count = 5), 12, min_count = 1)",
        "diff(ts_median(x, 20, min_count = 1, scope = \"session\"), 7)",
        "ts_sum(cs_rank(ts_corr(x, lag(x, 2), 33, min_count = 3)), 30, min_count = 1)",
        "ts_mean(first_release(cs_rank(ts_ewma(x, 20, 3, min_count = 1))), 25, min_count = 1)",
        "ts_max(first_release(ts_sum(first_release(ts_min(x, 3)), 4)), 6) + ts_min(x, 3)",
        "ts_std(x / adjustment_factor(splits.ratio), 35, min_count = 2) / x",
        "ts_forecast(x, [last(trades.size), lag(x, 1)], 30, min_count = 4, horizon = 2, refit = \"session\")",
        "ts_beta(x, if(cs_mean(x) < 1, cs_mean(x), null), 40, min_count = 3)",
        "ts_corr(x, cs_mean(x, by = last(trades.venue)), 30, min_count = 3)",
        "diff(ts_std(x - cs_max(cs_rank(lag(x, 2)), by = first(trades.venue)), 9, min_count = 2), 3)",
        "ts_mean(x * cs_slope(x, [first_release(ts_sum(x, 3))], 1), 3, min_count = 1, scope = \"time_of_day\")",
        "ts_std(x, 12, min_count = 2) + ts_sum(x, 12, min_count = 2) + ts_mean(ts_max(x, 12, min_count = 2), 3)",
        "ts_forecast(x, [bar_index()], 30, min_count = 3, weight = last(trades.size))",
        "panel_forecast(ts_sum(x, 4), [first_release(cs_rank(ts_mean(x, 5)))], 20, horizon = 3, min_count = 3)"
      })
  void expressionsEqualLiveEvaluation(String expression) {
    int stagedCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 20; seed++) {
      String text =
          """
          input trades
          input splits
          calendar TEST
          bar 1m
          window %sm
          let x = split_invariant(last(trades.price))
          output y = %s
          """
              .formatted(1 + seed % 4, expression);
      stagedCount += assertStagesEqualRows(NestedCase.generate(seed, _ -> text), seed) ? 1 : 0;
    }
    assertThat(stagedCount).isPositive();
  }

  /** A ratio at most steps revises all 1,200 retained bars, which exceeds a series' limit. */
  @Test
  void halvesAChunkThatHasTooManyRevisions() {
    String text =
        """
        input trades
        input splits
        calendar TEST
        bar 1m
        output y = ts_sum(split_invariant(last(trades.price) / adjustment_factor(splits.ratio)), 1200, min_count = 1)
        """;
    Plan plan = NestedCase.generate(0, _ -> text).plan();
    int chunkCount = 0;
    for (int seed = 0; seed < 6; seed++) {
      var bars = new RandomBars(plan, 8, 1_700, new SplittableRandom(seed));
      var jobs = new ParallelJobs();
      try (var rows = new Evaluator(plan, bars.createBatchSource());
          var staged =
              Evaluator.createStaged(
                  StagedPlan.withLimits(plan, 10_000, 1_024),
                  bars.createBatchSource(),
                  new StateCursor(),
                  1_699,
                  jobs)) {
        for (long window = 1_200; window < 1_700; window++) {
          assertThat(rows.evaluateWindow(window).findDifference(staged.evaluateWindow(window)))
              .isEmpty();
        }
      }
      chunkCount = Math.max(chunkCount, jobs.getCallCount());
    }
    assertThat(chunkCount).isGreaterThan(1);
  }

  /** The releases in the lookback of one step have too many revisions, so halving cannot end. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void throwsIfOneStepHasTooManyRevisions() {
    String text =
        """
        input trades
        input splits
        calendar TEST
        bar 1m
        let x = split_invariant(last(trades.price) / adjustment_factor(splits.ratio))
        output y = ts_sum(first_release(ts_sum(x, 600, min_count = 1)), 1000, min_count = 1)
        """;
    Plan plan = NestedCase.generate(0, _ -> text).plan();

    assertThatExceptionOfType(RevisionLimitException.class)
        .isThrownBy(() -> {
          for (int seed = 0; seed < 6; seed++) {
            var bars = new RandomBars(plan, 8, 1_700, new SplittableRandom(seed));
            Evaluator.createStaged(
                    StagedPlan.withLimits(plan, 10_000, 1_024),
                    bars.createBatchSource(),
                    new StateCursor(),
                    1_699,
                    new ParallelJobs())
                .evaluateWindow(1_690);
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"3000, 12, true", "3000, 11, false", "100, 12, false"})
  void stagesManyLookbacksOfOneSeriesIfTheirRowsExceedTheCache(
      int keyCount, int lookbackCount, boolean expected) {
    String text =
        "input trades\nbar 1m\nlet x = last(trades.price)\noutput y = "
            + IntStream.range(60, 60 + lookbackCount)
                .mapToObj("ts_corr(x, bar_index(), %d)"::formatted)
                .collect(Collectors.joining(" + "));
    Plan plan = NestedCase.generate(0, _ -> text).plan();

    assertThat(StagedPlan.of(Fragment.of(plan, keyCount), keyCount).hasStages())
        .isEqualTo(expected);
  }

  /** Evaluates random tasks in random chunks, and returns whether any had a stage. */
  private static boolean assertStagesEqualRows(NestedCase test, long seed) {
    var random = new SplittableRandom(seed);
    List<WindowResult> expected = test.evaluateLive();
    boolean hasStages = false;
    for (int start = 0, end; start < expected.size(); start = end) {
      end = Math.min(expected.size(), start + random.nextInt(1, random.nextInt(4) == 0 ? 4 : 150));
      StagedPlan plan =
          StagedPlan.withLimits(test.plan(), 1 << random.nextInt(3, 13), random.nextInt(4, 80));
      hasStages |= plan.hasStages();
      try (var evaluator =
          Evaluator.createStaged(
              plan,
              test.bars().createBatchSource(),
              new StateCursor(),
              expected.get(end - 1).window(),
              new ParallelJobs())) {
        for (WindowResult result : expected.subList(start, end)) {
          assertThat(result.findDifference(evaluator.evaluateWindow(result.window()))).isEmpty();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("%s\nseed=%s\n%s".formatted(e, seed, test.text()), e);
      }
    }
    return hasStages;
  }
}
