package io.fenceline.engine.evaluation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.fixture.LocalBlocks;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.fragment.JointParts;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.FlowGenerator;
import io.fenceline.reference.generator.Precision;
import io.fenceline.reference.generator.TestSegments;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No cut, block size, bucket, mask or cache content may change a byte of a result. */
class ColumnSharingTest {
  private static final long FIRST_SEED = Long.getLong("fenceline.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 150);
  private static final List<String> KEYS =
      Stream.concat(
              DataGenerator.KEYS.stream(), IntStream.range(0, 14).mapToObj(index -> "K" + index))
          .toList();

  /** The larger estimates make the planner split by keys. */
  private static final long[] KEY_COUNT_ESTIMATES = {24, 24, 200_000, 3_000_000};

  private static final List<String> MASKS =
      List.of(
          "cs_top(ts_mean(last(trades.price), 20, min_count = 1), 4)",
          "cs_rank(ts_sum(sum(trades.size), 9, min_count = 1)) > 0.8",
          "latest(listing.active, 200m) * 2",
          "first_release(cs_top(latest(quotes.bid, 30m), 5))");

  /** X and Y stand for definitions. Some expressions read keys outside the mask. */
  private static final List<String> MASKED_EXPRESSIONS =
      List.of(
          "inside(X)",
          "cs_rank(inside(X)) * Y",
          "ts_mean(cs_zscore(inside(X)), 4, min_count = 1)",
          "lag(first_release(inside(X) / cs_sum(abs(inside(Y)))), 2)",
          "cs_residual(inside(X), [Y], by = latest(listing.sector, 200m))",
          "cs_mean(inside(X), by = latest(listing.sector, 200m))",
          "inside(X - cs_mean(Y))",
          "inside(X - at_key(Y, \"K3\"))",
          "inside(ts_corr(X, cs_mean(Y), 6, min_count = 2))",
          "inside(at_key(X, concat(key_part(1, separator = \"1\"), \"0\")))",
          "inside(Y * at_key(inside(X), concat(key_part(1, separator = \"1\"), \"2\")))",
          "inside(cs_sum(X, by = key_part(1, separator = \"1\")))",
          "coalesce(inside(X), Y)",
          "if(mask, null, X)",
          "inside(X) or Y > 1",
          "inside(panel_forecast(inside(X), [Y], 5, min_count = 3))",
          "panel_forecast(inside(X), [Y], 5, min_count = 3)",
          "inside(ts_mean(last(trades.price) / adjustment_factor(splits.ratio), 7, min_count = 1))");

  /** A and B stand for masked expressions, and {@code #} for the swept parameter. */
  private static final List<String> SWEPT_EXPRESSIONS =
      List.of(
          "cs_sum(A)",
          "# * cs_mean(A * B)",
          "cs_sum(A * # + B)",
          "cs_sum(ts_mean(A, #, min_count = 1) * B)",
          "cs_sum(ts_mean(first_release(A), #, min_count = 1) * B)",
          "cs_sum(lag(first_release(A * #), 2) * B)",
          "ts_sum(first_release(cs_sum(A)), #, min_count = 1)",
          "ts_sum(cs_sum(A), #, min_count = 1) + cs_count(B)",
          "cs_sum(cs_rank(A * #, by = latest(listing.sector, 200m)) * B)",
          "cs_sum(inside(lag(last(trades.price), #)) * last(trades.price))");

  private final Set<Column.Purpose> testedPurposes = EnumSet.noneOf(Column.Purpose.class);
  private int narrowedTaskCount;
  private int hitCount;
  private int continuationCount;

  @Test
  void fragmentsEqualTheWholePlan() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      TestCatalog catalog = new DataGenerator(random, Precision.FULL).generateCatalog(KEYS);
      TestSegments segments = TestSegments.partitionRandomly(catalog, random);
      String text = generateFlow(random, catalog);
      var blocks = new LocalBlocks(new SplittableRandom(seed)::nextBoolean);
      for (int run = 0; run < 3; run++) {
        assertRunIsUnchanged(
            "seed=" + seed + "\n" + text,
            catalog.compileFlow(text),
            segments,
            blocks,
            random,
            false);
        blocks.evictBlocks(_ -> random.nextInt(4) == 0);
      }
      hitCount += blocks.getColumnHitCount();
      continuationCount += blocks.getContinuationCount();
    }
    assertThat(testedPurposes).isEqualTo(EnumSet.complementOf(EnumSet.of(Column.Purpose.JOINT)));
    assertThat(narrowedTaskCount).isPositive();
    assertThat(hitCount).isPositive();
    assertThat(continuationCount).isPositive();
  }

  @Test
  void fragmentsOfFlowsWithStatesEqualTheWholePlan() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 2; seed++) {
      GeneratedCase test = StatePropertyTest.generateCase(seed);
      TestSegments segments = TestSegments.partitionRandomly(test.catalog(), test.random());
      var blocks = new LocalBlocks(test.random()::nextBoolean);
      for (int run = 0; run < 3; run++) {
        assertRunIsUnchanged(
            test.toString(), test.plan(), segments, blocks, test.random(), run == 0);
      }
      hitCount += blocks.getColumnHitCount();
    }
    assertThat(testedPurposes).containsExactly(Column.Purpose.SHARING, Column.Purpose.SPLITTING);
    assertThat(hitCount).isPositive();
  }

  /** The runs have the same definitions and mask, and each has a lookback of its own. */
  @Test
  void jointRunsEqualTheirOwnPlans() {
    int storedCount = 0;
    int restatedCount = 0;
    int unstoredCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 3; seed++) {
      var random = new SplittableRandom(seed);
      TestCatalog catalog = new DataGenerator(random, Precision.FULL).generateCatalog(KEYS);
      TestSegments segments = TestSegments.partitionRandomly(catalog, random);
      String text = generateSweptFlow(random);
      List<Plan> plans =
          random
              .ints(3, 2, 12)
              .mapToObj(n -> catalog.compileFlow(text.replace("#", Integer.toString(n))))
              .toList();
      int nodeCount = Plan.join(plans).getNodes().size();
      Column column =
          FragmentPlanner.planJointColumn(
              plans,
              KEY_COUNT_ESTIMATES[random.nextInt(KEY_COUNT_ESTIMATES.length)],
              IntStream.range(0, nodeCount).filter(_ -> random.nextInt(8) == 0).boxed().toList());
      var blocks = new LocalBlocks(new SplittableRandom(seed)::nextBoolean);
      long runSeed = random.nextLong();
      for (Plan plan : plans) {
        var runRandom = new SplittableRandom(runSeed);
        assertFragmentIsUnchanged(
            "seed=" + seed + "\n" + text,
            plan,
            FragmentPlanner.planJointRun(plan, column),
            runRandom.nextLong(findEarliestWindow(plan), findLastWindow(plan) + 1),
            segments,
            blocks,
            runRandom);
      }
      hitCount += blocks.getColumnHitCount();
      JointParts parts = requireNonNull(column.jointParts());
      storedCount += parts.histories().values().stream().anyMatch(age -> age > 0) ? 1 : 0;
      unstoredCount += parts.histories().isEmpty() ? 1 : 0;
      restatedCount += parts.runs().getFirst().plan().getAggregates().isEmpty() ? 0 : 1;
    }
    assertThat(testedPurposes).contains(Column.Purpose.JOINT, Column.Purpose.MASKING);
    assertThat(List.of(hitCount, storedCount, unstoredCount, restatedCount))
        .allMatch(count -> count > 0);
  }

  /** Each variant differs from the first flow in one part of a block's identity. */
  @Test
  void flowsShareNoBlockWhoseBytesDiffer() {
    String flow =
        """
        flow f
        input trades
        calendar TEST
        bar 1m
        window 1m
        delay 0s
        let mean = ts_mean(last(trades.price), 5, min_count = 1)
        output y = mean + ts_sum(ts_max(sum(trades.size), 2, min_count = 1), 2, min_count = 1)
        """;
    List<String> variants =
        List.of(
            flow,
            flow.replace("delay 0s", "delay 3m"),
            flow.replace("window 1m", "window 2m"),
            flow.replace("bar 1m\nwindow 1m", "bar 2m\nwindow 2m"),
            flow.replace("calendar TEST", "calendar OTHER"),
            flow.replace("input trades", "input trades keys [\"SPY\", \"K1\"]"),
            flow.replace("price), 5", "price), 6"),
            flow.replace("mean +", "ts_sum(bar_of_session() + 1, 3) * mean +"),
            flow.replace("mean +", "ts_sum(bar_of_session() + 1, 3) * mean +")
                .replace("TEST", "OTHER"),
            flow.replace("1), 2, min_count", "1), 30, min_count"));
    for (long seed = 0; seed < 10; seed++) {
      var generator = new DataGenerator(new SplittableRandom(seed), Precision.FULL);
      TestCatalog data = generator.generateCatalog(KEYS);
      var catalog =
          new TestCatalog(
              data.datasets(),
              Map.of(
                  "TEST",
                  data.calendars().get("TEST"),
                  "OTHER",
                  generator.generateCatalog(List.of("A")).calendars().get("TEST")));
      TestSegments segments = TestSegments.partitionRandomly(catalog, new SplittableRandom(seed));
      var blocks = new LocalBlocks(() -> false);
      for (String text : variants) {
        assertRunIsUnchanged(
            "seed=" + seed + "\n" + text,
            catalog.compileFlow(text),
            segments,
            blocks,
            new SplittableRandom(seed),
            true);
      }
      assertThat(blocks.getColumnHitCount()).isPositive();
    }
  }

  @Test
  void verificationReadsNoColumnOfAnotherRun() {
    TestCatalog catalog =
        new DataGenerator(new SplittableRandom(1), Precision.FULL).generateCatalog(KEYS);
    Plan plan =
        catalog.compileFlow(
            "flow f\ninput trades\nbar 1m\noutput y = cs_rank(ts_mean(last(trades.price), 9000))");
    Set<ContentHash> ids =
        FragmentPlanner.planIsolatedFlow(plan, 8_000, "first").indexColumns().keySet();

    assertThat(ids)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(
            FragmentPlanner.planIsolatedFlow(plan, 8_000, "second").indexColumns().keySet())
        .doesNotContainAnyElementsOf(
            FragmentPlanner.planFlow(plan, 8_000, List.of()).indexColumns().keySet());
  }

  private static String generateFlow(SplittableRandom random, TestCatalog catalog) {
    if (random.nextInt(3) == 0) {
      return FlowGenerator.generateNestedFlow(random, catalog);
    }
    String text = FlowGenerator.generateFlow(random, Precision.FULL);
    if (random.nextInt(4) == 0) {
      return text;
    }
    StringBuilder masked = replaceOutputsWithMask(text, random);
    boolean isSummary = random.nextInt(4) == 0;
    for (int index = random.nextInt(2); index >= 0; index--) {
      masked.append(
          (isSummary ? "output m%d = cs_sum(%s)\n" : "output m%d = %s\n")
              .formatted(index, generateMaskedExpression(random)));
    }
    return masked + (!isSummary && random.nextInt(5) == 0 ? "filter mask\n" : "");
  }

  private static String generateSweptFlow(SplittableRandom random) {
    StringBuilder text =
        replaceOutputsWithMask(FlowGenerator.generateFlow(random, Precision.FULL), random);
    for (int index = random.nextInt(3); index >= 0; index--) {
      String expression = SWEPT_EXPRESSIONS.get(random.nextInt(SWEPT_EXPRESSIONS.size()));
      text.append(
          "output m%d = %s\n"
              .formatted(
                  index,
                  expression
                      .replace("A", "split_invariant(" + generateMaskedExpression(random) + ")")
                      .replace("B", "(" + generateMaskedExpression(random) + ")")));
    }
    return text.toString();
  }

  private static StringBuilder replaceOutputsWithMask(String text, SplittableRandom random) {
    return new StringBuilder(text.replaceAll("(?m)^(output|filter) .*\n", ""))
        .append(
            "let mask = %s\nlet inside(x) = if(mask, x, null)\n"
                .formatted(MASKS.get(random.nextInt(MASKS.size()))));
  }

  private static String generateMaskedExpression(SplittableRandom random) {
    return MASKED_EXPRESSIONS
        .get(random.nextInt(MASKED_EXPRESSIONS.size()))
        .replace("X", "x" + random.nextInt(4))
        .replace("Y", "x" + random.nextInt(4));
  }

  private static long findEarliestWindow(Plan plan) {
    Schedule schedule = plan.getSchedule();
    return Math.max(
        schedule.getFirstWindow(), schedule.findWindowAtOrBefore(DataGenerator.START_TIME));
  }

  private static long findLastWindow(Plan plan) {
    return plan.getSchedule().findWindowAtOrBefore(DataGenerator.END_TIME);
  }

  void assertRunIsUnchanged(
      String description,
      Plan plan,
      TestSegments segments,
      LocalBlocks blocks,
      SplittableRandom random,
      boolean sharesAll) {
    long earliest = findEarliestWindow(plan);
    long first =
        plan.hasStates()
            ? plan.getStartWindow()
            : sharesAll ? earliest : random.nextLong(earliest, findLastWindow(plan) + 1);
    List<Integer> sharedIds =
        IntStream.range(0, plan.getNodes().size())
            .filter(_ -> sharesAll || random.nextInt(4) == 0)
            .boxed()
            .toList();
    long keyCount =
        sharesAll ? KEYS.size() : KEY_COUNT_ESTIMATES[random.nextInt(KEY_COUNT_ESTIMATES.length)];
    Fragment fragment = FragmentPlanner.planFlow(plan, keyCount, sharedIds);
    assertFragmentIsUnchanged(description, plan, fragment, first, segments, blocks, random);
  }

  private void assertFragmentIsUnchanged(
      String description,
      Plan plan,
      Fragment planned,
      long first,
      TestSegments segments,
      LocalBlocks blocks,
      SplittableRandom random) {
    Schedule schedule = plan.getSchedule();
    long frontier = DataGenerator.END_TIME + 10 * Times.MINUTE;
    long last = findLastWindow(plan);
    Fragment fragment = resizeBlocks(planned, 1 << random.nextInt(2, 6), 1 << random.nextInt(3));
    fragment.indexColumns().values().forEach(column -> testedPurposes.add(column.purpose()));
    var bounds =
        new FragmentLoader.Bounds(
            schedule.getLastBarOfWindow(first), schedule.getLastBarOfWindow(last));
    BarSource wholeSource =
        BlockBarSource.compute(plan, segments.getManifests(), segments, first, last);
    var expected = new Evaluator(plan, wholeSource);
    var states = new StateCursor();
    for (long start = first, end; start <= last; start = end + 1) {
      end = Math.min(last, start + random.nextInt(25));
      blocks.setPrefixWindowCount(random.nextInt(1, 25));
      int taskKeyCount =
          blocks.evaluateWindows(
              fragment,
              segments,
              frontier,
              bounds,
              start,
              end,
              states,
              result ->
                  assertThat(result.findDifference(expected.evaluateWindow(result.window())))
                      .as(description)
                      .isEmpty());
      narrowedTaskCount +=
          fragment.selectedFraction() < 1 && taskKeyCount < KEYS.size() / 2 ? 1 : 0;
    }
  }

  /**
   * Makes blocks short enough for the test's data. Columns of different heights get different
   * buckets.
   */
  private static Fragment resizeBlocks(Fragment fragment, int windowCount, int bucketCount) {
    List<Column> columns =
        fragment.columns().stream()
            .map(column ->
                column.withLayout(
                    resizeBlocks(column.fragment(), windowCount, bucketCount),
                    windowCount,
                    column.bucketCount() == 1
                        ? 1
                        : bucketCount << (column.fragment().height() % 2)))
            .toList();
    return new Fragment(
        fragment.plan(),
        columns,
        fragment.keyCount(),
        fragment.selectedFraction(),
        fragment.height(),
        fragment.allowsStages());
  }
}
