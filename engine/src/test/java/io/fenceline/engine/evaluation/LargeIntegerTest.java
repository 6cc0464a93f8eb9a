package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.evaluation.WindowOutcomes.Outcome;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Key B's id is large in minute 10, until a correction in minute 13. */
class LargeIntegerTest {
  private static final TestCatalog CATALOG = createCatalog(0x1p53);

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output x = id                                                     | 10
          output x = latest(t.id, 2m)                                       | 10
          output x = cs_max(id)                                             | 10
          output x = at_key(-id, "B")                                       | 10
          output x = lag(id, 1)                                             | 11
          output x = ts_max(coalesce(id, price), 9)                         | 12
          output x = ts_max(first_release(id), 5)                           | 14
          output x = last(coalesce(t.id, t.price))                          | 10
          output x = last(previous(t.id, 90s))                              | 11
          output x = cs_mean(price, by = id)                                | 10
          output x = cs_max(price, by = id)                                 | 10
          output x = cs_mean(price, by = [price > 0, id])                   | 10
          output x = ts_mean(cs_rank(id), 2)                                | 11
          output x = id == 9007199254740993                                 | 10
          output x = diff(id, 1)                                            | 11
          output x = price; filter id > last(t.size)                        | 10
          output x = count(t.price, where = t.id == 9007199254740993)       | 10
          output x = sum(t.id - previous(t.id, 90s))                        | 11
          output x = latest(asof(t.id > t.size, 1s) * t.price, 3m)          | 12
          output x = if(cs_top(ts_mean(price, 3), 1), ts_std(price, 5) + (id > price), null) | 10
          """)
  void failsExactlyTheWindowsThatNeedALargeValue(String body, int lastFailedMinute) {
    Plan plan = compileBody(body, 5);
    Plan stored = compileBody(body, 4);

    Plan rounding = compileText(createText(body).replace("t.id", "float64(t.id)"), 5);

    // Of these operators, only cs_mean has a new version.
    assertThat(plan.getFlowId().equals(stored.getFlowId())).isEqualTo(!body.contains("cs_mean"));
    assertThat(plan.getFlowId()).isNotEqualTo(rounding.getFlowId());
    assertThat(stored.checksIntegers()).isTrue();
    for (int minute = 9; minute <= 15; minute++) {
      WindowRange window = getWindows(plan, minute, minute);
      Outcome outcome = WindowOutcomes.evaluateInAllModes(plan, CATALOG, window, random);
      Outcome rounded = WindowOutcomes.evaluate(Driver.BATCH, rounding, CATALOG, window, random);

      assertThat(rounded.failure()).isNull();
      assertThat(WindowOutcomes.evaluate(Driver.BATCH, stored, CATALOG, window, random).summarize())
          .isEqualTo(outcome.summarize());
      if (minute == lastFailedMinute) {
        assertThat(outcome.failure()).hasMessageContainingAll("'t.id'", "key 'B'", "float64(");
        assertThat(outcome.summarize()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThatThrownBy(
                () -> new ReferenceEvaluator(plan, CATALOG.datasets()).evaluateWindows(window))
            .hasMessage(outcome.failure().getMessage());
      } else if (minute < 10 || minute > lastFailedMinute) {
        assertThat(outcome.summarize()).as("minute=%s", minute).isEqualTo(rounded.summarize());
      }
    }
    assertThat(evaluateAll(plan, CATALOG).failure()).isNotNull();
    assertThat(evaluateAll(plan, createCatalog(-0x1p62)).failure()).isNotNull();
    assertThat(evaluateAll(plan, createCatalog(0x1p53 - 1)).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mean(-t.size + t.id)",
        "mean(t.id) - mean(t.size)",
        "sum(t.id) + -sum(t.size)",
        "mean(t.id) > 1e16",
        "last(t.id / 1e6 - t.size / 1e6)",
        "count(t.price, where = t.id + 5 > 2 * t.size)",
        "last(t.id / 1e6 - previous(t.size / 1e6, 90s))",
        "last(t.id / 1e6) + -1 * last(t.size)",
        "ts_mean(id, 2) - first_release(cs_mean(last(t.size)))",
        "coalesce(std(t.id), price)",
        "diff(mean(t.id), 1)",
        "ts_std(id - 5, 3)",
        "ts_beta(price, id, 3)",
        "panel_forecast(price, [id], 3)",
        "sum(if(t.price > 5, t.id, -t.id))",
        "mean(t.id / 1e6 * if(t.price > 5, 1, -1))",
        "sum(sign(t.price - 5) * t.id)",
        "sum(t.id * (2 * (t.price > 5) - 1))",
        "ts_sum(if(price > 5, id, -id), 3)",
        "cs_mean(last(if(t.price > 5, t.id, -t.id)))",
        "sum(t.id) / count(t.id) - sum(t.size) / count(t.size)",
        "(sum(t.id * t.price) - sum(t.size * t.price)) / sum(t.price)",
        "ts_std(sum(t.id * t.price) / sum(t.price), 3)",
        "cs_demean(sum(t.id))",
        "sum(t.side * t.id)",
        "sum(t.qty * t.id)",
        "cs_sum(last(t.id / 1e6 * t.side))",
        "ts_sum(last(t.side) * id, 3)",
        "id * price - lag(id, 1) * price",
        "mean(t.id) / price - max(t.id) / price",
        "s - mean(t.size); start \"1970-01-01T00:03:00Z\"; state s = mean(t.id)",
        "s; start \"1970-01-01T00:03:00Z\"; state a = mean(t.id); state b = prior(a); state s = prior(b) - a"
      })
  void version6FailsWhereALargeValueCancels(String expression) {
    String body = createBody(expression);
    Plan plan = compileBody(body, 6);
    Plan stored = compileBody(body, 5);

    assertThat(evaluateAll(plan, CATALOG).failure()).hasMessageContainingAll("'t.id'", "float64(");
    assertThat(evaluateAll(plan, createCatalog(0x1p53 - 1)).failure()).isNull();
    assertThat(evaluateAll(stored, CATALOG).failure()).isNull();
    assertThat(plan.getFlowId()).isNotEqualTo(stored.getFlowId());
    String rounding = createText(body).replace("t.id", "float64(t.id)");
    assertThat(evaluateAll(compileText(rounding, 6), CATALOG).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mean(t.id) + 5",
        "cs_rank(sum(t.id))",
        "mean(t.price - t.id)",
        "sum(if(t.price > 5, t.id, -1))",
        "sum(t.id * abs(t.price - 5))",
        "ts_std(id / lag(id, 1), 3)",
        "bar_end() - last(t.id / 1e9)",
        "sum(t.id * t.price) / sum(t.id) - price",
        "sum(t.id - t.size) + (id > last(t.size)) + diff(id, 2)",
        "cs_mean(price, weight = sum(t.id))",
        "ts_std(price * sum(t.size), 3) + ts_sum(diff(price, 1) * sum(t.size), 3)",
        "ts_std(sum(t.price * t.id) / sum(t.id), 3)"
      })
  void version6KeepsTheIdOfAFlowWithoutANewCheck(String expression) {
    Plan plan = compileBody("output x = " + expression, 6);
    Plan stored = compileBody("output x = " + expression, 5);

    assertThat(plan.getFlowId()).isEqualTo(stored.getFlowId());
    assertThat(plan.getChecks()).hasSameSizeAs(stored.getChecks());
  }

  @ParameterizedTest
  @ValueSource(strings = {"window 1m", "window 3m"})
  void failsAWindowWhoseStateKeepsALargeValue(String window) {
    Plan plan =
        compileBody(
            window + "; start \"1970-01-01T00:03:00Z\"; state kept = id; output x = kept > 0", 5);

    assertThat(evaluateAll(plan, CATALOG).failure()).hasMessageContaining("'t.id'");
    assertThat(evaluateAll(plan, createCatalog(7)).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output x = last(float64(t.id))",
        "output x = cs_mean(price, by = float64(id))",
        "output x = last(t.id, where = t.id < 1e15)",
        "output x = sum(t.id - t.size, where = t.id < 1e15)",
        "output x = last(t.id / 1e9) + count(t.id) + is_null(id) + latest_age(t.id, 5m)",
        "output x = if(id > 0, price, null)",
        "output x = ts_std(sum(t.size * (t.price * 1e18)), 3)",
        "output x = coalesce(lag(last(t.size), 100), price * 1e300)",
        "output x = last(if(t.price > 0, 1e18, t.size))",
        "output x = diff(sum(t.price * t.id) / sum(t.id), 1)",
        "output x = ts_std(sum(t.id, where = t.side < 0) / sum(t.id), 3)",
        "output x = ts_std(ts_sum(sum(t.price * t.id), 2) / ts_sum(sum(t.id), 2), 3)",
        "output x = sum(t.side * t.side * t.id) + price * ts_std(price * id / id, 3)",
        "start \"1970-01-01T00:03:00Z\"; state s = last(t.id / 1e9); output x = bar_end() - s",
        "start \"1970-01-01T00:03:00Z\"; state s = coalesce(prior(s), 0) + sum(t.id); output x = s"
      })
  void acceptsUsesThatNeedNoExactLargeValue(String body) {
    assertThat(evaluateAll(compileBody(body, 5), CATALOG).failure()).isNull();
    assertThat(evaluateAll(compileBody(body, 6), CATALOG).failure()).isNull();
  }

  @Test
  void keepsTheMaskOfAFlowWithChecks() {
    Plan plan =
        compileBody(
            "output x = cs_rank(if(cs_top(last(t.size), 9), ts_median(price, 60), null), by = id)",
            5);

    assertThat(plan.getChecks()).hasSize(2);
    assertThat(FragmentPlanner.planFlow(plan, 3_000, List.of()).selectedFraction()).isLessThan(1);
  }

  private Outcome evaluateAll(Plan plan, TestCatalog catalog) {
    return WindowOutcomes.evaluateInAllModes(plan, catalog, getWindows(plan, 4, 18), random);
  }

  private static WindowRange getWindows(Plan plan, int firstMinute, int lastMinute) {
    return new WindowRange(
        plan.getSchedule().findWindowAtOrBefore(firstMinute * Times.MINUTE - 1) + 1,
        plan.getSchedule().findWindowAtOrBefore(lastMinute * Times.MINUTE) + 1);
  }

  /** The statements that follow the expression in {@code text} precede its output. */
  private static String createBody(String text) {
    String[] parts = text.split(";", 2);
    return (parts.length > 1 ? parts[1] + ";" : "") + "output x = " + parts[0];
  }

  private static Plan compileBody(String body, int version) {
    return compileText(createText(body), version);
  }

  private static String createText(String body) {
    return "input t; bar 1m; let id = last(t.id); let price = last(t.price); " + body;
  }

  private static Plan compileText(String text, int version) {
    return FlowCompiler.compile(
        new FlowDefinition(
            version,
            FlowSource.of(text.replace(';', '\n')),
            Map.of(),
            Map.of("t", CATALOG.findDataset("t").orElseThrow()),
            Map.of(),
            Map.of(),
            null));
  }

  private static TestCatalog createCatalog(double largeId) {
    List<RecordVersion> versions = new ArrayList<>();
    for (int minute = 1; minute <= 20; minute++) {
      long time = minute * Times.MINUTE;
      versions.add(createVersion("A", time, time, 1, 100 + minute));
      versions.add(createVersion("B", time, time, minute == 10 ? largeId : 2, minute));
    }
    versions.add(createVersion("B", 10 * Times.MINUTE, 13 * Times.MINUTE, 2, 10));
    Schema schema =
        Schema.of(
            new Schema.Column("id", ColumnType.INT64),
            new Schema.Column("size", ColumnType.INT64),
            new Schema.Column("qty", ColumnType.FLOAT64),
            new Schema.Column("side", ColumnType.FLOAT64),
            new Schema.Column("price", ColumnType.FLOAT64));
    return TestCatalog.of(new TestDataset("t", schema, versions));
  }

  private static RecordVersion createVersion(
      String key, long eventTime, long knownTime, double id, double price) {
    return RecordVersion.of(
        key,
        eventTime,
        knownTime,
        Map.of(
            "id",
            id,
            "size",
            price,
            "qty",
            price > 5 ? -1.0 : 1.0,
            "side",
            price > 5 ? -1.0 : 1.0,
            "price",
            price));
  }
}
