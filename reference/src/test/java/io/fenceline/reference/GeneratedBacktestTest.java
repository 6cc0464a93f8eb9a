package io.fenceline.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backtests of a signal that is noise when it is traded, and whose revisions predict the next
 * return. One that is accepted must publish the same last window without the revisions of the day
 * before.
 */
class GeneratedBacktestTest {
  private static final int DAY_COUNT = 12;
  private static final int KEY_COUNT = 30;
  private static final String HEADER =
      "input estimates;input prices;bar 1d;let close = last(prices.close);";
  private static final List<String> SIGNALS =
      List.of(
          "last(estimates.surprise)", "latest(estimates.surprise, 5d)", "last(prices.surprise)");
  private static final List<String> RETURNS =
      List.of(
          "close / lag(close, 1) - 1",
          "log(close / lag(first_release(close), 1))",
          "diff(log(close), 1)",
          "cs_demean(close / lag(close, 1))",
          "first_release(close / lag(close, 1) - 1)",
          "last(prices.ret)",
          "close / last(prices.open) - 1",
          "last(log(prices.close / prices.open))");
  private static final List<String> TRANSFORMS =
      List.of(
          "%s",
          "sign(%s)",
          "clip(%s, -1, 1)",
          "coalesce(%s, 0) * (close > 0)",
          "ts_mean(%s, 2)",
          "ffill(%s, 2)",
          "diff(%s, 1)",
          "cs_demean(%s)",
          "cs_rank(%s) - 0.5",
          "cs_top(%s, 10)",
          "if(close > 0, %s, null)");
  private static final List<String> LAGS =
      List.of(
          "let lagged = lag(signal, 1)",
          "let lagged = first_release(lag(signal, 1))",
          "let lagged = signal - diff(signal, 1)",
          "let lagged = 2 * ts_mean(signal, 2) - signal",
          "let lagged = lag(first_release(signal), 1)",
          "state lagged = lag(first_release(signal), 1) / close",
          "let lagged = first_release(if(close > 1, lag(signal, 1), null))",
          "state lagged = if(close > 1, lag(signal, 1), 0)",
          "state lagged = lag(signal, 1) / close");
  private static final List<String> PROFITS =
      List.of(
          "held * ret",
          "ret / (2 + tanh(held))",
          "held / (1 + ret)",
          "held / lag(first_release(close), 1) - held / close",
          "ret / held",
          "ret > held",
          "if(ret > 0, held, 0)",
          "if(ret < 0 and close > 1, null, held)",
          "pow(1 + ret, held)",
          "exp(held * log(1 + ret))",
          "if(held > 0, ret, -ret)",
          "if(ret > 0, held, -held)",
          "if(held > 0 and ret > 0, 1, 0)",
          "if(held > 0 or ret < 0, ret, 0)",
          "sign(held) == sign(ret)",
          "abs(sign(held) - sign(ret))",
          "pow(held + ret, 2)",
          "least(sign(held), sign(ret))",
          "held + if(ret > 0, 0, null)",
          "coalesce(if(ret > 0, null, 0), held) + 0 * close",
          "if(is_null(if(ret > 0, null, 0)), held, null)",
          "clip(ret, -abs(held), held > 0)");
  private static final List<String> REDUCTIONS =
      List.of(
          "output x = cs_mean(profit)",
          "output x = cs_median(profit)",
          "output x = ts_sum(profit, 3)",
          "output x = ts_ewma(profit, 3, 1)",
          "output x = cs_sum(first_release(profit))",
          "output x = ts_mean(cs_demean(profit), 3)",
          "state total = coalesce(prior(total), 0) + profit;output x = total",
          "output x = cs_corr(held, ret)",
          "output x = ts_beta(ret, held, 4)",
          "output x = cs_slope(ret, [held], 1)",
          "output x = cs_mean(ret, by = held > 0)",
          "output x = cs_mean(held, by = ret > 0)",
          "output x = cs_mean(ret, weight = exp(held))");

  private static final List<String> CAPITALIZATION_PROFITS =
      List.of(
          "held / lag(first_release(cap), 1) - held / cap",
          "if(cap > ts_mean(cap, 2), held, 0)",
          "held / (last(prices.dollar_volume) / last(prices.shares))");
  private static final List<String> CONVERSIONS =
      List.of(
          "* last(prices.fx)",
          "/ last(prices.fx)",
          "* close",
          "/ close",
          "* cap",
          "* (1 + ret)",
          "/ exp(ret)",
          "* (close / lag(close, 1))");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void backtestIsRefusedOrIndependentOfRevisions() {
    TestCatalog revised = createCatalog();
    TestCatalog unrevised =
        revised.mapVersions(dataset ->
            dataset.versions().stream()
                .filter(version ->
                    version.knownTime() == version.eventTime()
                        || version.knownTime() < (DAY_COUNT - 1) * Times.DAY)
                .toList());
    int acceptedCount = 0;
    int preventedCount = 0;
    for (int index = 0; index < 3_000; index++) {
      String text = generateFlow();
      CompiledFlow flow = FlowCompiler.compile(FlowSource.of(text), Map.of(), revised);
      boolean isIndependent =
          Arrays.equals(computeValues(flow, revised), computeValues(flow, unrevised));
      if (flow.restatedLags().backtestLag() == null) {
        assertThat(isIndependent).as(text).isTrue();
        acceptedCount++;
      } else {
        assertThat(text).doesNotContain("lag(first_release(signal)");
        preventedCount += isIndependent ? 0 : 1;
      }
    }

    assertThat(acceptedCount).isGreaterThan(600);
    assertThat(preventedCount).isGreaterThan(1_200);
  }

  /** Each profit reads a restated lag, so no release or conversion makes it valid. */
  @Test
  void convertedProfitIsRefused() {
    TestCatalog catalog = createCatalog();
    for (String returns : RETURNS) {
      for (String profit : PROFITS) {
        for (String conversion : CONVERSIONS) {
          String body =
              "let held = lag(%s, 1);let ret = %s;output x = cs_sum(lag(first_release(%s), 1) %s)"
                  .formatted(drawElement(SIGNALS), returns, profit, conversion);
          assertThat(isRefused(body, catalog)).as(body).isTrue();
        }
      }
    }
  }

  @Test
  void profitOnCapitalizationNeedsFirstRelease() {
    TestCatalog catalog = createCatalog();
    for (String transform : TRANSFORMS) {
      for (String profit : CAPITALIZATION_PROFITS) {
        String body =
            "let signal = %s;let held = lag(signal, 1);output x = cs_sum(%s)"
                .formatted(transform.formatted(drawElement(SIGNALS)), profit);
        assertThat(isRefused(body, catalog)).as(body).isTrue();
        String corrected = body.replace("lag(signal", "lag(first_release(signal)");
        assertThat(isRefused(corrected, catalog)).as(corrected).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cs_mean(if(cap > 1e9 and cs_top(cap, 9), lag(close, 1), null))",
        "cs_mean(cap / lag(cap, 1))",
        "cs_mean(if(close / lag(close, 1) > 0, log(close / lag(close, 1)), null))",
        "ts_mean(log(clip(close / lag(close, 1), 0.5, 2)) - lag(last(prices.fx), 1), 20)",
        "ts_mean(log(greatest(close / lag(close, 1), 0.5)) - lag(last(prices.fx), 1), 20)",
        "ts_mean(log(if(close > 5, close / lag(close, 1), null)) - lag(last(prices.fx), 1), 20)",
        "cs_mean(r / lag(r, 1));let r = greatest(close, lag(close, 1)) - least(last(prices.open), lag(close, 1))",
        "cs_mean(r / lag(r, 1));let r = greatest(close - last(prices.open), abs(close - lag(close, 1)))",
        "cs_mean(if(last(prices.fx), lag(cs_rank(close, by = last(prices.rating)), 1), null))",
        "cs_mean(if(last(prices.rating) == \"buy\", lag(last(estimates.surprise), 1), null))",
        "cs_mean(log(1 + last(prices.ret)) - lag(last(prices.fx), 1))",
        "cs_mean(if(last(prices.surprise) > 0, lag(close, 5) / lag(close, 20) - 1, null))",
        "cs_mean(if(last(prices.surprise) / close > 0.1, lag(cs_rank(close), 5), null))",
        "cs_mean(if(cap > cs_median(cap), lag(close, 5) / lag(close, 20) - 1, null))",
        "cs_mean(if(cap > ts_mean(cap, 5), lag(close, 5) / lag(close, 20) - 1, null))",
        "cs_mean((lag(close, 5) / lag(close, 20) - 1) / ts_mean(cap, 5))",
        "cs_mean(last(prices.surprise) / lag(last(prices.surprise), 4) > 1)",
        "cs_mean((close - diff(close, 1) / 2) * last(prices.ret))",
        "cs_mean(close / (close - diff(close, 1)))",
        "cs_sum((0 * close + 1) * last(prices.ret))",
        "cs_mean(lag(close, 1), by = cs_top(last(prices.shares) * close, 2))",
        "ts_mean(last(prices.volume) / lag(last(prices.shares), 1), 5)",
        "cs_sum(lag(first_release(lag(last(estimates.surprise), 5) / cap), 1) * last(prices.ret))"
      })
  void featureWithoutLookAheadIsAccepted(String expression) {
    String[] parts = expression.split(";", 2);
    String definition = parts.length > 1 ? parts[1] + ";" : "";

    assertThat(isRefused(definition + "output x = " + parts[0], createCatalog())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cs_sum(if(last(prices.surprise), lag(%s(signal), 1), 0))",
        "cs_mean(lag(%s(signal), 1), by = cs_top(if(last(prices.fx), close, null), 9))",
        "cs_sum(lag(%s(signal), 1) + last(0, where = prices.ret > 0))",
        "cs_sum(lag(%s(signal), 1) + 0 * sqrt(last(prices.ret)))",
        "cs_sum(lag(%s(signal), 1) + 0 * log(close / lag(close, 1) - 1))",
        "cs_sum(lag(%s(signal), 1) + 0 / (last(prices.ret) > 0))",
        "cs_sum(lag(%s(signal), 1) + 0 * log(clip(close / lag(close, 1) - 1, -0.5, 0.5)))",
        "cs_mean(if(last(prices.fx) > 0, lag(%s(last(estimates.rating == \"buy\")), 1), null))",
        "cs_mean(lag(%s(count(estimates.close, where = estimates.rating == \"buy\")), 1) / cap)",
        "cs_sum(sign(signal / lag(%s(signal), 1)))",
        "cs_sum(signal / lag(%s(signal), 1) > 0)",
        "cs_sum(last(prices.ret) / lag(%s(last(prices.ret)), 1))",
        "cs_sum(diff(close, 1) / lag(%s(diff(close, 1)), 1))",
        "cs_sum((ts_sum(%1$s(signal), 2) - %1$s(signal)) * last(prices.ret))",
        "cs_sum(signal / (signal / lag(%s(signal), 1)) * last(prices.ret))"
      })
  void indirectProfitNeedsFirstRelease(String expression) {
    String body = "let signal = last(estimates.surprise);output x = " + expression;

    assertThat(isRefused(body.formatted(""), createCatalog())).isTrue();
    assertThat(isRefused(body.formatted("first_release"), createCatalog())).isFalse();
  }

  @Test
  void returnWeightedByLaggedSharesIsRefused() {
    String body = "output x = cs_sum(close / lag(close * last(prices.shares), 1))";

    assertThat(isRefused(body, createCatalog())).isTrue();
  }

  private static boolean isRefused(String body, TestCatalog catalog) {
    String text = (HEADER + "let cap = last(prices.market_cap);" + body).replace(';', '\n');
    return FlowCompiler.compile(FlowSource.of(text), Map.of(), catalog).restatedLags().backtestLag()
        != null;
  }

  private String generateFlow() {
    String signal = drawElement(SIGNALS);
    String returns = drawElement(RETURNS);
    String profit = drawElement(PROFITS);
    String lag = drawElement(LAGS);
    String held = drawElement(TRANSFORMS.subList(0, 3)).formatted("lagged");
    String body =
        "let signal = %s;%s;let held = %s;let ret = %s;let profit = %s;%s"
            .formatted(
                drawElement(TRANSFORMS).formatted(signal),
                lag,
                random.nextBoolean() ? held : "cs_rank(%s) - 0.5".formatted(held),
                returns,
                profit,
                drawElement(REDUCTIONS));
    return (HEADER + (body.contains("state") ? "start 1970-01-02;" : "") + body).replace(';', '\n');
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static double[] computeValues(CompiledFlow flow, TestCatalog catalog) {
    long window = flow.plan().getSchedule().findWindowAtOrBefore(DAY_COUNT * Times.DAY);
    return new ReferenceEvaluator(flow.plan(), catalog.datasets())
        .evaluateWindow(window).rows().values().stream().flatMapToDouble(Arrays::stream).toArray();
  }

  /** Both datasets have the surprise. A revision comes 3 hours after the close. */
  private TestCatalog createCatalog() {
    List<RecordVersion> versions = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      double close = 100;
      double reaction = 0;
      for (int day = 1; day <= DAY_COUNT; day++) {
        double ret = 0.01 * random.nextGaussian() + reaction;
        double open = close;
        close *= 1 + ret;
        long time = day * Times.DAY;
        double revision = random.nextGaussian();
        boolean isRevised = random.nextInt(3) == 0;
        reaction = isRevised ? 0.02 * revision : 0;
        versions.add(
            RecordVersion.of(
                "K" + key,
                time,
                time,
                Map.of(
                    "open", open, "close", close, "ret", ret, "surprise", random.nextGaussian())));
        if (isRevised) {
          versions.add(
              RecordVersion.of(
                  "K" + key,
                  time,
                  time + 3 * Times.HOUR,
                  Map.of("open", open, "close", close, "ret", ret, "surprise", revision)));
        }
      }
    }
    Schema schema =
        Schema.of(
            new Schema.Column("open", ColumnType.FLOAT64),
            new Schema.Column("close", ColumnType.FLOAT64),
            new Schema.Column("ret", ColumnType.FLOAT64),
            new Schema.Column("fx", ColumnType.FLOAT64),
            new Schema.Column("market_cap", ColumnType.FLOAT64),
            new Schema.Column("dollar_volume", ColumnType.FLOAT64),
            new Schema.Column("volume", ColumnType.FLOAT64),
            new Schema.Column("rating", ColumnType.STRING),
            new Schema.Column("shares", ColumnType.FLOAT64),
            new Schema.Column("surprise", ColumnType.FLOAT64));
    return TestCatalog.of(
        new TestDataset("estimates", schema, versions),
        new TestDataset("prices", schema, versions));
  }
}
