package io.fenceline.engine.bars;

import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Busy keys, whose cells are folded in parts and ahead of time, against whole cells folded once.
 */
class CellPartsTest {
  private static final int STEP_COUNT = 8;
  private static final long SLOT_DURATION = 2 * MILLISECOND;

  private static final String OUTPUTS =
      """
      output a = lag(sum(trades.price), 4) + lag(max(trades.price), 4) + lag(first(trades.price), 4)
      output b = lag(latest(trades.price, 1h), 4) + lag(latest_age(trades.price, 1h), 4)
      output c = lag(sum(trades.size * previous(trades.price, 1h)), 4)
      output d = lag(mean(asof(trades.price, 30ms), where = trades.size > 2), 4)
      output e = lag(count(previous(previous(trades.price, 9ms), 1h)), 4)
      """;

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 96})
  void partsGiveTheCellsOfWholeFolds(int partRowCount) {
    Plan plan = AggregatorFixture.compileStatements(OUTPUTS);
    for (int seed = 0; seed < 8; seed++) {
      var random = new SplittableRandom(seed);
      PrivateAggregator parted = createAggregator(plan, partRowCount);
      PrivateAggregator whole = createAggregator(plan, 1 << 20);
      var ordinal = new AtomicLong();
      for (long time = 0; time < STEP_COUNT * SECOND; ) {
        long endTime = time + SLOT_DURATION * random.nextInt(1, 80);
        EncodedSegment rows = generateVersions(time, endTime, ordinal, random);
        for (PrivateAggregator each : List.of(parted, whole)) {
          each.getAggregator().append("trades", Segment.open(rows.bytes(), rows.statistics()));
        }
        parted.getAggregator().advanceTo(endTime);
        time = endTime;
      }
      whole.getAggregator().advanceTo(STEP_COUNT * SECOND);

      for (int index = 0; index < plan.getAggregates().size(); index++) {
        for (long step = 5; step <= STEP_COUNT; step++) {
          assertThat(readCells(parted.getSource(), index, step))
              .as("seed %d, aggregate %d, step %d", seed, index, step)
              .isEqualTo(readCells(whole.getSource(), index, step));
        }
      }
    }
  }

  /** Each slot has a record, and one in ten also revises or cancels an earlier one. */
  private static EncodedSegment generateVersions(
      long fromTime, long toTime, AtomicLong ordinal, SplittableRandom random) {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (long slot = fromTime / SLOT_DURATION + 1; slot <= toTime / SLOT_DURATION; slot++) {
      long revisedSlot = slot - (long) Math.pow((double) slot, random.nextDouble());
      for (long id : random.nextInt(10) == 0 ? List.of(slot, revisedSlot) : List.of(slot)) {
        // Pairs of records share an event time, and the prices have long gaps.
        boolean hasPrice = id / 60 % 3 > 0 || random.nextInt(40) == 0;
        rows.addRow(
                "A",
                id / 2 * 2 * SLOT_DURATION,
                id,
                slot * SLOT_DURATION,
                id < slot && random.nextBoolean())
            .setOrdinal(ordinal.getAndIncrement())
            .setLong(0, random.nextInt(10));
        if (hasPrice) {
          rows.setDouble(1, random.nextInt(10_000) / 100.0);
        }
      }
    }
    return SegmentWriter.write(rows.build());
  }

  private static PrivateAggregator createAggregator(Plan plan, int partRowCount) {
    var context =
        new AggregatorContext(
            new AggregatorKeys(KeyPartition.ALL),
            new TestSegments(),
            Arena.ofAuto(),
            AggregatorContext.createTaskRunner(Runnable::run),
            1,
            SECOND,
            partRowCount,
            HeapReserver.UNLIMITED);
    return new PrivateAggregator(plan, 1, context, Map.of());
  }

  private static List<Double> readCells(LiveBarSource source, int aggregateIndex, long step) {
    double[][] rows = new double[5][1];
    source.readRestatedBars(aggregateIndex, step - 4, step, rows);
    return Arrays.stream(rows).map(row -> row[0]).toList();
  }
}
