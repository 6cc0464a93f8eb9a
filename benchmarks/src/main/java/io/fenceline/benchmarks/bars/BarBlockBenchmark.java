package io.fenceline.benchmarks.bars;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.market.MarketOptions;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.ReferenceEvaluator;
import io.fenceline.reference.generator.TestSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Times the segment writer and stage 1 on one thread, and checks one key against the reference
 * evaluator. Arguments: a {@link TickShape}, then one or more {@link AggregateSet}s.
 */
public final class BarBlockBenchmark {
  private static final int REPEAT_COUNT = 6;
  private static final int CHECKED_WINDOW_COUNT = 50;
  private static final int CHECKED_SLOT = 13;
  private static final String CHECKED_KEY = MarketOptions.getSymbol(CHECKED_SLOT);

  private final TickShape shape;
  private final TestSegments segments = new TestSegments();
  private final List<RecordVersion> checkedVersions = new ArrayList<>();

  private BarBlockBenchmark(TickShape shape) {
    this.shape = shape;
  }

  public static void main(String[] arguments) {
    var benchmark = new BarBlockBenchmark(TickShape.valueOf(arguments[0]));
    benchmark.writeSegments();
    for (int index = 1; index < arguments.length; index++) {
      benchmark.computeBlocks(AggregateSet.valueOf(arguments[index]));
    }
  }

  private void writeSegments() {
    long nanos = 0;
    long byteCount = 0;
    for (int index = 0; index < shape.partitionCount; index++) {
      RecordBatch batch = shape.generatePartition(index);
      long start = System.nanoTime();
      EncodedSegment segment = SegmentWriter.write(batch);
      nanos += System.nanoTime() - start;
      byteCount += segment.bytes().length;
      segments.addSegment(AggregateSet.TRADES.name(), segment);
      collectCheckedVersions(batch);
    }
    double rowCount = (double) shape.partitionCount * TickShape.PARTITION_ROW_COUNT;
    System.out.printf(
        "%s: wrote %.1f million rows/s, %.1f bytes a row%n",
        shape, rowCount * 1e3 / nanos, byteCount / rowCount);
  }

  private void collectCheckedVersions(RecordBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      if (batch.getKey(row).equals(CHECKED_KEY)) {
        double price = Double.longBitsToDouble(batch.columns().get(0).values()[row]);
        double size = (double) batch.columns().get(1).values()[row];
        checkedVersions.add(
            new RecordVersion(
                CHECKED_KEY,
                batch.eventTimes()[row],
                batch.recordIds()[row],
                batch.knownTimes()[row],
                batch.deleted()[row],
                Map.of("price", price, "size", size)));
      }
    }
  }

  private void computeBlocks(AggregateSet aggregates) {
    Plan plan = aggregates.compileFlow(shape.barDuration);
    long first = plan.getSchedule().findBar(TickShape.START_TIME) + AggregateSet.LOOKBACK_BARS;
    long last = plan.getSchedule().findBar(TickShape.START_TIME + shape.duration);
    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(plan, segments.getManifests(), first, last);
    List<List<BarBlock>> blocks = new ArrayList<>();
    System.out.printf("%s %s: seconds", shape, aggregates);
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      blocks.clear();
      long start = System.nanoTime();
      groups.forEach(group -> blocks.add(BarBlockComputer.computeBlocks(group, segments)));
      System.out.printf(" %.3f", (System.nanoTime() - start) / 1e9);
    }
    long byteCount = blocks.stream().flatMap(List::stream).mapToLong(BarBlock::getByteCount).sum();
    System.out.printf("; %d groups, %d MB of blocks%n", groups.size(), byteCount / 1_000_000);
    var source = new BlockBarSource(plan, groups, blocks);
    var reference =
        new ReferenceEvaluator(plan, List.of(AggregateSet.TRADES.withVersions(checkedVersions)));
    for (long step = first; step <= last; step += 1 + (last - first) / CHECKED_WINDOW_COUNT) {
      double[] row = reference.evaluateWindow(step).rows().get(CHECKED_KEY);
      checkStep(plan, source, step, index -> row == null ? Double.NaN : row[index]);
    }
  }

  private static void checkStep(
      Plan plan, BarSource source, long step, IntToDoubleFunction expectedValues) {
    double[][] rows = new double[1][source.getKeyCount()];
    for (int index = 0; index < plan.getAggregates().size(); index++) {
      source.readRestatedBars(index, step - AggregateSet.LOOKBACK_BARS, step, rows);
      double actual = rows[0][CHECKED_SLOT];
      double expected = expectedValues.applyAsDouble(index);
      if (Double.isNaN(actual) != Double.isNaN(expected)
          || Math.abs(actual - expected) > 1e-9 * expected) {
        throw new IllegalStateException(
            "Aggregate %d at step %d is %s, expected %s".formatted(index, step, actual, expected));
      }
    }
  }
}
