package io.fenceline.benchmarks.bars;

import static io.fenceline.benchmarks.bars.AggregateSet.LOOKBACK_BARS;
import static io.fenceline.benchmarks.bars.TickShape.START_TIME;
import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.ingest.market.MarketDataset;
import io.fenceline.ingest.market.MarketGenerator;
import io.fenceline.ingest.market.MarketOptions;
import io.fenceline.testing.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Times the live aggregator over a recording of 150,000 trades a second in batches of 10 ms, and
 * checks the last lookback against blocks. Arguments: the recording's length in seconds, the bar
 * duration, then one or more {@link AggregateSet}s. {@code -Dfenceline.mappedDirectory} keeps the
 * records in mapped files there.
 */
public final class LiveAggregatorBenchmark {
  private static final long BATCH_INTERVAL = 10 * Times.MILLISECOND;
  private static final String DATASET = AggregateSet.TRADES.name();

  private final long endTime;
  private final TestSegments segments = new TestSegments();
  private long allocatedBytes;

  private LiveAggregatorBenchmark(long duration) {
    endTime = START_TIME + duration;
    var market = new MarketGenerator(new MarketOptions(1, 8000, 150_000, 0, START_TIME, duration));
    long rowCount = 0;
    for (long time = START_TIME + BATCH_INTERVAL / 2; time < endTime; time += BATCH_INTERVAL) {
      RecordBatch batch = market.generateThrough(time).get(MarketDataset.TRADES);
      if (batch != null) {
        EncodedSegment encoded = SegmentWriter.writeFeedBatch(batch);
        var stamped = encoded.statistics().shiftOrdinals(rowCount).withKnownTime(time);
        segments.addSegment(DATASET, encoded.withStatistics(stamped));
        rowCount += batch.rowCount();
      }
    }
  }

  public static void main(String[] arguments) {
    var benchmark = new LiveAggregatorBenchmark(Long.parseLong(arguments[0]) * Times.SECOND);
    for (int index = 2; index < arguments.length; index++) {
      System.out.print(arguments[index] + ": ");
      benchmark.replay(AggregateSet.valueOf(arguments[index]).compileFlow(arguments[1]));
    }
  }

  private void replay(Plan plan) {
    long firstStep = plan.getSchedule().findBar(START_TIME) + 1;
    long lastStep = plan.getSchedule().findWindowAtOrBefore(endTime);
    allocatedBytes = 0;
    var aggregator =
        new LiveAggregator(
            LiveAggregator.findStartTime(plan.getSchedule(), firstStep), segments, this::allocate);
    LiveBarSource source = aggregator.subscribe(plan, firstStep, Map.of());
    requireNonNull(segments.getManifests().get(DATASET))
        .forEach(each -> aggregator.append(DATASET, each));
    double[] closeMillis = new double[(int) (lastStep - firstStep + 1)];
    long start = System.nanoTime();
    for (long step = firstStep; step <= lastStep; step++) {
      long asOfTime = plan.getSchedule().getAsOfTime(step);
      while (aggregator.getTime() < asOfTime - BATCH_INTERVAL) {
        aggregator.advanceTo(Math.max(START_TIME, aggregator.getTime() + BATCH_INTERVAL));
      }
      long closeStart = System.nanoTime();
      aggregator.advanceTo(asOfTime);
      source.acceptSteps();
      closeMillis[(int) (step - firstStep)] = (System.nanoTime() - closeStart) / 1e6;
      source.releaseSteps(step - LOOKBACK_BARS - 1);
    }
    double speed = (double) (endTime - START_TIME) / (System.nanoTime() - start);
    Arrays.sort(closeMillis);
    System.out.printf(
        "%.0fx real time; closing a step: median %.1f ms, maximum %.1f ms; view %d MB%n",
        speed,
        closeMillis[closeMillis.length / 2],
        closeMillis[closeMillis.length - 1],
        allocatedBytes / 1_000_000);
    long joinStart = System.nanoTime();
    LiveBarSource joined = aggregator.subscribe(plan, lastStep, Map.of());
    joined.acceptSteps();
    System.out.printf("Joining the aggregator: %.0f ms%n", (System.nanoTime() - joinStart) / 1e6);
    var blocks =
        BlockBarSource.compute(plan, segments.getManifests(), segments, lastStep, lastStep);
    Map<Cell, Double> expected = listCells(plan, blocks, lastStep);
    if (!listCells(plan, source, lastStep).equals(expected)
        || !listCells(plan, joined, lastStep).equals(expected)) {
      throw new IllegalStateException("Live bars differ from blocks at step " + lastStep);
    }
  }

  private MemorySegment allocate(long byteCount, long byteAlignment) {
    allocatedBytes += byteCount;
    String directory = System.getProperty("fenceline.mappedDirectory");
    SegmentAllocator allocator =
        directory == null ? Arena.ofAuto() : new ScratchMemory(Path.of(directory));
    return allocator.allocate(byteCount, byteAlignment);
  }

  private record Cell(int aggregateIndex, int barOffset, String key) {}

  private static Map<Cell, Double> listCells(Plan plan, BarSource source, long step) {
    Map<Cell, Double> cells = new HashMap<>();
    double[][] rows = new double[LOOKBACK_BARS + 1][source.getKeyCount()];
    for (int index = 0; index < plan.getAggregates().size(); index++) {
      source.readRestatedBars(index, step - LOOKBACK_BARS, step, rows);
      for (int offset = 0; offset < rows.length; offset++) {
        for (int slot = 0; slot < source.getKeyCount(); slot++) {
          cells.put(new Cell(index, offset, source.getKey(slot)), rows[offset][slot]);
        }
      }
    }
    cells.values().removeIf(value -> value.isNaN());
    return cells;
  }
}
