package io.fenceline.engine.evaluation;

import static io.fenceline.core.Times.DAY;
import static io.fenceline.core.Times.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.ColumnBuilder;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.engine.columns.ColumnComputer;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares columns whose lookback is longer than any revision with graphs that keep all rows. */
class RowExpiryTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 96);
  private static final int SESSION_COUNT = 50;
  private static final int SESSION_BAR_COUNT = 12;
  private static final int KEY_COUNT = 5;
  private static final Pattern PLACEHOLDER = Pattern.compile("[XNS]");

  /** X is an expression, N a number of bars and S an optional scope. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "(X + X)",
          "log(abs(X / X))",
          "(X * bar_of_session())",
          "lag(restated(X), NS)",
          "ffill(X, NS)",
          "ts_sum(X, N, min_count = 1S)",
          "ts_max(X, N, min_count = 1S)",
          "ts_std(X, N, min_count = 2S)",
          "ts_corr(X, X, N, min_count = 2S)",
          "ts_ewma(X, N, 3, min_count = 1S)",
          "ts_median(X, N, min_count = 1S)",
          "ts_rank(X, N, min_count = 1S)");

  private static final List<String> LONG_LOOKBACKS =
      List.of(
          "ts_mean(%s, 25, min_count = 1, scope = \"time_of_day\")",
          "ts_sum(%s, 300, min_count = 1)", "lag(restated(%s), 250)");

  private int repeatedCount;

  @Test
  void columnsEqualTheFullGraph() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      String expression =
          LONG_LOOKBACKS.get(seed % LONG_LOOKBACKS.size()).formatted(generateExpression(random, 3));
      assertEqualRows(expression, session -> SESSION_BAR_COUNT - (session % 9 == 0 ? 6 : 0), seed);
    }
    assertThat(repeatedCount).isZero();
  }

  /** A revised bar of a long session is read again only in the next long one. */
  @Test
  void columnIsEvaluatedAgainIfItNeedsAnExpiredRow() {
    for (int seed = 0; seed < 5; seed++) {
      assertEqualRows(
          LONG_LOOKBACKS.getFirst().formatted("ts_sum(last(ticks.x), 5, min_count = 1)"),
          session -> session % 15 == 0 ? SESSION_BAR_COUNT : SESSION_BAR_COUNT - 4,
          seed);
    }
    assertThat(repeatedCount).isPositive();
  }

  private void assertEqualRows(String expression, IntUnaryOperator barCounts, int seed) {
    var random = new SplittableRandom(seed);
    TestCatalog catalog = generateCatalog(barCounts, random);
    Plan flow =
        catalog.compileFlow(
            "input ticks\ncalendar TEST\nbar 1m\nwindow %dm\ndelay 0s\noutput y = %s"
                .formatted(List.of(1, 2, 3, 6).get(seed % 4), expression));
    Plan plan = flow.extractColumn(flow.getOutputs().getFirst().node(), 0);
    long first = plan.getSchedule().findWindowAtOrBefore(random.nextInt(20, 30) * DAY);
    long last = plan.getSchedule().getLastWindow();
    TestSegments segments = TestSegments.partitionRandomly(catalog, random);
    BarSource source = BlockBarSource.compute(plan, segments.getManifests(), segments, first, last);
    var full = new NodeGraph(plan, source);
    var expected =
        new ColumnBuilder(
            IntStream.range(0, source.getKeyCount())
                .mapToObj(source::getKey)
                .toArray(String[]::new),
            first,
            (int) (last - first + 1),
            0,
            false);
    for (long window = first; window <= last; window++) {
      full.advanceTo(plan.getSchedule().getLastBarOfWindow(window));
      expected.addRow(full.getRow(plan.getOutputs().getFirst().node()));
    }
    var windowCount = new AtomicInteger();

    BarBlock actual =
        ColumnComputer.computeBlock(
            new Column(
                plan.getFlowId(),
                Column.Purpose.SPLITTING,
                Fragment.of(plan, 1).withoutStages(),
                1,
                1),
            new ColumnRange(first, last, KeyBucket.ALL),
            source,
            windowCount::incrementAndGet);

    assertThat(actual.getMemory().mismatch(expected.build().getMemory()))
        .as("seed=%d: %s", seed, expression)
        .isEqualTo(-1);
    repeatedCount += windowCount.get() > last - first + 1 ? 1 : 0;
  }

  private static String generateExpression(SplittableRandom random, int depth) {
    if (depth == 0 || random.nextInt(8) == 0) {
      return random.nextBoolean() ? "last(ticks.x)" : "sum(ticks.x)";
    }
    return PLACEHOLDER
        .matcher(EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size())))
        .replaceAll(match ->
            Matcher.quoteReplacement(
                switch (match.group()) {
                  case "X" -> generateExpression(random, depth - 1);
                  case "N" -> Integer.toString(random.nextInt(2, 40));
                  default -> random.nextBoolean() ? ", scope = \"session\"" : "";
                }));
  }

  /** One record in eight is corrected or deleted up to three sessions later. */
  private static TestCatalog generateCatalog(IntUnaryOperator barCounts, SplittableRandom random) {
    long[] opens = IntStream.range(0, SESSION_COUNT).mapToLong(session -> session * DAY).toArray();
    long[] closes = new long[SESSION_COUNT];
    List<RecordVersion> versions = new ArrayList<>();
    for (int session = 0; session < SESSION_COUNT; session++) {
      closes[session] = opens[session] + barCounts.applyAsInt(session) * MINUTE;
      for (long time = opens[session] + MINUTE; time <= closes[session]; time += MINUTE) {
        for (int key = 0; key < KEY_COUNT; key++) {
          if (random.nextInt(5) > 0) {
            versions.add(createVersion(key, time, time, false, random));
          }
          if (random.nextInt(8) == 0) {
            long knownTime = time + random.nextInt(4) * DAY + random.nextInt(1, 5) * MINUTE;
            versions.add(createVersion(key, time, knownTime, random.nextInt(3) == 0, random));
          }
        }
      }
    }
    Schema schema = Schema.of(new Schema.Column("x", ColumnType.FLOAT64));
    return new TestCatalog(
        List.of(new TestDataset("ticks", schema, versions)),
        Map.of("TEST", new Calendar(opens, closes)));
  }

  private static RecordVersion createVersion(
      int key, long eventTime, long knownTime, boolean isDeleted, SplittableRandom random) {
    return new RecordVersion(
        "K" + key, eventTime, 0, knownTime, isDeleted, Map.of("x", random.nextDouble(1, 9)));
  }
}
