package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Times;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows over versions that became visible after their known times. */
class LateVersionsTest {
  private static final String BODY =
      """
      input splits
      bar 1m
      delay 10s
      output last_price = last(trades.price)
      output volume = ts_sum(sum(trades.size), 30, min_count = 1)
      output spread = mean(trades.price - asof(quotes.bid, 20m))
      output bid = latest(quotes.bid, 1h)
      output known = ts_max(max(trades.known_time - trades.event_time), 40, min_count = 1)
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "input trades\ninput quotes\n",
        "input trades as stated\ninput quotes as stated\n",
        "input trades\ninput quotes as stated\n"
      })
  void everyModeAgreesWithTheReference(String inputs) {
    for (long seed = 0; seed < Long.getLong("fenceline.seedCount", 4); seed++) {
      var random = new SplittableRandom(seed + inputs.hashCode());
      assertThat(FlowAgreement.assertAgreement(inputs + BODY, generateCatalog(random), random))
          .anyMatch(window -> !window.rows().isEmpty());
    }
  }

  @Test
  void readingAsStatedGivesAnotherFlowIdUnderAnyName() {
    TestCatalog catalog = generateCatalog(new SplittableRandom(0));
    String body = "\nbar 1m\noutput x = last(%s.price)";
    Plan stated = catalog.compileFlow("input trades as stated" + body.formatted("trades"));

    assertThat(catalog.compileFlow("input trades" + body.formatted("trades")).getFlowId())
        .isNotEqualTo(stated.getFlowId());
    for (String clauses : List.of("as t as stated", "as stated as t")) {
      assertThat(catalog.compileFlow("input trades " + clauses + body.formatted("t")).getFlowId())
          .isEqualTo(stated.getFlowId());
    }
    assertThatThrownBy(() -> catalog.compileFlow("input trades as t as u" + body.formatted("t")))
        .hasMessageContaining("'stated'");
  }

  @Test
  void storedFlowKeepsTheAliasStated() {
    TestCatalog catalog = generateCatalog(new SplittableRandom(0));
    var source = FlowSource.of("input trades as stated\nbar 1m\noutput x = last(stated.price)");
    var datasets = Map.of("trades", catalog.findDataset("trades").orElseThrow());
    var definition =
        new FlowDefinition(4, source, Map.of(), datasets, Map.of(), Map.of(), Map.of());

    assertThat(FlowCompiler.compile(definition).getInputs()).noneMatch(Input::isAsStated);
  }

  /** Gives a third of the versions one of a few stamps. */
  private static TestCatalog generateCatalog(SplittableRandom random) {
    long[] stamps =
        random
            .longs(1 + random.nextInt(20), DataGenerator.START_TIME, DataGenerator.END_TIME)
            .map(time ->
                random.nextBoolean() ? time : time - time % Times.MINUTE + 10 * Times.SECOND)
            .toArray();
    return new DataGenerator(random, Precision.QUANTIZED)
        .generateCatalog(DataGenerator.KEYS.subList(0, 4))
        .mapVersions(dataset ->
            dataset.versions().stream()
                .map(each ->
                    random.nextInt(3) == 0
                        ? each.withStamp(stamps[random.nextInt(stamps.length)])
                        : each)
                .toList());
  }
}
