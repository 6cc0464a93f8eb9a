package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.BarFollower.Cell;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.SegmentAllocator;
import java.util.List;
import java.util.Map;

/** An aggregator for one plan over the dataset "trades", with bars of one second. */
final class AggregatorFixture {
  static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("size", ColumnType.INT64),
          new Schema.Column("price", ColumnType.FLOAT64));

  final TestSegments segments = new TestSegments();
  final LiveAggregator aggregator;
  final LiveBarSource source;
  private final Plan plan;

  /** Starts as of time 0. */
  AggregatorFixture(Plan plan, SegmentAllocator allocator) {
    this.plan = plan;
    var context = AggregatorContext.forCallingThread(segments, allocator);
    var privateAggregator = new PrivateAggregator(plan, 1, context, Map.of());
    aggregator = privateAggregator.getAggregator();
    source = privateAggregator.getSource();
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

  Map<Cell, Double> readCells(long step) {
    return new BarFollower(plan, source).readStep(step);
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
