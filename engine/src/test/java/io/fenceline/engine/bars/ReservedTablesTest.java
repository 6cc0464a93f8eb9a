package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folds keys whose loads are repeated after a reservation, between keys that need none. */
class ReservedTablesTest {
  private static final int JOIN_COUNT = 150;

  private static final int[] ROW_COUNTS = {3, 60_000, 5, 200_000, 110_000, 7};

  /** Step 2 corrects every size from 1 to 2. Each key's value is linear in its row count. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sum(trades.size)                                   | 2 | 0
          sum(trades.size + previous(trades.size, 1s))       | 4 | -4
          latest(trades.size, 1h, where = trades.price == 1) | 0 | 2
          """)
  void foldsCorrectionsOfBusyKeys(String aggregate, double slope, double intercept) {
    Plan plan = AggregatorFixture.compileOutput("lag(%s, 1)".formatted(aggregate));
    var fixture = new AggregatorFixture(plan, Arena.ofAuto());
    for (int step = 1; step <= 2; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int key = 0; key < ROW_COUNTS.length; key++) {
        for (int row = 1; row <= ROW_COUNTS[key]; row++) {
          rows.addRow("K" + key, row, 0, step * SECOND, false).setLong(0, step).setDouble(1, row);
        }
      }
      fixture.appendRows(rows, step);
    }
    BarSource blocks =
        BlockBarSource.compute(plan, fixture.segments.getManifests(), fixture.segments, 2, 2);

    for (BarSource source : List.of(blocks, fixture.source)) {
      Map<String, double[]> values =
          WindowRows.fromResult(new Evaluator(plan, source).evaluateWindow(2)).rows();
      for (int key = 0; key < ROW_COUNTS.length; key++) {
        assertThat(values.get("K" + key)).containsExactly(slope * ROW_COUNTS[key] + intercept);
      }
    }
  }

  /** Each large load allocates its rows, so the allocated bytes measure the loads. */
  @Test
  void revisesARareLatestWithoutASearchForEachPart() {
    Plan plan =
        AggregatorFixture.compileOutput("lag(latest(trades.size, 1h, where = trades.size > 1), 1)");
    var fixture = new AggregatorFixture(plan, Arena.ofAuto());
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= 100_000; row++) {
      rows.addRow("A", row, 0, SECOND, false).setLong(0, row == 1 ? 5 : 1);
    }
    fixture.appendRows(rows, 1);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();

    fixture.appendRows(AggregatorFixture.createTrade(2, 2, 7), 2);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(300 << 20);
    assertThat(new Evaluator(plan, fixture.source).evaluateWindow(2).columns()[0])
        .containsExactly(7);
  }

  /** Each correction adds a version of every trade, and no table can have all 18 million. */
  @ParameterizedTest
  @CsvSource({"sum(%s), 150000", "'latest(%s, 1h)', 1"})
  void foldsAJoinToAnOftenCorrectedRecordInRangesOfSteps(String aggregateFormat, double factor) {
    int stepCount = 120;
    String aggregate = aggregateFormat.formatted("trades.size * asof(rates.size, 1h)");
    Plan plan =
        TestCatalog.of(
                new TestDataset("trades", SCHEMA, List.of()),
                new TestDataset("rates", SCHEMA, List.of()))
            .compileFlow(
                "input trades\ninput rates\nbar 1s\noutput x = lag(%s, %d)"
                    .formatted(aggregate, stepCount));
    var trades = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= 150_000; row++) {
      trades.addRow("A", row, 0, row, false).setLong(0, 1);
    }
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(trades.build()));
    for (int step = 1; step <= stepCount; step++) {
      // Step 5 repeats the rate of step 4.
      var rate = AggregatorFixture.createTrade(1, step, step == 5 ? 4 : step);
      segments.addSegment("rates", SegmentWriter.write(rate.build()));
    }

    var follower =
        new BarFollower(
            plan, BlockBarSource.compute(plan, segments.getManifests(), segments, 1, stepCount));

    for (int step = 1; step <= stepCount; step++) {
      assertThat(follower.readStep(step))
          .containsEntry(new BarFollower.Cell("A", 1), factor * (step == 5 ? 4 : step));
    }
  }

  /** The joins would exceed the budget if they were as long as the quotes. */
  @Test
  void reservesJoinsForTheRowsOfTheirOwnInput() {
    assertThat(evaluateJoins("asof(quotes.size, %ds)", 300_000)).containsExactly(12);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "asof(quotes.size + %d, 1s)",
        "previous(asof(quotes.size * 2, 1s), %ds)",
        "previous(asof(previous(quotes.size, 1s), 1s), %ds)"
      })
  void reservesComputedValuesForTheRowsOfTheJoinedInput(String joinFormat) {
    int quoteCount = (int) (0.55 * Runtime.getRuntime().maxMemory() / JOIN_COUNT / Double.BYTES);

    assertThatThrownBy(() -> evaluateJoins(joinFormat, quoteCount))
        .isInstanceOfSatisfying(
            FencelineException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  /** Each join's terms fit the limit for unchunked evaluation, but those of all joins do not. */
  @Test
  void allocatesOneFullLengthArrayForEachComputedValue() {
    int quoteCount = 100_000;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();

    double[] values = evaluateJoins("asof(floor(abs(quotes.size + %d)), 1s)", quoteCount);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount)
        .isLessThan(3L * JOIN_COUNT * quoteCount * Double.BYTES);
    assertThat(values).containsExactly(13);
  }

  private static double[] evaluateJoins(String joinFormat, int quoteCount) {
    String terms =
        IntStream.rangeClosed(1, JOIN_COUNT)
            .mapToObj(joinFormat::formatted)
            .collect(Collectors.joining(", "));
    Plan plan =
        TestCatalog.of(
                new TestDataset("trades", SCHEMA, List.of()),
                new TestDataset("quotes", SCHEMA, List.of()))
            .compileFlow(
                "input trades\ninput quotes\nbar 1s\noutput x = sum(trades.size + coalesce(%s))"
                    .formatted(terms));
    var quotes = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= quoteCount; row++) {
      quotes.addRow("A", row, 0, row, false).setLong(0, 1);
    }
    var segments = new TestSegments();
    segments.addSegment("quotes", SegmentWriter.write(quotes.build()));
    segments.addSegment(
        "quotes", SegmentWriter.write(AggregatorFixture.createTrade(50, 1, 2).build()));
    segments.addSegment(
        "trades", SegmentWriter.write(AggregatorFixture.createTrade(50, 1, 10).build()));

    BarSource blocks = BlockBarSource.compute(plan, segments.getManifests(), segments, 1, 1);

    return new Evaluator(plan, blocks).evaluateWindow(1).columns()[0];
  }
}
