package io.fenceline.benchmarks.language;

import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.model.TreeModel;
import io.fenceline.flow.model.TreeNode;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the compiler, the example plug-in and {@code predict} on one thread. The argument is the
 * jar of examples/operators. Each figure is the minimum, median and maximum of 5 runs after a
 * warm-up.
 */
public final class LanguageBenchmark {
  private static final int KEY_COUNT = 8_000;
  private static final int BAR_COUNT = 40;
  private static final int LOOKBACK = 20;
  private static final int TREE_COUNT = 200;
  private static final int TREE_DEPTH = 6;

  private LanguageBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1 || !Files.isRegularFile(Path.of(arguments[0]))) {
      System.err.println("Usage: LanguageBenchmark JAR, as docs/extensions.md builds it");
      System.exit(2);
    }
    TestCatalog catalog = TestCatalog.of(generatePrices(), generateModel());
    Map<String, byte[]> plugins = Map.of("example", Files.readAllBytes(Path.of(arguments[0])));
    Map<String, DatasetBinding> datasets =
        catalog.datasets().stream()
            .collect(
                Collectors.toMap(
                    TestDataset::name,
                    dataset -> catalog.findDataset(dataset.name()).orElseThrow()));
    Function<String, Plan> compiler =
        text ->
            FlowCompiler.compile(
                new FlowDefinition(
                    FlowDefinition.FORMAT_VERSION,
                    FlowSource.of(text),
                    Map.of(),
                    datasets,
                    Map.of(),
                    plugins,
                    null));
    String header = "input daily\ninput model\nbar 1d\nlet x = last(daily.Close)\noutput z = ";
    String factors =
        Files.readString(Path.of(System.getProperty("fenceline.root"), "examples/factors.flow"));
    measureCompiler("a small flow", () -> compiler.apply(header + "ts_std(x, 20)"));
    measureCompiler("with a plug-in", () -> compiler.apply(header + "x\nplugin example"));
    measureCompiler("factors.flow", () -> compiler.apply(factors));
    TestSegments segments = TestSegments.partitionRandomly(catalog, new SplittableRandom(1));
    for (String expression :
        List.of(
            "ts_max(x, 20)",
            "ts_max_drawdown(x, 20)",
            "cs_winsorize(x, 0.1)",
            "predict(model, [x, lag(x, 1), lag(x, 2)])")) {
      measureFlow(expression, compiler.apply(header + expression + "\nplugin example"), segments);
    }
  }

  private static void measureCompiler(String name, Supplier<Plan> compilation) {
    printTimes(
        "compile " + name + ", us",
        500 * 1e3,
        () -> IntStream.range(0, 500).forEach(_ -> Objects.requireNonNull(compilation.get())));
  }

  /** The last window must equal an evaluation from scratch, with a row for each key. */
  private static void measureFlow(String name, Plan plan, TestSegments segments) {
    BarSource source =
        BlockBarSource.compute(plan, segments.getManifests(), segments, LOOKBACK, BAR_COUNT - 1);
    WindowResult expected = new Evaluator(plan, source).evaluateWindow(BAR_COUNT - 1);
    printTimes(
        name + ", ns a value",
        KEY_COUNT * (BAR_COUNT - LOOKBACK),
        () -> {
          WindowResult actual =
              LongStream.range(LOOKBACK, BAR_COUNT)
                  .mapToObj(new Evaluator(plan, source)::evaluateWindow)
                  .toList()
                  .getLast();
          if (actual.getRowCount() != KEY_COUNT || expected.findDifference(actual).isPresent()) {
            throw new IllegalStateException("Wrong result for " + name);
          }
        });
  }

  private static void printTimes(String name, double divisor, Runnable run) {
    double[] times = new double[8];
    for (int index = 0; index < times.length; index++) {
      long startNanos = System.nanoTime();
      run.run();
      times[index] = (System.nanoTime() - startNanos) / divisor;
    }
    double[] measured = Arrays.stream(times).skip(3).sorted().toArray();
    System.out.printf(
        Locale.ROOT, "%s: %.0f, %.0f, %.0f%n", name, measured[0], measured[2], measured[4]);
  }

  private static TestDataset generatePrices() {
    var random = new SplittableRandom(1);
    List<RecordVersion> versions = new ArrayList<>();
    for (int cell = 0; cell < KEY_COUNT * BAR_COUNT; cell++) {
      long time = cell / KEY_COUNT * Times.DAY;
      versions.add(
          RecordVersion.of(
              "S" + (cell % KEY_COUNT), time, time, Map.of("Close", random.nextDouble())));
    }
    return new TestDataset(
        "daily",
        new Schema(
            Stream.of("Open", "High", "Low", "Close", "Volume")
                .map(name -> new Schema.Column(name, ColumnType.FLOAT64))
                .toList()),
        versions);
  }

  /** Generates complete trees with random splits. */
  private static TestDataset generateModel() {
    var random = new SplittableRandom(1);
    int splitCount = (1 << TREE_DEPTH) - 1;
    IntFunction<TreeNode> nodes =
        index ->
            new TreeNode(
                index < splitCount ? random.nextInt(3) : -1,
                random.nextDouble(0.2, 0.8),
                2 * index + 1,
                2 * index + 2,
                2 * index + 1,
                false);
    List<List<TreeNode>> trees =
        Stream.generate(() -> IntStream.rangeClosed(0, 2 * splitCount).mapToObj(nodes).toList())
            .limit(TREE_COUNT)
            .toList();
    String model =
        Codec.toJson(
            new TreeModel(
                TreeModel.FORMAT_VERSION,
                TreeModel.Library.LIGHTGBM,
                3,
                0,
                1,
                TreeModel.Link.IDENTITY,
                trees,
                List.of(),
                null,
                null));
    return new TestDataset(
        "model",
        ModelDataset.SCHEMA,
        List.of(
            RecordVersion.of(
                ModelDataset.KEY, ModelDataset.EVENT_TIME, 0, Map.of(ModelDataset.COLUMN, model))));
  }
}
