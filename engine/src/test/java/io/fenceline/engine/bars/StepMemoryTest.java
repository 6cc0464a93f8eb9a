package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static io.fenceline.engine.bars.AggregatorFixture.compileOutput;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.bars.live.StepMemory;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StepMemoryTest {
  private static final int KEY_COUNT = 200;
  private static final int MAX_BYTE_COUNT = 100_000;
  private static final long WINDOW = 1000;

  private long reservedByteCount;

  @Test
  void holdsOnlyAPartOfALongLookback() {
    PrivateAggregator aggregator = createAggregator(false);

    assertThat(aggregator.getSource().getByteCount()).isLessThan(2L * MAX_BYTE_COUNT);
    assertThat(reservedByteCount).isZero();
    StepEvaluator evaluator = aggregator.createEvaluator(new StateCursor(), _ -> {});
    assertThat(evaluator.evaluateWindow(WINDOW).columns()[0]).containsExactly(900.0 * KEY_COUNT);
  }

  @Test
  void reservesTheRevisionsOfALookbackUntilTheyAreRead() {
    StepEvaluator evaluator = createAggregator(true).createEvaluator(new StateCursor(), _ -> {});

    assertThat(reservedByteCount).isGreaterThan(800L * KEY_COUNT * Double.BYTES);
    assertThat(evaluator.evaluateWindow(WINDOW).columns()[0]).containsExactly(911.0 * KEY_COUNT);
    evaluator.evaluateWindow(WINDOW + 1);
    assertThat(reservedByteCount).isZero();
  }

  private PrivateAggregator createAggregator(boolean hasRevisions) {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.addRow("K" + key, SECOND, 0, SECOND, false).setLong(0, 1);
      if (hasRevisions) {
        rows.addRow("K" + key, SECOND, 0, 990 * SECOND, false).setLong(0, 2);
      }
    }
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(rows.build()));
    var recording =
        Recording.of(segments.getManifests().get("trades"), Long.MAX_VALUE, Long.MIN_VALUE);
    return new PrivateAggregator(
        compileOutput("ts_sum(first_release(cs_sum(latest(trades.size, 1d))), 900)"),
        WINDOW,
        AggregatorContext.forCallingThread(segments, Arena.ofAuto()),
        Map.of("trades", recording),
        new StepMemory(MAX_BYTE_COUNT, byteCount -> reservedByteCount = byteCount));
  }
}
