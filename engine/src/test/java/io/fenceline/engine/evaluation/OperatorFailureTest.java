package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.engine.evaluation.WindowOutcomes.Outcome;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.model.TreeModel;
import io.fenceline.flow.model.TreeNode;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a window fails must depend only on its view. */
class OperatorFailureTest {
  private static final long FIRST_SEED = Long.getLong("fenceline.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 60);

  /** For a 0, both operators throw if k is 0, and otherwise return k, or null if it is 1. */
  private static final String OPERATORS =
      """
      import io.fenceline.spi.*;
      public class Sample {
        static double invert(double x, double k) {
          if (x == 0 && k == 0) throw new ArithmeticException("no inverse");
          return x != 0 ? 1 / x : k == 1 ? Double.NaN : k - 2;
        }
        @Operator(name = "ts_invert", options = "k")
        public static class Series implements TimeSeriesOperator {
          public double computeValue(double[][] x, double[] k) { return invert(x[0][0], k[0]); }
        }
        @Operator(name = "cs_invert", options = "k")
        public static class Section implements CrossSectionOperator {
          public double[] computeValues(double[][] x, double[] k) {
            return java.util.Arrays.stream(x[0]).map(each -> invert(each, k[0])).toArray();
          }
        }
      }
      """;

  /** X stands for a subexpression. */
  private static final List<String> TEMPLATES =
      List.of(
          "(X + X)",
          "(X > 0.3)",
          "(X > 0.3 and X > 0.3)",
          "(X > 0.3 or X > 0.3)",
          "if(X > 0.3, X, X)",
          "if(X > 0.3, X, null)",
          "if(top, X, null)",
          "coalesce(X, X)",
          "is_null(X)",
          "lag(X, 1)",
          "diff(X, 2)",
          "ffill(X, 1)",
          "ts_cov(X, X, 2)",
          "ts_invert(X, 1, k)",
          "first_release(X)",
          "at_key(X + v, \"K1\")",
          "cs_mean(X + v)",
          "cs_rank(if(top, X, null))",
          "cs_sum(X + v, by = X + v > 2.2)",
          "cs_invert(X + if(top, 0, null), k, by = v > 1)",
          "ts_forecast(X, [X], 3, min_count = 2)",
          "panel_forecast(X + if(top, v, null), [X], 2)");

  private static final List<String> LEAVES =
      List.of("v", "p", "p", "ts_invert(coalesce(v, 0), 1, k)");

  private static byte[] jar = {};

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeAll
  static void buildJar(@TempDir Path directory) throws IOException {
    Path source = Files.writeString(directory.resolve("Sample.java"), OPERATORS);
    Path classes = directory.resolve("classes");
    Path file = directory.resolve("sample.jar");
    runTool("javac", "-proc:none", "-d", classes.toString(), source.toString());
    runTool("jar", "cf", file.toString(), "-C", classes.toString(), ".");
    jar = Files.readAllBytes(file);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  /** K0 is 0 in minute 10, and is never in {@code top}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          output x = ts_median(p, 9); filter top             |
          output x = p; filter v > 0                         |
          output x = if(v > 0, p, 0)                         |
          output x = v; filter v > 0 and p > 0               |
          output x = coalesce(v, p)                          |
          output x = cs_rank(if(top, v, null) * p)           |
          output x = at_key(p, "K1")                         |
          output x = v; output y = ts_invert(coalesce(if(v > 0, v, 1), 0), 1, k) |
          output x = p                                       | 10
          output x = coalesce(p, v)                          | 10
          output x = v; filter p > 0                         | 10
          output x = lag(p, 2); filter v > 0                 | 12
          output x = ts_mean(p, 2)                           | 10 11
          output x = cs_mean(p)                              | 10
          output x = cs_rank(p); filter top                  | 10
          output x = cs_invert(v, k); filter top             | 10
          """)
  void failsExactlyTheWindowsThatDependOnAnException(String body, String expectedMinutes) {
    TestCatalog catalog = createCatalog();
    Plan plan = compileBody(body, 0, catalog);
    List<Integer> failedMinutes = new ArrayList<>();

    for (int minute = 9; minute <= 13; minute++) {
      Outcome outcome =
          WindowOutcomes.evaluateInAllModes(plan, catalog, getWindows(plan, minute, 1), random);
      if (outcome.failure() != null) {
        assertThat(outcome.failure()).hasMessageContaining("no inverse at Sample.java:4");
        failedMinutes.add(minute);
      }
    }

    assertThat(failedMinutes.stream().map(String::valueOf).collect(Collectors.joining(" ")))
        .isEqualTo(expectedMinutes == null ? "" : expectedMinutes);
  }

  @ParameterizedTest
  @CsvSource({"1m, p, true", "3m, p, true", "3m, 'if(v > 0, p, 0)', false"})
  void failsAWindowWhoseStateDependsOnAnException(String window, String term, boolean isFailed) {
    TestCatalog catalog = createCatalog();
    Plan plan =
        compileBody(
            "window %s; start \"1970-01-01T00:06:00Z\"; state s = coalesce(prior(s), 0) + %s; output x = s; filter top"
                .formatted(window, term),
            0,
            catalog);

    Outcome outcome =
        WindowOutcomes.evaluateInAllModes(plan, catalog, getWindows(plan, 7, 4), random);

    assertThat(outcome.failure() != null).isEqualTo(isFailed);
  }

  @Test
  void keepsTheMaskOfAFlowWithAPlugin() {
    Plan plan =
        compileBody(
            "output x = cs_rank(if(top, ts_invert(v, 60, k), null) * p)", 0, createCatalog());

    assertThat(FragmentPlanner.planFlow(plan, 3_000, List.of()).selectedFraction()).isLessThan(1);
  }

  /** A result that is published must be the same whatever the failed calls could have returned. */
  @Test
  void publishesNoValueThatDependsOnAnException() {
    int failureCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var generator = new SplittableRandom(seed);
      TestCatalog catalog = generateCatalog(generator);
      String body =
          "window %sm; output x = v + %s; filter %s"
              .formatted(
                  generator.nextInt(1, 3),
                  generateExpression(generator, 3),
                  generator.nextBoolean() ? "top" : generateExpression(generator, 1) + " > 0.3");
      Plan plan = compileBody(body, 0, catalog);
      WindowRange windows = getWindows(plan, generator.nextInt(8, 14), generator.nextInt(1, 3));
      try {
        Outcome outcome = WindowOutcomes.evaluateInAllModes(plan, catalog, windows, generator);
        failureCount += outcome.failure() == null ? 0 : 1;
        for (int k = 1; k <= 3 && outcome.failure() == null; k++) {
          Plan total = compileBody(body, k, catalog);
          assertThat(
                  WindowOutcomes.evaluate(Driver.BATCH, total, catalog, windows, generator)
                      .summarize())
              .as("k=%s", k)
              .isEqualTo(outcome.summarize());
        }
      } catch (AssertionError e) {
        throw new AssertionError("seed=%s %s".formatted(seed, body), e);
      }
    }
    assertThat(failureCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 9 / 10);
  }

  /** A column's block reaches beyond the first range, into the version with two features. */
  @Test
  void failsOnlyTheWindowsOfAModelVersionWithOtherFeatures() {
    List<RecordVersion> versions =
        List.of(createModelVersion(1, 0), createModelVersion(2, 12 * Times.MINUTE));
    TestCatalog catalog =
        TestCatalog.of(
            createCatalog().getDataset("t"), new TestDataset("m", ModelDataset.SCHEMA, versions));
    Plan plan = compileBody("input m; output x = predict(m, [v]) + 1", 0, catalog);

    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(
              WindowOutcomes.evaluateInAllModes(plan, catalog, getWindows(plan, 2, 10), random)
                  .failure())
          .isNull();
      assertThat(
              WindowOutcomes.evaluateInAllModes(plan, catalog, getWindows(plan, 2, 11), random)
                  .failure())
          .hasMessageContaining("1 features, but the model version has featureCount=2");
    }
  }

  private static RecordVersion createModelVersion(int featureCount, long knownTime) {
    var model =
        new TreeModel(
            TreeModel.FORMAT_VERSION,
            TreeModel.Library.LIGHTGBM,
            featureCount,
            0,
            1,
            TreeModel.Link.IDENTITY,
            List.of(List.of(new TreeNode(-1, 5, 0, 0, 0, false))),
            List.of(),
            null,
            null);
    return RecordVersion.of(
        ModelDataset.KEY, 0, knownTime, Map.of(ModelDataset.COLUMN, model.encode().text()));
  }

  private static String generateExpression(SplittableRandom random, int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return LEAVES.get(random.nextInt(LEAVES.size()));
    }
    String expression = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
    while (expression.contains("X")) {
      expression = expression.replaceFirst("X", generateExpression(random, depth - 1));
    }
    return expression;
  }

  private static WindowRange getWindows(Plan plan, int firstMinute, int windowCount) {
    long first = plan.getSchedule().findWindowAtOrBefore(firstMinute * Times.MINUTE - 1) + 1;
    return new WindowRange(first, first + windowCount);
  }

  private static Plan compileBody(String body, int k, TestCatalog catalog) {
    String text =
        "input t; plugin sample; bar 1m; let k = %s; let v = last(t.v); let p = ts_invert(v, 1, k); let top = cs_top(last(t.w), 3); %s"
            .formatted(k, body);
    return FlowCompiler.compile(
        new FlowDefinition(
            FlowDefinition.FORMAT_VERSION,
            FlowSource.of(text.replace(';', '\n')),
            Map.of(),
            catalog.datasets().stream()
                .map(TestDataset::name)
                .collect(
                    Collectors.toMap(
                        Function.identity(), name -> catalog.findDataset(name).orElseThrow())),
            Map.of(),
            Map.of("sample", jar),
            null));
  }

  private static TestCatalog createCatalog() {
    return toCatalog(
        IntStream.range(0, 20 * 6)
            .mapToObj(
                index -> createVersion(index % 6, index / 6, 0, index == 60 ? 0 : 1 + index % 5))
            .toList());
  }

  /** Has gaps, late listings and revisions. */
  private static TestCatalog generateCatalog(SplittableRandom random) {
    List<RecordVersion> versions = new ArrayList<>();
    for (int key = 0; key < 6; key++) {
      for (int minute = random.nextInt(8) == 0 ? 12 : 0; minute < 20; minute++) {
        for (int delay = random.nextInt(30) == 0 ? 1 : 0;
            delay < 4;
            delay += random.nextInt(1, 9)) {
          versions.add(
              createVersion(
                  key, minute, delay, random.nextInt(15) == 0 ? 0 : random.nextInt(1, 5)));
        }
      }
    }
    return toCatalog(versions);
  }

  private static RecordVersion createVersion(int key, int minute, int delayMinutes, double value) {
    return RecordVersion.of(
        "K" + key,
        minute * Times.MINUTE,
        (minute + delayMinutes) * Times.MINUTE,
        Map.of("v", value, "w", (double) key));
  }

  private static TestCatalog toCatalog(List<RecordVersion> versions) {
    Schema schema =
        Schema.of(
            new Schema.Column("v", ColumnType.FLOAT64), new Schema.Column("w", ColumnType.FLOAT64));
    return TestCatalog.of(new TestDataset("t", schema, versions));
  }
}
