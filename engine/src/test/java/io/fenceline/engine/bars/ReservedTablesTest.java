package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.WindowRows;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Folds keys whose loads are repeated after a reservation, between keys that need none. */
class ReservedTablesTest {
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
}
