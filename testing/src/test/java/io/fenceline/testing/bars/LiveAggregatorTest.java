package io.fenceline.testing.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.testing.bars.AggregatorFixture.PLAN;
import static io.fenceline.testing.bars.AggregatorFixture.SCHEMA;
import static io.fenceline.testing.bars.AggregatorFixture.compileOutput;
import static io.fenceline.testing.bars.AggregatorFixture.createTrade;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveAggregatorTest {
  private int allocationCount;
  private final AggregatorFixture fixture = new AggregatorFixture(this::allocate);
  private final LiveAggregator aggregator = fixture.aggregator;

  @Test
  void reusesTheMemoryOfRowsThatLeaveTheLookback() {
    for (long step = 1; step <= 300; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("on time", step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
        rows.addRow("long ago", 1 + row, step, step * SECOND, false).setLong(0, 1);
      }
      fixture.appendRows(rows, step);
    }

    assertThat(fixture.readCells(300).values()).containsExactly(2000.0, 2000.0, 2000.0);
    assertThat(allocationCount).isEqualTo(1);
  }

  @Test
  void reusesTheMemoryOfKeysThatGetNoMoreRows() {
    for (long step = 1; step <= 100; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("K" + step, step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
      }
      fixture.appendRows(rows, step);
    }

    assertThat(fixture.readCells(100).values()).containsExactly(2000.0, 2000.0, 2000.0);
    assertThat(allocationCount).isEqualTo(1);
  }

  /** With padding, the rows that arrive during the load exceed the limit of its backlog. */
  @ParameterizedTest
  @CsvSource({"0, 1", "600, 2"})
  void advancesAndAdmitsSubscribersWhileAnotherOneLoadsANewColumn(
      int paddingRowCount, int expectedManifestCount) {
    fixture.appendRows(createTrade(1, 1, 5).setDouble(1, 10), 1);
    Plan plan = compileOutput("lag(sum(trades.price), 2)");
    var manifestCount = new AtomicInteger();
    Runnable concurrentWork =
        () -> {
          fixture.appendRows(createTrade(2, 2, 7).setDouble(1, 20), 2);
          fixture.appendRows(createPadding(paddingRowCount, 3), 3);
          LiveBarSource lateSource = aggregator.subscribe(PLAN, 3, Map.of());
          assertThat(fixture.readCells(3))
              .isEqualTo(Map.of(new Cell("A", 1), 12.0))
              .isEqualTo(AggregatorFixture.readCells(PLAN, lateSource, 3));
        };

    LiveBarSource source =
        aggregator.subscribe(
            plan,
            1,
            _ -> {
              if (manifestCount.incrementAndGet() == 1) {
                assertThat(CompletableFuture.runAsync(concurrentWork))
                    .succeedsWithin(Duration.ofMinutes(2));
              }
              return fixture.segments.getManifests();
            });

    assertThat(manifestCount).hasValue(expectedManifestCount);
    assertThat(AggregatorFixture.readCells(plan, source, 1))
        .isEqualTo(Map.of(new Cell("A", 1), 10.0));
    assertThat(AggregatorFixture.readCells(plan, source, 3))
        .isEqualTo(Map.of(new Cell("A", 1), 30.0));
  }

  @Test
  void keepsItsSubscribersWhenALoadFails() {
    fixture.appendRows(createTrade(1, 1, 5), 1);

    assertThatThrownBy(() ->
            aggregator.subscribe(
                compileOutput("last(trades.price)"),
                1,
                _ -> {
                  throw new IllegalStateException("no manifest");
                }))
        .hasMessage("no manifest");
    fixture.appendRows(createTrade(2, 2, 7), 2);

    assertThat(fixture.readCells(2)).isEqualTo(Map.of(new Cell("A", 1), 12.0));
  }

  @Test
  void revisesBarsAfterMoreChangesThanItTracks() {
    Plan plan = compileOutput("lag(latest(trades.size, 10d), 1)");
    LiveBarSource source = aggregator.subscribe(plan, 2, Map.of());
    aggregator.advanceTo(SECOND);
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int age = 1; age <= 600_000; age++) {
      rows.addRow("A", -age * SECOND, 0, 2 * SECOND, false).setLong(0, age);
    }
    fixture.appendRows(rows.addRow("B", 1, 0, 2 * SECOND, false).setLong(0, 7), 2);

    assertThat(AggregatorFixture.readCells(plan, source, 2))
        .containsEntry(new Cell("A", 1), 1.0)
        .containsEntry(new Cell("B", 1), 7.0);
  }

  @Test
  void revisesABarWhoseRecordsAllChange() {
    for (long step = 1; step <= 2; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = (int) step; row < 600_000 - step; row++) {
        rows.addRow("A", row, 0, step * SECOND, false).setLong(0, step);
      }
      fixture.appendRows(rows.addRow("B", 1, 0, step * SECOND, false).setLong(0, step), step);
    }

    assertThat(fixture.readCells(2))
        .isEqualTo(Map.of(new Cell("A", 1), 2 * 599_996.0 + 2, new Cell("B", 1), 2.0));
  }

  @Test
  void revisesALargeBarRightAfterAnotherStreamAddsAColumnToTheView() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= 1000; row++) {
      rows.addRow("A", row, 0, SECOND, false).setLong(0, 1);
    }
    fixture.appendRows(rows, 1);

    aggregator.subscribe(compileOutput("last(trades.price)"), 2, fixture.segments.getManifests());
    fixture.appendRows(new RecordBatchBuilder(SCHEMA).addRow("A", 500, 0, 2 * SECOND, true), 2);

    assertThat(fixture.readCells(2)).isEqualTo(Map.of(new Cell("A", 1), 999.0));
  }

  @Test
  void computesALateSubscribersPastStepsWithoutSegments() {
    fixture.appendRows(createTrade(1, 1, 5), 1);
    fixture.appendRows(createTrade(1, 3, 7), 3);

    assertThat(aggregator.hasLookback(PLAN, 2)).isTrue();
    assertThat(aggregator.hasLookback(compileOutput("last(trades.price)"), 2)).isFalse();
    LiveBarSource lateSource = aggregator.subscribe(PLAN, 2, Map.of());
    lateSource.acceptSteps();

    var follower = new BarFollower(PLAN, lateSource);
    assertThat(follower.readStep(2)).isEqualTo(Map.of(new Cell("A", 1), 5.0));
    assertThat(follower.readStep(3)).isEqualTo(Map.of(new Cell("A", 1), 7.0));
  }

  @Test
  void refusesToReadAStepBeyondTheFrontier() {
    fixture.appendRows(createTrade(1, 1, 1), 1);

    assertThatThrownBy(() -> fixture.readCells(2)).hasMessageContaining("step=2");
  }

  @Test
  void failsBeforeComputingAStepFromADamagedSegment() {
    EncodedSegment encoded = SegmentWriter.write(createTrade(1, 1, 1).build());
    Runnable verifier =
        () -> {
          throw new IllegalStateException("damaged");
        };
    aggregator.append(
        "trades",
        Segment.open(MemorySegment.ofArray(encoded.bytes()), encoded.statistics(), verifier));

    assertThatThrownBy(() -> aggregator.advanceTo(SECOND)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> fixture.readCells(1)).hasMessageContaining("not yet accepted");
  }

  /** Returns one row without values, and {@code rowCount} rows of 60 KB that no flow reads. */
  private static RecordBatchBuilder createPadding(int rowCount, long step) {
    var rows = new RecordBatchBuilder(Schema.of(new Schema.Column("note", ColumnType.STRING)));
    rows.addRow("B", 1, -1, step * SECOND, false);
    for (int row = 0; row < rowCount; row++) {
      rows.addRow("B", 1, row, step * SECOND, false).setString(0, row + "x".repeat(60_000));
    }
    return rows;
  }

  private MemorySegment allocate(long byteCount, long byteAlignment) {
    allocationCount++;
    return MemorySegment.ofArray(new byte[(int) byteCount]);
  }
}
