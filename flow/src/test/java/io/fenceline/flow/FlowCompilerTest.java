package io.fenceline.flow;

import static io.fenceline.flow.TestFlows.HEADER;
import static io.fenceline.flow.TestFlows.compileBody;
import static io.fenceline.flow.TestFlows.compileSource;
import static io.fenceline.flow.TestFlows.compileText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowCompilerTest {
  private static final String MEAN =
      "param n = 5\nlet c = last(trades.price)\noutput m = ts_mean(c, n)\n";

  @Test
  void sharesEqualExpressionsAndDropsUnusedOnes() {
    Plan plan =
        compileBody(
            "let unused = sum(trades.size); output a = last(trades.price) / last(trades.price)");

    assertThat(plan.getNodes()).hasSize(2);
    assertThat(plan.getNodes().get(1).arguments()).containsExactly(0, 0);
  }

  @Test
  void flowIdIgnoresLayoutNamesAndExplicitDefaults() {
    String rewritten =
        """
        flow other # comment
        bar 60s
        input quotes
        input trades as t
        window 1m
        param n = 10 / 2
        let average(x, count) = ts_mean(
            x, min_count = count, n = count)
        output m = average(last(t."price"), n)
        """;

    assertThat(compileText(rewritten).getFlowId()).isEqualTo(compileBody(MEAN).getFlowId());
  }

  @ParameterizedTest
  @CsvSource({
    "n = 5,n = 6",
    "output m,output k",
    "bar 1m,bar 2m",
    "flow test,delay 1s",
    "flow test,window 2m",
    "flow test,calendar XNYS",
    "input trades,input trades keys [\"A\"]",
    "price,size",
    "flow test,filter 1",
    "ts_mean,ts_sum"
  })
  void flowIdCoversEverythingThatChangesResults(String original, String replacement) {
    assertThat(compileText((HEADER + MEAN).replace(original, replacement)).getFlowId())
        .isNotEqualTo(compileBody(MEAN).getFlowId());
  }

  @Test
  void flowsWithOtherWindowsShareAggregateIds() {
    Plan other =
        compileBody("window 5m; delay 1s; output c = last(trades.price) + first(trades.price)");
    ContentHash expected = compileBody(MEAN).getAggregates().getFirst().contentId();

    assertThat(other.getAggregates().get(0).contentId()).isEqualTo(expected);
    assertThat(other.getAggregates().get(1).contentId()).isNotEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "not a > 0 or a and a, (not (a > 0)) or (a and a)",
    "a - a - a * -a / 2, (a - a) - ((a * (-a)) / 2)",
    "a + 1 == a, (a + 1) == a"
  })
  void appliesPrecedence(String implicit, String explicit) {
    String prefix = "let a = last(trades.price); output x = ";

    assertThat(compileBody(prefix + implicit).getFlowId())
        .isEqualTo(compileBody(prefix + explicit).getFlowId());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          null                     | true  | true
          1 / 0                    | false | true
          c + 1                    | true  | false
          is_null(c)               | false | false
          coalesce(c, 0)           | false | false
          c and c                  | true  | false
          c or 1                   | false | false
          coalesce(c, c, null)     | true  | false
          if(c, 1, 0)              | true  | false
          if(1, c, 0)              | false | false
          if(is_null(c), null, c)  | true  | false
          lag(cs_mean(c), 1)       | false | true
          cs_mean(c, by = c)       | true  | false
          at_key(c, "SPY")         | false | true
          panel_forecast(c, [1], 5)       | false | false
          adjustment_factor(trades.price) | false | false
          """)
  void derivesTyping(String expression, boolean keyBound, boolean global) {
    Plan plan = compileBody("output c = last(trades.price); output x = " + expression);

    assertThat(plan.getTyping(plan.getOutputs().get(1).node()))
        .isEqualTo(Typing.ofNumber(keyBound, global));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c                                    | 0
          ts_mean(lag(c, 2), 10) + ffill(c, 3) | 11
          ts_forecast(c, [c], 10, horizon = 3) | 12
          ts_mean(c, 3, scope = "time_of_day") | 780
          """)
  void derivesLookback(String expression, int expected) {
    assertThat(
            compileBody("calendar XNYS; let c = last(trades.price); output x = " + expression)
                .getLookbackBars())
        .isEqualTo(expected);
  }

  @Test
  void memoryEstimateCoversThePanelMomentsOfEachBar() {
    Plan plan =
        compileBody(
            "let c = last(trades.price); output x = panel_forecast(c, [%s], 5000)"
                .formatted("c,".repeat(64)));

    long productCount = 65 * 66 / 2;
    assertThat(plan.estimateMemoryBytes(3)).isGreaterThan(5000 * productCount * Double.BYTES);
  }

  @Test
  void boundsEventTimesThroughJoins() {
    Plan plan =
        compileBody("output x = lag(sum(previous(trades.price - asof(quotes.ask, 7m), 5m)), 2)");

    assertThat(
            plan.getInputs().stream()
                .map(input -> plan.getEarliestEventTime(input, 100) / Times.MINUTE))
        .containsExactly(92L, 85L);
  }

  @Test
  void encodedDefinitionCompilesToTheSamePlan(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("library"));
    Files.writeString(directory.resolve("mean.flow"), MEAN);
    Files.writeString(
        directory.resolve("library/all.flow"), "input trades\ninclude \"../mean.flow\"");
    Path file =
        Files.writeString(
            directory.resolve("main.flow"),
            HEADER + "calendar TEST\ninclude \"library/all.flow\"\ninclude \"mean.flow\"");
    CompiledFlow flow = compileSource(FlowSource.load(file), Map.of("n", 7.0));

    Plan recompiled = FlowCompiler.compile(FlowDefinition.decode(flow.definition().encode()));

    assertThat(recompiled.getFlowId()).isEqualTo(flow.plan().getFlowId());
    assertThat(recompiled.getNodes()).isEqualTo(flow.plan().getNodes());
    assertThat(recompiled.getLookbackBars()).isEqualTo(6);
  }

  @Test
  void refusesUnknownDefinitionFormat() {
    int version = FlowDefinition.FORMAT_VERSION + 1;

    assertThatThrownBy(() -> FlowDefinition.decode(Codec.encode(Map.of("format_version", version))))
        .hasMessageContaining("formatVersion=" + version);
  }
}
