package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.fragment.KeyDemand;
import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RecordExpression;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanguageVersionTest {
  private static final long[] OPENS = {0, 25 * Times.HOUR, 49 * Times.HOUR};
  private static final long[] CLOSES = {25 * Times.HOUR, 49 * Times.HOUR, 74 * Times.HOUR};

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bar 1d; output x = ts_beta(c, c, 3)                       | true
          bar 1d; output x = c and c                                | false
          bar 1d; output x = sum(t.price, where = t.price or 0)     | false
          bar 1d; output x = ts_corr(c, c, 3)                       | false
          bar 1d; output x = cs_corr(c, c)                          | false
          bar 1d; output x = panel_forecast(c, [c], 9)              | false
          bar 1d; output x = c; calendar XNYS                       | true
          bar 1h; output x = c; calendar FX                         | true
          bar 1d; output x = c; calendar FX                         | false
          bar 1h; output x = c; calendar FX; window 1d              | false
          """)
  void changesOnlyTheIdsOfAffectedFlows(String body, boolean isIdKept) {
    assertThat(compileBody(body, 1).getFlowId().equals(compileBody(body, 2).getFlowId()))
        .isEqualTo(isIdKept);
  }

  /** Release 0.6.0 computed these ids. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          start 2024-01-01;state w = cs_optimize(c, [c], [1], 1, previous = prior(w), cost = 1);output x = w | 18c9ae916b89c56e9d555938df90516632c468ef83f482301eb7a2b3d6d0212e
          output x = cs_slope(c, [c * c], 1, fixed_effects = sign(c)) | 5e0996375d21c227fd2d44d97e712a9bb6b6641b059c7f935c90743193ec67c6
          """)
  void onlyVersion6GivesCorrectedOperatorsANewId(String body, String expectedId) {
    assertThat(compileBody("bar 1d;" + body, 5).getFlowId()).hasToString(expectedId);
    assertThat(compileBody("bar 1d;" + body, 6).getFlowId().toString()).isNotEqualTo(expectedId);
  }

  @ParameterizedTest
  @CsvSource({
    "1, and, 0, NaN, NaN",
    "1, or, 1, NaN, NaN",
    "2, and, 0, NaN, 0",
    "2, and, NaN, 0, 0",
    "2, and, -2, NaN, NaN",
    "2, and, -2, 1e-300, 1",
    "2, and, 3, 0, 0",
    "2, and, NaN, NaN, NaN",
    "2, or, NaN, -2, 1",
    "2, or, 1e-300, NaN, 1",
    "2, or, 0, NaN, NaN",
    "2, or, 0, 0, 0",
    "2, or, 2, 3, 1",
    "2, or, NaN, NaN, NaN"
  })
  void evaluatesLogicByVersion(int version, String name, double x, double y, double expected) {
    Plan plan = compileBody("bar 1d; output x = c " + name + " c", version);
    double[] result = new double[1];

    ((Node.Elementwise) plan.getNodes().getLast())
        .operator()
        .createKernel(Options.NONE, ElementwiseKernel.class)
        .apply(new double[][] {{x}, {y}}, result, 1);

    assertThat(Double.valueOf(result[0])).isEqualTo(Double.valueOf(expected));
  }

  @ParameterizedTest
  @CsvSource({"ts_std, true", "ts_skew, false", "ts_kurtosis, false"})
  void version3ChangesOnlyTheIdsOfShapes(String operator, boolean isIdKept) {
    String body = "bar 1d; output x = %s(c, 9)".formatted(operator);

    assertThat(compileBody(body, 2).getFlowId().equals(compileBody(body, 3).getFlowId()))
        .isEqualTo(isIdKept);
  }

  @Test
  void keepsCorrelationWithinBounds() {
    assertThat(computeMaxCorrelation(1)).isGreaterThan(1);
    assertThat(computeMaxCorrelation(2)).isEqualTo(1);
  }

  private static double computeMaxCorrelation(int version) {
    var call =
        (Node.CrossSection)
            compileBody("bar 1d; output x = cs_corr(c, c)", version).getNodes().getLast();
    var kernel = call.operator().createKernel(call.options(), CrossSectionKernel.Statistic.class);
    return IntStream.range(2, 100)
        .mapToDouble(x ->
            Math.abs(
                kernel.computeValue(
                    new double[][] {{0, 1, x}, {0, x % 2 * 6 - 3, (x % 2 * 6 - 3) * x}}, 3)))
        .max()
        .orElseThrow();
  }

  @Test
  void givesALongSessionOneDailyBar() {
    Schedule schedule = compileBody("bar 1d; calendar FX; output x = c", 2).getSchedule();

    assertThat(LongStream.rangeClosed(0, schedule.getLastBar()).map(schedule::getBarEnd).toArray())
        .isEqualTo(CLOSES);
    assertThat(schedule.findBar(Times.MINUTE)).isZero();
    assertThat(
            compileBody("bar 1h; window 1d; calendar FX; output x = c", 2)
                .getSchedule()
                .getLastBarOfWindow(0))
        .isEqualTo(24);
  }

  @Test
  void compilesAStoredFlowThatIsNowRefused() {
    String body = "bar 1d; calendar FX; output x = ffill(c, 5) / adjustment_factor(t.price) and 1";

    assertThat(compileBody(body, 1).getSchedule().getLastBar()).isEqualTo(4);
    assertThatThrownBy(() -> compileBody(body, 5)).hasMessageContaining("split as a price move");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bar 1d; output x = panel_forecast(c, [c], 9)                                         | true
          bar 1d; output x = panel_coefficient(c, [c], 9, i = 1, weight = c)                   | true
          bar 1d; output x = panel_forecast(c, [c], 9, weight = c)                             | false
          bar 1h; window 1d; calendar FX; output x = c                                         | true
          bar 1h; calendar FX; start 1970-01-01; state s = c; output x = s                     | true
          bar 1d; calendar FX; start 1970-01-01; state s = c; output x = s                     | true
          bar 1h; window 1d; calendar XNYS; start 2024-01-01; state s = c; output x = s        | true
          bar 1h; window 1d; calendar FX; start 1970-01-01; state s = c; output x = s          | false
          bar 1d; input "f@1" as f; output x = coalesce(latest(f.price, 9d), 0) + c            | true
          bar 1d; calendar XNYS; output x = c * sessions_left_in_month()                       | true
          bar 1d; calendar "XNYS-2000"; output x = c * sessions_left_in_month()                | false
          bar 1d; window week; calendar XNYS; output x = c                                     | true
          bar 1d; window month; calendar "XNYS-2000"; output x = c                             | true
          bar 1d; window week; calendar "XNYS-2000"; output x = c                              | false
          bar 1d; output x = sum(t.price, where = t.in_session)                                | true
          """)
  void version4ChangesOnlyTheIdsOfAffectedFlows(String body, boolean isIdKept) {
    assertThat(compileBody(body, 3).getFlowId().equals(compileBody(body, 4).getFlowId()))
        .isEqualTo(isIdKept);
  }

  @ParameterizedTest
  @CsvSource({
    "2001-09-10, 14, 10", "2001-09-17, 9, 9", "2004-06-04, 18, 17", "2004-06-08, 15, 15",
    "2012-09-04, 18, 18", "2012-10-01, 22, 20", "2012-10-26, 3, 1", "2012-10-31, 0, 0"
  })
  void countsTheSessionsThatWereScheduledAtTheTime(
      String date, int expectedCount, int version3Count) {
    String body = "calendar \"XNYS-2000\"; bar 1d; output x = sessions_left_in_month()";
    for (int version : List.of(3, FlowDefinition.FORMAT_VERSION)) {
      Plan plan = compileBody(body, version);
      var node = (Node.BarDate) plan.getNodes().get(plan.getOutputs().getFirst().node());
      long bar = plan.getSchedule().findBar(Times.toNanos(Instant.parse(date + "T18:00:00Z")));
      assertThat(node.field().computeValue(plan.getSchedule(), bar))
          .isEqualTo(version == 3 ? version3Count : expectedCount);
    }
  }

  @Test
  void countsAllBarsOfALongSessionInADailyWindow() {
    Plan plan =
        compileBody("bar 1h; window 1d; calendar FX; output x = c", FlowDefinition.FORMAT_VERSION);
    assertThat(plan.getSchedule().getMaxBarsPerWindow()).isEqualTo(25);
  }

  @Test
  void readsAColumnNamedInSessionUnlessTheNameIsAmbiguous() {
    String body = "input flags; bar 1d; output x = last(flags.in_session)";
    assertThat(compileBody(body, FlowDefinition.FORMAT_VERSION).getAggregates().getFirst().value())
        .isInstanceOf(RecordExpression.Column.class);
    assertThat(compileBody(body, 3).getAggregates().getFirst().value())
        .isInstanceOf(RecordExpression.InSession.class);
    assertThatThrownBy(() -> compileBody(body + "; calendar FX", FlowDefinition.FORMAT_VERSION))
        .hasMessageContaining("ambiguous")
        .hasMessageContaining("IN_SESSION");
    String explicit = body.replace("in_session", "IN_SESSION") + "; calendar FX";
    assertThat(
            compileBody(explicit, FlowDefinition.FORMAT_VERSION).getAggregates().getFirst().value())
        .isInstanceOf(RecordExpression.Column.class);
  }

  @ParameterizedTest
  @CsvSource({"p, P", "quote.p, QUOTE.P"})
  void matchesAOneLetterColumnOnlyInItsCase(String otherName, String name) {
    String body = "input flags; bar 1d; output x = last(flags.\"%s\")";

    assertThatThrownBy(() -> compileBody(body.formatted(otherName), 5))
        .hasMessageContaining("has no column '%s'", otherName);
    assertThat(compileBody(body.formatted(name), 5).getAggregates().getFirst().value())
        .isEqualTo(compileBody(body.formatted(otherName), 4).getAggregates().getFirst().value());
  }

  @Test
  void demandsTheKeysWithoutAWeightForAPanelForecast() {
    Plan whole =
        compileBody(
            "bar 1d; output x = panel_forecast(c, [c], 9, weight = if(c > 1, 1, null))",
            FlowDefinition.FORMAT_VERSION);
    int weightId = whole.getNodes().getLast().arguments().getLast();
    var firstKeyOnly =
        new KeyDemand.Leaves() {
          @Override
          public BitSet findColumnKeys(int nodeId, boolean isTrue) {
            return BitSet.valueOf(new long[] {1});
          }

          @Override
          public BitSet findNamedKeys(List<String> names) {
            return new BitSet();
          }
        };
    BitSet keys =
        KeyDemand.findDemandedKeys(whole.replaceWithColumns(List.of(weightId)), 3, firstKeyOnly);
    assertThat(keys.stream()).containsExactly(0, 1, 2);
  }

  @Test
  void endsNoWeekBeforeItsClosureWasKnown() {
    String body = "calendar \"XNYS-2000\"; bar 1d; window week; output x = c";
    Schedule stored = compileBody(body, 3).getSchedule();
    Schedule current = compileBody(body, FlowDefinition.FORMAT_VERSION).getSchedule();
    long earlyEnd = Times.parse("2001-09-10T20:00:00Z");
    long movedWindow = stored.findWindowAtOrBefore(earlyEnd);

    assertThat(stored.getWindowEnd(movedWindow)).isEqualTo(earlyEnd);
    assertThat(current.getWindowEnd(movedWindow))
        .isEqualTo(Times.parse("2001-09-17T20:00:00Z"))
        .isEqualTo(current.withDelay(Times.SECOND).getWindowEnd(movedWindow));
    assertThat(current.getLastWindow()).isEqualTo(stored.getLastWindow());
    assertThat(LongStream.rangeClosed(0, stored.getLastWindow()))
        .filteredOn(window -> current.getWindowEnd(window) != stored.getWindowEnd(window))
        .containsExactly(movedWindow);
  }

  @Test
  void compilesAStoredStateOverAScaledLogarithm() {
    String body =
        "bar 1d; start 2024-01-01T00:00:00Z; state s = 100 * log(c / adjustment_factor(t.price)); output y = s";

    assertThat(compileBody(body, 3).hasStates()).isTrue();
    assertThatThrownBy(() -> compileBody(body, 5)).hasMessageContaining("keeps an adjusted price");
  }

  @Test
  void listsTheAdjustedOutputsOfAStoredFlow() {
    String body =
        """
        bar 1d; start 2024-01-01; let f = adjustment_factor(t.price); let a = c / f
        state kept = a; state growth = coalesce(prior(growth), 1) * a / lag(a, 1)
        output close = a; output ret = a / lag(a, 1); output unproved = ts_mean(a * c, 3)
        output recorded = c; output kept = kept; output growth = growth\
        """;

    assertThat(
            FlowCompiler.compile(
                    createDefinition(body, 4),
                    _ -> List.of(),
                    createDefinition(body, 4).getTreeScorers())
                .splitDependentOutputs())
        .containsExactlyInAnyOrder("close", "unproved", "kept");
  }

  @Test
  void compilesStoredAdjustmentsThatContradictEachOther() {
    String body = "bar 1d; let f = adjustment_factor(t.price); output x = c / f; output y = c * f";

    assertThat(compileBody(body, 5).getOutputNames()).hasSize(2);
    assertThatThrownBy(() -> compileBody(body, 6)).hasMessageContaining("contradicts");
  }

  /** The binding of the input flow lists no adjusted output. */
  @ParameterizedTest
  @CsvSource({"4, last(f.price), x", "5, last(f.price), x", "5, 'lag(last(f.price), 1)', x y"})
  void listsTheAdjustedOutputsThatAStoredFlowPassesOn(int version, String x, String expected) {
    StoredFlow input =
        StoredFlow.compileBody("bar 1d; output price = c / adjustment_factor(t.price)", 4);
    StoredFlow reader =
        StoredFlow.compileBody(
            "bar 1d; input \"f@1\" as f; output x = %s; output y = c".formatted(x), version);

    assertThat(reader.splitDependentOutputs()).isEmpty();
    assertThat(new SplitDependentOutputs((_, _) -> input).listOutputs(reader))
        .containsExactly(expected.split(" "));
  }

  private record StoredFlow(
      FlowDefinition definition, Plan plan, List<String> splitDependentOutputs)
      implements SplitDependentOutputs.Flow {
    static StoredFlow compileBody(String body, int version) {
      FlowDefinition definition = createDefinition(body, version);
      CompiledFlow flow =
          FlowCompiler.compile(definition, _ -> List.of(), definition.getTreeScorers());
      return new StoredFlow(flow.definition(), flow.plan(), flow.splitDependentOutputs());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts_std(c, 9) + ts_cov(c, c, 9) + cs_demean(c) + cs_sum(c) | true
          cs_slope(c, [c], 1, ridge = 1)                            | true
          ts_forecast(c, [c], 9, intercept = 0)                     | true
          cs_mean(c, weight = c)                                    | true
          cs_mean(c)                                                | false
          cs_zscore(c)                                              | false
          ts_beta(c, c, 9)                                          | false
          panel_forecast(c, [c], 9)                                 | false
          """)
  void version6ChangesOnlyTheIdsOfCorrectedStatistics(String expression, boolean isIdKept) {
    String body = "bar 1d; output x = " + expression;

    assertThat(compileBody(body, 5).getFlowId().equals(compileBody(body, 6).getFlowId()))
        .isEqualTo(isIdKept);
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "6, 1"})
  void onlyVersion6RoundsASubnormalMeanOnce(int version, int expectedUnitCount) {
    var call =
        (Node.CrossSection)
            compileBody("bar 1d; output x = cs_mean(c)", version).getNodes().getLast();
    var kernel = call.operator().createKernel(call.options(), CrossSectionKernel.Statistic.class);
    double base = Double.MIN_NORMAL / 2;
    double[] values = {base, base, base + 4 * Double.MIN_VALUE};

    assertThat(kernel.computeValue(new double[][] {values}, 3))
        .isEqualTo(base + expectedUnitCount * Double.MIN_VALUE);
  }

  private static Plan compileBody(String body, int version) {
    return FlowCompiler.compile(createDefinition(body, version));
  }

  private static FlowDefinition createDefinition(String body, int version) {
    var dataset =
        new DatasetBinding(
            ContentHash.of("t"), Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    var flags =
        new DatasetBinding(
            ContentHash.of("flags"),
            Schema.of(
                new Schema.Column("in_session", ColumnType.BOOLEAN),
                new Schema.Column("P", ColumnType.FLOAT64),
                new Schema.Column("quote.P", ColumnType.FLOAT64)));
    var upstream =
        new UpstreamBinding(
            "alice:f@1",
            null,
            "run",
            null,
            null,
            Times.DAY,
            Times.DAY,
            0,
            true,
            false,
            8,
            1,
            List.of(),
            null,
            true,
            null);
    var definition =
        new FlowDefinition(
            version,
            FlowSource.of(("input t; let c = last(t.price); " + body).replace(';', '\n')),
            Map.of(),
            Map.of(
                "t",
                dataset,
                "flags",
                flags,
                "f@1",
                new DatasetBinding(ContentHash.of("f"), dataset.schema(), upstream)),
            Map.of("FX", new Calendar(OPENS, CLOSES)),
            Map.of(),
            null);
    return FlowDefinition.decode(definition.encode());
  }
}
