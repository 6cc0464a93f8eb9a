package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RowStorage;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks stage 2 on random nested flows, with enough keys for its sparse and incremental paths. The
 * system properties {@code fenceline.firstSeed} and {@code fenceline.seedCount} select the cases.
 */
class EvaluatorFuzzTest {
  private static final long FIRST_SEED = Long.getLong("fenceline.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("fenceline.seedCount", 200);

  @Test
  void liveEvaluationEqualsBatchTasksThatStartFromScratch() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      NestedCase test = NestedCase.generate(seed);
      try {
        assertTasksEqual(test, test.evaluateLive(), new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("%s\nseed=%s\n%s".formatted(e, seed, test.text()), e);
      }
    }
  }

  /** Random flows rarely have the options that select these nodes' own ways to revise. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_sum(ts_max(x, 90, min_count = 1, scope = \"session\"), 95, min_count = 1)",
        "ts_sum(ts_min(x, 90, min_count = 1, scope = \"session\"), 3, min_count = 1, scope = \"time_of_day\")",
        "ts_sum(ffill(x, 4, scope = \"session\"), 3, min_count = 1, scope = \"time_of_day\")",
        "ffill(x, 6)",
        "ts_sum(ffill(cs_demean(x), 3), 5, min_count = 1)",
        "ts_sum(cs_mean(x, by = sign(last(trades.size))), 20, min_count = 1)",
        "ts_sum(cs_sum(if(x > 3, x / 7, null)), 40, min_count = 1) + x",
        "ts_sum(cs_mean(x / 7, by = last(trades.venue)), 20, min_count = 1)",
        "ts_sum(cs_top(x, 7), 30, min_count = 1)",
        "ts_sum(cs_top(floor(x / 3), 7), 30, min_count = 1)",
        "ts_sum(cs_top(x, 12, by = sign(last(trades.size))), 30, min_count = 1)",
        "panel_forecast(x, [last(trades.size)], 30, min_count = 3)",
        "panel_forecast(x, [bar_index()], 30, min_count = 3, weight = last(trades.size)) + x",
        "panel_forecast(log(x), [coalesce(x, 2), first_release(cs_rank(x))], 20, horizon = 3, min_count = 3)",
        "ts_forecast(x, [bar_index()], 30, min_count = 3, weight = last(trades.size))"
      })
  void revisedValuesEqualThoseFromScratch(String expression) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 10; seed++) {
      assertExpressionIsRevised(expression, seed, 1);
    }
  }

  /** The evaluator keeps old ranks as codes only if no other node than a panel reads them. */
  @Test
  void codedRanksEqualStoredOnes() {
    String text =
        """
        input trades
        calendar TEST
        bar 1m
        window 3m
        let x = last(trades.price)
        let score = first_release(2 * cs_rank(coalesce(floor(x), last(trades.size))) - 1)
        let size = first_release(coalesce(cs_rank(last(trades.size)), 0.5))
        output y = panel_forecast(clip(x, 0, 150), [score, size], 140, horizon = 2, min_count = 3)
        """;
    int rowCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 10; seed++) {
      NestedCase coded = NestedCase.generate(seed, _ -> text);
      NestedCase stored = NestedCase.generate(seed, _ -> text + "filter score + size > -9");
      assertThat(RowStorage.chooseStorage(coded.plan())).contains(RowStorage.RANKED);
      assertThat(RowStorage.chooseStorage(stored.plan())).doesNotContain(RowStorage.RANKED);

      List<WindowResult> expected = stored.evaluateLive();

      assertThat(coded.evaluateLive())
          .zipSatisfy(
              expected, (actual, each) -> assertThat(each.findDifference(actual)).isEmpty());
      assertTasksEqual(coded, expected, new SplittableRandom(seed));
      rowCount += expected.getLast().getRowCount();
    }
    assertThat(rowCount).isPositive();
  }

  /** Only wide rows are computed in tiles, without storing the blocks that each step revises. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_beta(x, cs_mean(x), 70, min_count = 3)",
        "ts_corr(x, cs_mean(x, by = sign(last(trades.size))), 40)",
        "ts_std(x - cs_mean(x), 50, min_count = 2, scope = \"session\")",
        "ts_forecast(x, [cs_mean(x)], 35, min_count = 3, horizon = 2)"
      })
  void denseRevisionsOfWideRowsEqualThoseFromScratch(String expression) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(SEED_COUNT, 100); seed++) {
      assertExpressionIsRevised(expression, seed, 3_200);
    }
  }

  /** Some nodes cache only their newest bars, and a long window leaves older ones in that cache. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts_sum(x - cs_sum(x), 700, min_count = 1)",
        "ts_sum(cs_mean(x, by = last(trades.venue) == \"a\"), 700, min_count = 1)",
        "ts_sum(cs_mean(x, by = last(trades.venue) == \"a\"), 5, min_count = 1) + ts_sum(x, 700, min_count = 1)",
        "ts_corr(x, lag(x, 3), 600, min_count = 2) + ts_mean(ts_ewma(x, 90, 9, min_count = 1), 40)",
        "ts_forecast(x, [last(trades.size)], 300, min_count = 3, horizon = 45)",
        "ts_sum(cs_demean(x, by = last(trades.venue)), 200, min_count = 1)",
        "ts_sum(cs_rank(x) + cs_top(x, 5) + ffill(x, 3), 700, min_count = 1)"
      })
  void revisionsOfAnyAgeEqualThoseFromScratch(String expression) {
    int barCount = 1_200;
    for (int seed = 0; seed < 9; seed++) {
      int windowBarCount = List.of(1, 20, 150).get(seed % 3);
      String text =
          "input trades\nbar 1m\nwindow %sm\nlet x = last(trades.price)\noutput y = %s"
              .formatted(windowBarCount, expression);
      Plan plan = NestedCase.generate(0, _ -> text).plan();
      var bars = new RandomBars(plan, 130, barCount, new SplittableRandom(seed), 700);
      long lastWindow = barCount / windowBarCount - 1L;
      var evaluator = new Evaluator(plan, bars.createBatchSource());
      for (long window = Math.max(1, lastWindow - 40); window < lastWindow; window++) {
        evaluator.evaluateWindow(window);
      }

      WindowResult expected =
          new Evaluator(plan, bars.createBatchSource()).evaluateWindow(lastWindow);

      assertThat(expected.findDifference(evaluator.evaluateWindow(lastWindow))).isEmpty();
    }
  }

  private static void assertExpressionIsRevised(String expression, long seed, int minKeyCount) {
    String text =
        "input trades\ncalendar TEST\nbar 1m\nwindow %sm\nlet x = last(trades.price)\noutput y = %s"
            .formatted(1 + seed % 3, expression);
    NestedCase test = NestedCase.generate(seed, _ -> text, minKeyCount);
    assertTasksEqual(test, test.evaluateLive(), new SplittableRandom(seed));
  }

  private static void assertTasksEqual(
      NestedCase test, List<WindowResult> expected, SplittableRandom random) {
    BarSource source = test.bars().createBatchSource();
    for (int start = 0, end; start < expected.size(); start = end) {
      end = Math.min(expected.size(), start + random.nextInt(1, random.nextInt(4) == 0 ? 60 : 3));
      try (var evaluator = new Evaluator(test.plan(), source)) {
        for (WindowResult result : expected.subList(start, end)) {
          assertThat(result.findDifference(evaluator.evaluateWindow(result.window()))).isEmpty();
        }
      }
    }
  }
}
