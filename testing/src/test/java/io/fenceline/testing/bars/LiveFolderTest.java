package io.fenceline.testing.bars;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.LiveFolder;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.bars.BarFollower.Cell;
import io.fenceline.testing.generator.TestSegments;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.TestDataset;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LiveFolderTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Schema.Column("size", ColumnType.INT64),
          new Schema.Column("price", ColumnType.FLOAT64));
  private static final Plan PLAN = compileOutput("lag(sum(trades.size), 2)");

  private int allocationCount;
  private final TestSegments segments = new TestSegments();
  private final LiveFolder folder = new LiveFolder(-3 * SECOND, segments, this::allocate);
  private final LiveBarSource source = folder.subscribe(PLAN, 0, Map.of());

  @Test
  void reusesTheMemoryOfRowsThatLeaveTheLookback() {
    for (long step = 1; step <= 300; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("on time", step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
        rows.addRow("long ago", 1 + row, step, step * SECOND, false).setLong(0, 1);
      }
      appendRows(rows, step);
    }

    assertThat(readCells(300).values()).containsExactly(2000.0, 2000.0, 2000.0);
    assertThat(allocationCount).isEqualTo(1);
  }

  @Test
  void revisesBarsAfterMoreChangesThanItTracks() {
    for (long step = 1; step <= 2; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = (int) step; row < 600_000 - step; row++) {
        rows.addRow("A", row, 0, step * SECOND, false).setLong(0, step);
      }
      appendRows(rows.addRow("B", 1, 0, step * SECOND, false).setLong(0, step), step);
    }

    assertThat(readCells(2))
        .isEqualTo(Map.of(new Cell("A", 1), 2 * 599_996.0 + 2, new Cell("B", 1), 2.0));
  }

  @Test
  void revisesALargeBarRightAfterAnotherStreamAddsAColumnToTheView() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 1; row <= 1000; row++) {
      rows.addRow("A", row, 0, SECOND, false).setLong(0, 1);
    }
    appendRows(rows, 1);
    segments.addSegment("trades", SegmentWriter.write(rows.build()));

    folder.subscribe(compileOutput("last(trades.price)"), 2, segments.getManifests());
    appendRows(new RecordBatchBuilder(SCHEMA).addRow("A", 500, 0, 2 * SECOND, true), 2);

    assertThat(readCells(2)).isEqualTo(Map.of(new Cell("A", 1), 999.0));
  }

  @Test
  void computesALateSubscribersPastStepsWithoutSegments() {
    appendRows(new RecordBatchBuilder(SCHEMA).addRow("A", 1, 0, 1, false).setLong(0, 5), 1);
    appendRows(
        new RecordBatchBuilder(SCHEMA).addRow("A", 1, 0, 3 * SECOND, false).setLong(0, 7), 3);

    assertThat(folder.hasLookback(PLAN, 2)).isTrue();
    assertThat(folder.hasLookback(compileOutput("last(trades.price)"), 2)).isFalse();
    LiveBarSource lateSource = folder.subscribe(PLAN, 2, Map.of());
    lateSource.acceptSteps();

    var follower = new BarFollower(PLAN, lateSource);
    assertThat(follower.readStep(2)).isEqualTo(Map.of(new Cell("A", 1), 5.0));
    assertThat(follower.readStep(3)).isEqualTo(Map.of(new Cell("A", 1), 7.0));
  }

  @Test
  void refusesToReadAStepBeyondTheFrontier() {
    appendRows(new RecordBatchBuilder(SCHEMA).addRow("A", 1, 0, 1, false).setLong(0, 1), 1);

    assertThatThrownBy(() -> readCells(2)).hasMessageContaining("step=2");
  }

  @Test
  void failsBeforeComputingAStepFromADamagedSegment() {
    EncodedSegment encoded =
        SegmentWriter.write(
            new RecordBatchBuilder(SCHEMA).addRow("A", 1, 0, 1, false).setLong(0, 1).build());
    Runnable verifier =
        () -> {
          throw new IllegalStateException("damaged");
        };
    folder.append(
        "trades",
        Segment.open(MemorySegment.ofArray(encoded.bytes()), encoded.statistics(), verifier));

    assertThatThrownBy(() -> folder.advanceTo(SECOND)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> readCells(1)).hasMessageContaining("not yet accepted");
  }

  private static Plan compileOutput(String expression) {
    return TestCatalog.of(new TestDataset("trades", SCHEMA, List.of()))
        .compileFlow("input trades\nbar 1s\noutput x = " + expression);
  }

  private void appendRows(RecordBatchBuilder rows, long step) {
    EncodedSegment encoded = SegmentWriter.write(rows.build());
    folder.append("trades", Segment.open(encoded.bytes(), encoded.statistics()));
    folder.advanceTo(step * SECOND);
    source.acceptSteps();
  }

  private Map<Cell, Double> readCells(long step) {
    return new BarFollower(PLAN, source).readStep(step);
  }

  private MemorySegment allocate(long byteCount, long byteAlignment) {
    allocationCount++;
    return MemorySegment.ofArray(new byte[(int) byteCount]);
  }
}
