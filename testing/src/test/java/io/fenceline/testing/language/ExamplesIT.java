package io.fenceline.testing.language;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.core.Times;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.conformance.Conformance;
import io.fenceline.reference.conformance.CsvFiles;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples, users' operators and models on a generated market, through the CLI. */
class ExamplesIT {
  private static final Path ROOT = Path.of(System.getProperty("fenceline.root"));
  private static final Path EXAMPLES = ROOT.resolve("examples");
  private static final String FRONTIER = "2024-04-27T00:00:00Z";

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static ClusterRuns runs;
  private static TestCatalog catalog;

  @BeforeAll
  static void importMarket() throws IOException {
    cluster = TestCluster.builder().withoutFaults().workers(1).start();
    runs = new ClusterRuns(cluster);
    cluster
        .runCli("generate", directory, "--rows", 60_000, "--instruments", 20, "--days", 120)
        .requireOutput();
    writeDailyBars();
    List<TestDataset> datasets = new ArrayList<>();
    for (String name : List.of("trades", "quotes", "listing", "splits", "daily")) {
      Path file = directory.resolve(name + ".csv");
      cluster.runCli("import", name, file).requireOutput();
      datasets.add(CsvFiles.readDataset(name, file));
    }
    catalog = new TestCatalog(datasets, Map.of());
    sealSnapshot();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alpha",
        "alpha_performance",
        "risk_model",
        "optimal_portfolio",
        "sector_returns",
        "trade_and_quote",
        "forecast",
        "factors"
      })
  void exampleFillsEveryColumnAndAgreesWithTheReference(String name) {
    Path file = EXAMPLES.resolve(name + ".flow");
    Plan plan = FlowCompiler.compile(FlowSource.load(file), Map.of(), catalog).plan();

    List<WindowRows> windows = runs.readResults(runs.runFlow(file, "--from", "2024-04-01"));

    var reference = new ReferenceEvaluator(plan, catalog.datasets());
    assertThat(
            reference
                .evaluateWindow(plan.getSchedule().findLastSealedWindow(Times.parse(FRONTIER)))
                .findDifference(windows.getLast()))
        .isEmpty();
    assertThat(windows.stream().flatMap(window -> window.rows().values().stream()))
        .filteredOn(row -> Arrays.stream(row).allMatch(Double::isFinite))
        .isNotEmpty();
  }

  @Test
  void principalComponentsHaveUnitLength() {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/bwrap")));
    cluster.runCli("plugin", "add", "pca", EXAMPLES.resolve("operators/pca.py")).requireOutput();

    WindowRows last =
        runs.readResults(runs.runFlow(EXAMPLES.resolve("principal_components.flow"))).getLast();

    assertThat(last.rows().values().stream().mapToDouble(row -> row[0] * row[0]).sum())
        .isCloseTo(1, within(1e-9));
  }

  @Test
  void optionsReachTheirUnderlyingAndItsCurrency() {
    for (String name : List.of("contracts", "prices")) {
      cluster
          .runCli(
              "import", name, EXAMPLES.resolve("options/" + name + ".csv"), "--known-delay", "0s")
          .requireOutput();
    }
    cluster
        .runCli("snapshot", "seal", "contracts", "prices", "--frontier", "2024-01-04")
        .requireOutput();

    for (String mode : List.of("batch", "replay")) {
      Map<String, double[]> rows =
          runs.readResults(runs.runFlow(EXAMPLES.resolve("options/options.flow"), "--mode", mode))
              .getLast()
              .rows();

      assertThat(rows).hasSize(3);
      assertThat(rows.get("ACME:2025-01-03:100"))
          .containsExactly(new double[] {0.539828, 0.019848, 7.965567}, within(1e-6));
      assertThat(rows.get("WERK:2024-06-21:50")[2]).isCloseTo(5.692158, within(1e-6));
    }
  }

  @Test
  void customOperatorsAgreeWithBuiltInEquivalents(@TempDir Path buildDirectory) {
    Path sources = EXAMPLES.resolve("operators/example");
    cluster
        .runCli(
            "plugin",
            "add",
            "example",
            buildJar(
                buildDirectory,
                sources.resolve("MaxDrawdown.java"),
                sources.resolve("Winsorize.java")))
        .requireOutput();
    // With at most 15 members, a fraction of 0.125 clamps one member at each end from 8 members on.
    String header =
        "input trades\nbar 1d\nlet c = last(trades.price)\nlet group = cs_top(c, 12)\nlet count = cs_count(c, by = group)\n";
    Path custom =
        cluster.writeFile(
            "custom.flow",
            header
                + """
                plugin example
                output drawdown = ts_max_drawdown(c, 3)
                output is_clamped = cs_winsorize(c, 0.125, by = group) != c
                """);
    Path builtIn =
        cluster.writeFile(
            "built_in.flow",
            header
                + """
                output drawdown = greatest(1 - c / ts_max(c, 3), lag(1 - c / ts_max(c, 2), 1))
                let rank = cs_rank(c, by = group)
                output is_clamped = count >= 8 and (rank == 1 or rank == 1 / count)
                """);

    List<WindowRows> expected = runs.readResults(runs.runFlow(builtIn));
    for (String mode : List.of("batch", "replay")) {
      Conformance.assertWindowsAgree(
          expected, runs.readResults(runs.runFlow(custom, "--mode", mode)));
    }
    assertThat(runs.readResults(runs.runFlow(EXAMPLES.resolve("custom_operators.flow"))))
        .isNotEmpty();
    assertThat(cluster.runCli("plugin", "list").requireOutput())
        .contains("cs_winsorize(x, fraction, by = ...)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          throw new ArithmeticException("no solution"); | ArithmeticException: no solution at Faulty.java:5
          while (true) {}                               | did not return within
          return new double[1 << 28].length;            | exhausted its heap
          """)
  void faultyOperatorFailsOnlyItsOwnRun(
      String body, String expected, @TempDir Path buildDirectory) {
    addFaultyPlugin(buildDirectory, body).requireOutput();
    Path flow =
        cluster.writeFile(
            "faulty.flow",
            "input trades\nplugin faulty\nbar 1d\noutput x = faulty(last(trades.price), 2)");

    var faultyRun = CompletableFuture.supplyAsync(() -> cluster.runCli("run", flow));
    do {
      runs.runFlow(EXAMPLES.resolve("alpha.flow"), "--recompute");
    } while (!faultyRun.isDone());

    assertThat(faultyRun.join().exitCode()).isNotZero();
    assertThat(faultyRun.join().stderr()).contains(expected);
  }

  /** A has a price in each of 9 bars, and B from the sixth on. */
  @ParameterizedTest
  @CsvSource({
    "ArithmeticException, 1 / (int) x",
    "StackOverflowError, 'computeValue(arguments, null)'"
  })
  void operatorFailureForAKeyWithoutRecordsFailsOnlyARunThatHasTheKey(
      String expected, String failure, @TempDir Path buildDirectory) {
    addFaultyPlugin(
            buildDirectory,
            "double x = arguments[0][0]; return x > 0 ? 60 / x : %s;".formatted(failure))
        .requireOutput();
    var rows = new StringBuilder("symbol,event_time,price\n");
    for (int day = 1; day <= 9; day++) {
      for (String key : day < 6 ? List.of("A") : List.of("A", "B")) {
        rows.append("%s,2024-01-0%dT00:00:00Z,%d\n".formatted(key, day, day));
      }
    }
    Path file = cluster.writeFile("listed.csv", rows.toString());
    cluster.runCli("import", "listed", file, "--known-delay", "0s").requireOutput();
    cluster.runCli("snapshot", "seal", "listed").requireOutput();
    Path flow =
        cluster.writeFile(
            "listed.flow",
            "input listed\nplugin faulty\nbar 1d\noutput price = last(listed.price)\noutput x = faulty(coalesce(price, 0), 2)");

    for (String mode : List.of("batch", "replay")) {
      String runId =
          cluster
              .runCli(
                  "run",
                  flow,
                  "--mode",
                  mode,
                  "--from",
                  "2024-01-01T00:00:00Z",
                  "--to",
                  "2024-01-05T00:00:00Z")
              .requireOutput()
              .strip();

      assertThat(cluster.runCli("results", "get", runId).requireOutput().lines().skip(1))
          .map(line -> line.split(",", 3)[2])
          .containsExactly("A,2.0,60.0", "A,3.0,30.0", "A,4.0,20.0", "A,5.0,15.0");
      assertThat(
              cluster
                  .runCli("run", flow, "--mode", mode, "--from", "2024-01-01T00:00:00Z")
                  .stderr())
          .contains("OPERATOR_FAILED", expected);
    }
  }

  @Test
  void operatorExceptionForAFilteredKeyFailsNoMode(@TempDir Path buildDirectory) {
    addFaultyPlugin(buildDirectory, "return 60 / (int) arguments[0][19];").requireOutput();
    var rows = new StringBuilder("symbol,event_time,volume\n");
    for (int day = 1; day <= 28; day++) {
      rows.append("A,2024-01-%1$02dT00:00:00Z,3\nB,2024-01-%1$02dT00:00:00Z,0\n".formatted(day));
    }
    Path file = cluster.writeFile("halted.csv", rows.toString());
    cluster.runCli("import", "halted", file, "--known-delay", "0s").requireOutput();
    cluster.runCli("snapshot", "seal", "halted").requireOutput();
    Path flow =
        cluster.writeFile(
            "halted.flow",
            "input halted\nplugin faulty\nbar 1d\nlet volume = last(halted.volume)\noutput x = faulty(volume, 20)\nfilter volume > 0");

    for (String mode : List.of("batch", "replay")) {
      String runId = cluster.runCli("run", flow, "--mode", mode).requireOutput().strip();

      assertThat(cluster.runCli("results", "get", runId).requireOutput().lines().skip(1))
          .isNotEmpty()
          .allMatch(line -> line.endsWith(",A,20.0"));
      cluster.runCli("results", "verify", runId).requireOutput();
    }
  }

  @Test
  void largeIntegerFailsAStreamWhenItArrives() {
    Path history =
        cluster.writeFile("orders.csv", "symbol,event_time,id\nA,2024-01-01T00:00:00Z,7\n");
    cluster
        .runCli("import", "orders", history, "--known-delay", "0s", "--type", "id=int64")
        .requireOutput();
    cluster.runCli("dataset", "open", "orders").requireOutput();
    String text = "input orders\nbar 100ms\noutput id = latest(orders.id, 36600d)";
    Instant start = Instant.now();
    String runId =
        cluster
            .runCli("live", "start", cluster.writeFile("orders.flow", text), "--json")
            .requireJson()
            .get("run_id")
            .asString();
    assertThat(
            cluster
                .runCli("results", "get", runId, "--follow", "--to", Instant.now().plusSeconds(1))
                .requireOutput())
        .contains(",A,7.0");

    Path order =
        cluster.writeFile(
            "order.csv", "symbol,event_time,id\nA,%s,9007199254740993\n".formatted(start));
    cluster.runCli("feed", "send", "orders", order, "--repeats", "records").requireOutput();

    CliResult results =
        cluster.runCli("results", "get", runId, "--follow", "--to", Instant.now().plusSeconds(5));
    assertThat(results.stderr()).contains("int64 column 'orders.id'", "key 'A'");
    assertThat(results.stdout()).doesNotContain("E15", "90071992");
  }

  @Test
  void refusesOperatorThatReadsTheClock(@TempDir Path buildDirectory) {
    CliResult upload = addFaultyPlugin(buildDirectory, "return System.nanoTime();");

    assertThat(upload.exitCode()).isEqualTo(2);
    assertThat(upload.stderr()).contains("Faulty.computeValue uses java.lang.System.nanoTime");
  }

  @Test
  void backtestScoresWithTheModelVersionOfEachAsOfTime() {
    cluster
        .runCli("model", "add", "stump", writeModel(1), "--known-time", "2024-02-02T01:00:00Z")
        .requireOutput();
    cluster
        .runCli(
            "model",
            "add",
            "stump",
            writeModel(2),
            "--known-time",
            "2024-02-03T01:00:00.000000001Z")
        .requireOutput();
    sealSnapshot();
    Path flow =
        cluster.writeFile(
            "predict.flow",
            """
            input trades
            input stump
            bar 1d
            delay 1h
            output positive = cs_max(predict(stump, [last(trades.price)]))
            output restated = cs_max(lag(predict(stump, [-last(trades.price)]), 1))
            output released = lag(first_release(positive), 1)
            """);

    for (String mode : List.of("batch", "replay")) {
      assertThat(
              runs.readResults(
                  runs.runFlow(flow, "--mode", mode, "--from", "2024-01-31", "--to", "2024-02-04")))
          .map(window -> Arrays.toString(window.rows().get("")))
          .containsExactly(
              "[NaN, NaN, NaN]", "[1.0, -1.0, NaN]", "[1.0, -1.0, 1.0]", "[2.0, -2.0, 1.0]");
    }
    assertThat(
            cluster
                .runCli("model", "add", "stump", writeModel(3), "--known-time", "2024-02-01")
                .stderr())
        .contains("frontier");
    assertThat(
            cluster
                .runCli("model", "add", "trades", writeModel(3), "--known-time", "2024-06-01")
                .stderr())
        .contains("is not a model");
  }

  @Test
  void xgboostFileNeedsItsMissingValue() {
    Path file = EXAMPLES.resolveSibling("flow/src/test/resources/models/xgboost_missing_zero.json");
    Function<String, CliResult> addWithOption =
        option -> cluster.runCli("model", "add", "sparse", file, "--known-time=2024-01-01", option);

    assertThat(addWithOption.apply("--private").stderr()).contains("--missing NaN");
    assertThat(addWithOption.apply("--missing=none").stderr()).contains("neither NaN nor a number");
    addWithOption.apply("--missing=nan").requireOutput();
    addWithOption.apply("--missing=-999").requireOutput();
    cluster
        .getClient()
        .addModel(
            ExtensionApi.AddModelRequest.of("sparse")
                .withKnownInstant(Instant.parse("2024-02-01T00:00:00Z"))
                .withMissing(0),
            file);
    cluster.runCli("snapshot", "seal", "sparse").requireOutput();

    assertThat(cluster.runCli("dataset", "export", "sparse").requireOutput().lines().skip(1))
        .satisfiesExactly(
            line -> assertThat(line).doesNotContain("missing_value"),
            line -> assertThat(line).contains("missing_value\"\":-999.0"),
            line -> assertThat(line).contains("missing_value\"\":0.0"));
  }

  @Test
  void modelWithOnlyAKnownDateExistsFromTheEndOfThatDay() {
    Path model = writeModel(1);

    CliResult utc = cluster.runCli("model", "add", "utc", model, "--known-time=2024-03-10");
    CliResult local =
        cluster.runCli(
            "model",
            "add",
            "local",
            model,
            "--known-time=2024-03-10",
            "--timezone=America/New_York");

    assertThat(utc.stderr()).contains("from 2024-03-10T23:59:59.999999999Z", "has no receipt");
    assertThat(local.stderr()).contains("from 2024-03-11T03:59:59.999999999Z");
  }

  @Test
  void liveModelVersionIsKnownFromItsArrival() {
    cluster
        .runCli("model", "add", "live_stump", writeModel(1), "--known-time", "2024-01-01")
        .requireOutput();
    Instant start = Instant.now().minusSeconds(1);
    cluster.runCli("model", "add", "live_stump", writeModel(2), "--live").requireOutput();
    Path flow =
        cluster.writeFile(
            "live.flow", "input live_stump\nbar 100ms\noutput x = predict(live_stump, [1])");
    String runId =
        cluster
            .runCli("live", "start", flow, "--from", start, "--json")
            .requireJson()
            .get("run_id")
            .asString();
    cluster.runCli("model", "add", "live_stump", writeModel(3), "--live").requireOutput();

    String results =
        cluster
            .runCli("results", "get", runId, "--follow", "--to", Instant.now().plusSeconds(1))
            .requireOutput();
    cluster.runCli("live", "stop", runId).requireOutput();

    assertThat(CsvFiles.parseResults(results))
        .map(window -> window.rows().get("")[0])
        .isSorted()
        .startsWith(1.0)
        .endsWith(3.0);
  }

  /** Writes a LightGBM model whose prediction is {@code magnitude} with its feature's sign. */
  @Test
  void refusesFeaturesInAnotherOrderThanTheModel() {
    cluster
        .runCli(
            "model",
            "add",
            "named",
            writeModel(1, "max_feature_idx=1\nfeature_names=a b"),
            "--known-time",
            "2024-01-01")
        .requireOutput();
    sealSnapshot();
    String text = "input named\nbar 1d\nlet a = 1\nlet b = 2\noutput x = predict(named, %s)";

    cluster
        .runCli("flow", "check", cluster.writeFile("named.flow", text.formatted("[a, b]")))
        .requireOutput();
    assertThat(
            cluster
                .runCli("run", cluster.writeFile("named.flow", text.formatted("[b, a]")))
                .stderr())
        .contains("the model's order: [a, b]");
    assertThat(
            cluster
                .runCli(
                    "model",
                    "add",
                    "named",
                    writeModel(1, "max_feature_idx=1\nfeature_names=b a"),
                    "--live")
                .stderr())
        .contains("another order than [a, b]");
  }

  private static Path writeModel(int magnitude) {
    return writeModel(magnitude, "max_feature_idx=0");
  }

  private static Path writeModel(int magnitude, String featureLines) {
    return cluster.writeFile(
        "model.txt",
        String.join(
            "\n",
            "tree",
            "num_class=1",
            featureLines,
            "objective=regression",
            "Tree=0",
            "split_feature=0",
            "threshold=0",
            "decision_type=2",
            "left_child=-1",
            "right_child=-2",
            "leaf_value=-" + magnitude + " " + magnitude,
            "end of trees"));
  }

  private static CliResult addFaultyPlugin(Path buildDirectory, String body) {
    Path source =
        cluster.writeFile(
            "Faulty.java",
            """
            import io.fenceline.spi.*;
            @Operator(name = "faulty")
            public class Faulty implements TimeSeriesOperator {
              public double computeValue(double[][] arguments, double[] options) {
                %s
              }
            }
            """
                .formatted(body));
    return cluster.runCli("plugin", "add", "faulty", buildJar(buildDirectory, source));
  }

  private static Path buildJar(Path buildDirectory, Path... sources) {
    Path classes = buildDirectory.resolve("classes");
    Path jar = buildDirectory.resolve("operators.jar");
    for (Path source : sources) {
      runTool("javac", "-proc:none", "-d", classes.toString(), source.toString());
    }
    runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private static void sealSnapshot() {
    cluster.runCli("snapshot", "seal", "--frontier", FRONTIER).requireOutput();
  }

  private static void writeDailyBars() throws IOException {
    var random = new SplittableRandom(1);
    var lines =
        new ArrayList<>(
            List.of("symbol,event_time,known_time,record_id,deleted,Low,Open,Close,High,Volume"));
    for (int index = 0; index < 1_800; index++) {
      String time = Times.format(Times.parse("2023-11-01T20:00:00Z") + index / 10 * Times.DAY);
      String prices =
          random.doubles(4, 90, 110).sorted().mapToObj(Double::toString).collect(joining(","));
      lines.add(
          "S%s,%s,%s,0,false,%s,%s"
              .formatted(index % 10, time, time, prices, random.nextInt(1, 10_000)));
    }
    Files.write(directory.resolve("daily.csv"), lines);
  }
}
