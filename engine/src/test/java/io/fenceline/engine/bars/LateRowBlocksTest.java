package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each second's batch has that second's row, and late rows of the seconds 100 and 250. */
class LateRowBlocksTest {
  private final TestSegments segments = new TestSegments();

  @Test
  void lateRowsBeyondTheLookbackKeepTheBlocksIds() {
    Plan plan = AggregatorFixture.compileOutput("ts_sum(sum(trades.size), 5)");
    appendBatches(1, 300);
    List<ContentHash> ids = listBlockIds(plan);

    appendBatches(301, 320);

    assertThat(listBlockIds(plan)).hasSize(2).isEqualTo(ids);
  }

  @Test
  void lateRowsWithinTheLookbackReviseTheWindowsThatReadThem() {
    Plan plan = AggregatorFixture.compileOutput("ts_sum(sum(trades.size), 30)");
    appendBatches(1, 300);

    var evaluator =
        new Evaluator(
            plan, BlockBarSource.compute(plan, segments.getManifests(), segments, 251, 290));

    for (int window = 251; window <= 290; window++) {
      assertThat(evaluator.evaluateWindow(window).columns()[0])
          .containsExactly(30 + (window < 280 ? window - 250 : 0));
    }
  }

  private List<ContentHash> listBlockIds(Plan plan) {
    return BarBlockPlanner.planGroups(plan, segments.getManifests(), 10, 256).stream()
        .map(group -> group.getBlockId(group.aggregates().getFirst()))
        .toList();
  }

  private void appendBatches(long firstSecond, long lastSecond) {
    for (long second = firstSecond; second <= lastSecond; second++) {
      var rows = new RecordBatchBuilder(AggregatorFixture.SCHEMA);
      rows.addRow("A", second * SECOND, second, second * SECOND, false).setLong(0, 1);
      for (long late = 100; late < second; late += 150) {
        rows.addRow("A", late * SECOND, second, second * SECOND, false).setLong(0, 1);
      }
      segments.addSegment("trades", SegmentWriter.write(rows.build()));
    }
  }
}
