package io.fenceline.engine.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.plugin.PythonCallRepeater;
import io.fenceline.plugin.PythonPlugin;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Python function must receive the same table in every mode, whatever the cuts and masks. */
@EnabledIf("isBubblewrapInstalled")
class PythonStageTest {
  /** The digest changes with any row, key or bar end of the table, and with their order. */
  private static final String SOURCE =
      """
      # operator: probe
      # arguments: x, y
      # options: limit
      # outputs: digest, total
      import zlib

      def probe(table, limit):
          totals = {}
          for key, x in zip(table["key"].to_pylist(), table["x"].to_pylist()):
              totals[key] = totals.get(key, 0) + x
          if len(totals) > limit:
              raise ValueError("too many keys")
          digest = zlib.crc32(repr(table.to_pydict()).encode())
          return {"key": list(totals), "digest": [digest] * len(totals), "total": list(totals.values())}
      """;

  private static final List<String> KEYS = List.of("B", "A", "é", "D", "C");
  private static final PythonCallRepeater REPEATER = new PythonCallRepeater();

  private static Map<String, byte[]> plugins = Map.of();

  static boolean isBubblewrapInstalled() {
    return Files.isExecutable(Path.of("/usr/bin/bwrap"));
  }

  @BeforeAll
  static void pinEnvironment() {
    plugins = Map.of("probe", PythonPlugin.pinEnvironment(SOURCE.getBytes(UTF_8)));
  }

  /**
   * A call takes a process of its own, and the modes make the same calls. So the other worker, with
   * which each call is compared, executes each distinct call once.
   */
  @BeforeAll
  static void addPeer() {
    Map<ContentHash, ContentHash> resultHashes = new ConcurrentHashMap<>();
    REPEATER.setPeer(call ->
        CompletableFuture.completedFuture(
            Optional.of(
                resultHashes.computeIfAbsent(
                    ContentHash.of(call.request()), _ -> REPEATER.executeCall(call)))));
  }

  @AfterAll
  static void removePeer() {
    REPEATER.setPeer(_ -> CompletableFuture.completedFuture(Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output a = probe_digest(p, last(quotes.bid), 3, 9); output b = probe_total(p, last(quotes.bid), 3, 9)",
        "output a = probe_digest(if(cs_top(p, 2), p, null), ts_mean(p, 2), 2, 9)",
        "output a = ts_sum(probe_digest(p, cs_max(p), 2, 9), 2); filter cs_top(p, 1)",
        "output a = lag(first_release(probe_total(p, 1, 1, 9)), 1)",
      })
  void agreesWithTheReferenceInAllModes(String body) {
    FlowAgreement.assertAgreementOnRandomData(
        "plugin probe; let p = last(trades.price); " + body, KEYS, plugins);
  }

  /** The property {@code fenceline.seedCount} selects more flows. */
  @Test
  void generatedFlowsAgreeWithTheReferenceInAllModes() {
    for (long seed = 0; seed < Long.getLong("fenceline.seedCount", 1); seed++) {
      var random = new SplittableRandom(seed);
      TestCatalog data =
          new DataGenerator(random, Precision.QUANTIZED).generateCatalog(DataGenerator.KEYS);
      String text = FlowGenerator.generatePythonFlow(random);

      assertThatCode(() ->
              FlowAgreement.assertAgreement(
                  text, new TestCatalog(data.datasets(), data.calendars(), plugins), random))
          .as("seed=%d%n%s", seed, text)
          .doesNotThrowAnyException();
    }
  }

  /** The table has two keys only in minute 10. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output x = probe_total(v, 0, 2, 1)                              | 10 11
          output x = probe_total(v, 0, 2, 1); filter bar_index() != 10    | 11
          output x = coalesce(v, probe_total(v, 0, 1, 1))                 |
          output x = probe_total(v, probe_total(v, 0, 1, 1), 3, 9)        | 10 11 12
          """)
  void failsExactlyTheWindowsThatDependOnAnException(
      String body, @Nullable String expectedMinutes) {
    List<RecordVersion> versions = new ArrayList<>();
    for (int minute = 0; minute < 20; minute++) {
      for (String key : minute == 10 ? List.of("A", "B") : List.of("A")) {
        versions.add(
            RecordVersion.of(
                key, minute * Times.MINUTE, minute * Times.MINUTE, Map.of("v", 1.0 + minute)));
      }
    }
    var dataset =
        new TestDataset("t", Schema.of(new Schema.Column("v", ColumnType.FLOAT64)), versions);
    var catalog = new TestCatalog(List.of(dataset), Map.of(), plugins);
    Plan plan =
        catalog.compileFlow(
            ("input t; plugin probe; bar 1m; let v = last(t.v); " + body).replace(';', '\n'));
    var failedMinutes = new StringJoiner(" ");

    for (int minute = 9; minute <= 13; minute++) {
      long window = plan.getSchedule().findWindowAtOrBefore(minute * Times.MINUTE);
      WindowOutcomes.Outcome outcome =
          WindowOutcomes.evaluateInAllModes(
              plan, catalog, new WindowRange(window, window + 1), new SplittableRandom(minute));
      if (outcome.failure() != null) {
        assertThat(outcome.failure())
            .hasMessageContaining("probe raised ValueError at line 12: too many keys");
        failedMinutes.add(Integer.toString(minute));
      }
    }

    assertThat(failedMinutes).hasToString(expectedMinutes == null ? "" : expectedMinutes);
  }
}
