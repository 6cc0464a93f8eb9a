package io.fenceline.engine.evaluation;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.engine.Evaluator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A random flow of directly nested operators, over {@link RandomBars}. */
record NestedCase(String text, Plan plan, RandomBars bars, long[] windows) {
  private static final int BAR_COUNT = 200;
  private static final int[] MAX_KEY_COUNTS = {4, 40, 300, 300, 300, 1500};

  static NestedCase generate(long seed) {
    return generate(seed, UnaryOperator.identity());
  }

  static NestedCase generate(long seed, UnaryOperator<String> flowEditor) {
    return generate(seed, flowEditor, 1);
  }

  static NestedCase generate(long seed, UnaryOperator<String> flowEditor, int minKeyCount) {
    var random = new SplittableRandom(seed);
    var catalog =
        new TestCatalog(
            new DataGenerator(random, Precision.FULL)
                .generateCatalog(List.of("SPY")).datasets().stream()
                    .map(NestedCase::widenIntegers)
                    .toList(),
            Map.of("TEST", generateCalendar(random)));
    String text = flowEditor.apply(FlowGenerator.generateNestedFlow(random, catalog));
    Plan plan = catalog.compileFlow(text);
    int keyCount =
        minKeyCount + random.nextInt(MAX_KEY_COUNTS[random.nextInt(MAX_KEY_COUNTS.length)]);
    // An evaluator must also be able to skip windows.
    long[] windows =
        LongStream.iterate(
                0,
                window -> plan.getSchedule().getLastBarOfWindow(window) < BAR_COUNT,
                Math::incrementExact)
            .filter(_ -> random.nextInt(30) > 0)
            .toArray();
    return new NestedCase(text, plan, new RandomBars(plan, keyCount, BAR_COUNT, random), windows);
  }

  /** Random bars have values that no int64 column can have. */
  private static TestDataset widenIntegers(TestDataset dataset) {
    Schema.Column[] columns =
        dataset.schema().columns().stream()
            .map(column ->
                column.type() == ColumnType.INT64
                    ? new Schema.Column(column.name(), ColumnType.FLOAT64)
                    : column)
            .toArray(Schema.Column[]::new);
    return new TestDataset(dataset.name(), Schema.of(columns), dataset.versions());
  }

  private static Calendar generateCalendar(SplittableRandom random) {
    long[] opens = LongStream.rangeClosed(1, 2 * BAR_COUNT).map(day -> day * Times.DAY).toArray();
    int maxMinutes = random.nextInt(5, 90);
    return new Calendar(
        opens,
        Arrays.stream(opens)
            .map(open -> open + random.nextInt(maxMinutes / 2, maxMinutes) * Times.MINUTE)
            .toArray());
  }

  /** Evaluates all windows with one evaluator, to which keys appear as they do in a live run. */
  List<WindowResult> evaluateLive() {
    RandomBars.Source source = bars.createLiveSource();
    List<WindowResult> results = new ArrayList<>();
    try (var evaluator = new Evaluator(plan, source)) {
      for (long window : windows) {
        source.addKeysThrough(plan.getSchedule().getLastBarOfWindow(window));
        results.add(evaluator.evaluateWindow(window));
      }
    }
    return results;
  }
}
