package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs flows that would need gigabytes if each aggregate and term had full-size buffers. */
class WideFlowTest {
  private static final int BUSY_ROW_COUNT = 150_000;

  @Test
  void foldsManyAggregatesOfABusyKey() {
    Plan plan = compileOutputs(1000, index -> "lag(sum(trades.size + %d), 1)".formatted(index));

    double[] expected =
        IntStream.range(0, 1000)
            .mapToDouble(index -> 100 + BUSY_ROW_COUNT * (2.0 + index))
            .toArray();
    assertBusyKeyResult(plan, expected);
  }

  @Test
  void foldsALongExpressionWithAJoinOfABusyKey() {
    String arguments =
        IntStream.range(0, 300)
            .mapToObj(index -> "trades.price + " + index)
            .collect(Collectors.joining(", "));
    Plan plan =
        AggregatorFixture.compileOutput(
            "lag(sum(coalesce(%s, trades.size + previous(trades.size, 1s))), 1)"
                .formatted(arguments));

    // Every size counts twice, except the first, which is 1, and the last, which is 0.
    assertBusyKeyResult(plan, 2 * (100 + 2.0 * BUSY_ROW_COUNT) - 1);
  }

  @Test
  void refusesAnAggregateWhoseJoinsExceedHalfTheHeap() {
    String arguments =
        IntStream.rangeClosed(1, 400)
            .mapToObj("previous(trades.size, %ds)"::formatted)
            .collect(Collectors.joining(", "));
    Plan plan = AggregatorFixture.compileOutput("sum(coalesce(%s))".formatted(arguments));
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(createBusyKey().build()));

    assertThatThrownBy(() -> BlockBarSource.compute(plan, segments.getManifests(), segments, 1, 1))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void boundsTheBlocksOfManyAggregatesBesideOneLongLookback() {
    int keyCount = 1000;
    var rows = new RecordBatchBuilder(SCHEMA);
    for (long bar = 1; bar <= 512; bar++) {
      for (int key = 0; key < keyCount; key++) {
        rows.addRow("K" + key, bar * SECOND, 0, bar * SECOND, false).setLong(0, bar);
      }
    }
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(rows.build()));
    Plan plan =
        compileOutputs(
            300, index -> "lag(last(trades.size + %d), %d)".formatted(index, index == 0 ? 400 : 1));

    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(plan, segments.getManifests(), 449, 449);
    List<List<BarBlock>> blocks =
        groups.stream().map(group -> BarBlockComputer.computeBlocks(group, segments)).toList();

    assertThat(blocks.stream().flatMap(List::stream).mapToLong(BarBlock::getByteCount).sum())
        .isLessThan(128 << 20);
    double[] expected =
        IntStream.range(0, 300).mapToDouble(index -> index == 0 ? 49 : 448 + index).toArray();
    assertThat(evaluateWindow(plan, new BlockBarSource(plan, groups, blocks), 449).values())
        .hasSize(keyCount)
        .allSatisfy(row -> assertThat(row).isEqualTo(expected));
  }

  /** Returns rows of bar 1 that have no price, and sizes with a mean of 2. */
  private static RecordBatchBuilder createBusyKey() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= BUSY_ROW_COUNT; row++) {
      rows.addRow("A", row, 0, SECOND, false).setLong(0, row % 5);
    }
    return rows;
  }

  /** Checks window 2 of the busy key in batch and live, after one size has grown by 100. */
  private static void assertBusyKeyResult(Plan plan, double... expected) {
    var fixture = new AggregatorFixture(plan, Arena.ofAuto());
    fixture.appendRows(createBusyKey(), 1);
    fixture.appendRows(AggregatorFixture.createTrade(50_000, 2, 100), 2);

    TestSegments segments = fixture.segments;
    BarSource blocks = BlockBarSource.compute(plan, segments.getManifests(), segments, 2, 2);

    assertThat(evaluateWindow(plan, blocks, 2).get("A")).isEqualTo(expected);
    assertThat(evaluateWindow(plan, fixture.source, 2).get("A")).isEqualTo(expected);
  }

  private static Map<String, double[]> evaluateWindow(Plan plan, BarSource source, long window) {
    return WindowRows.fromResult(new Evaluator(plan, source).evaluateWindow(window)).rows();
  }

  private static Plan compileOutputs(int count, IntFunction<String> expressions) {
    return AggregatorFixture.compileStatements(
        IntStream.range(0, count)
            .mapToObj(index -> "output x%d = %s\n".formatted(index, expressions.apply(index)))
            .collect(Collectors.joining()));
  }
}
