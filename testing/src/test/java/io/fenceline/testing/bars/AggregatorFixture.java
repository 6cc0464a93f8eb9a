package io.fenceline.testing.bars;

import static io.fenceline.core.Times.SECOND;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.bars.BarFollower.Cell;
import io.fenceline.testing.generator.TestSegments;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.TestDataset;
import java.lang.foreign.SegmentAllocator;
import java.util.List;
import java.util.Map;

/**
 * An aggregator over the dataset "trades" with bars of one second, to which {@link #PLAN}
 * subscribes.
 */
final class AggregatorFixture {
  static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("size", ColumnType.INT64),
          new Schema.Column("price", ColumnType.FLOAT64));
  static final Plan PLAN = compileOutput("lag(sum(trades.size), 2)");

  final TestSegments segments = new TestSegments();
  final LiveAggregator aggregator;
  private final LiveBarSource source;

  AggregatorFixture(SegmentAllocator allocator) {
    aggregator = new LiveAggregator(-3 * SECOND, segments, allocator);
    source = aggregator.subscribe(PLAN, 0, Map.of());
  }

  static Plan compileOutput(String expression) {
    return compileStatements("output x = " + expression);
  }

  static Plan compileStatements(String statements) {
    return TestCatalog.of(new TestDataset("trades", SCHEMA, List.of()))
        .compileFlow("input trades\nbar 1s\n" + statements);
  }

  /** Returns a trade of the key "A" that becomes known at {@code step}. */
  static RecordBatchBuilder createTrade(long eventTime, long step, long size) {
    return new RecordBatchBuilder(SCHEMA)
        .addRow("A", eventTime, 0, step * SECOND, false)
        .setLong(0, size);
  }

  static Map<Cell, Double> readCells(Plan plan, LiveBarSource source, long step) {
    source.acceptSteps();
    return new BarFollower(plan, source).readStep(step);
  }

  Map<Cell, Double> readCells(long step) {
    return readCells(PLAN, source, step);
  }

  /**
   * Adds a segment to the manifest and the aggregator, and advances the aggregator through {@code
   * step}.
   */
  void appendRows(RecordBatchBuilder rows, long step) {
    EncodedSegment encoded = SegmentWriter.write(rows.build());
    segments.addSegment("trades", encoded);
    aggregator.append("trades", Segment.open(encoded.bytes(), encoded.statistics()));
    aggregator.advanceTo(step * SECOND);
  }
}
