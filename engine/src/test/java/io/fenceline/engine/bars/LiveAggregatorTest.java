package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static io.fenceline.engine.bars.AggregatorFixture.compileOutput;
import static io.fenceline.engine.bars.AggregatorFixture.createTrade;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.BarFollower.Cell;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.graph.NodeGraph;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.UpstreamBinding;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LiveAggregatorTest {
  private static final String SUM = "lag(sum(trades.size), 2)";

  /** The first slab grows to this size, for one field. */
  private static final int FULL_SLAB_BYTE_COUNT = 1 << 20;

  private int fullSlabCount;

  @Test
  void reusesTheMemoryOfRowsThatLeaveTheLookback() {
    AggregatorFixture fixture = createFixture(SUM);
    for (long step = 1; step <= 300; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("on time", step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
        rows.addRow("long ago", 1 + row, step, step * SECOND, false).setLong(0, 1);
      }
      fixture.appendRows(rows, step);
    }

    assertThat(fixture.readCells(300).values()).containsExactly(2000.0, 2000.0, 2000.0);
    assertThat(fullSlabCount).isLessThanOrEqualTo(1);
  }

  @Test
  void reusesTheMemoryOfKeysThatGetNoMoreRows() {
    AggregatorFixture fixture = createFixture(SUM);
    for (long step = 1; step <= 100; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("K" + step, step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
      }
      fixture.appendRows(rows, step);
    }

    assertThat(fixture.readCells(100).values()).containsExactly(2000.0, 2000.0, 2000.0);
    assertThat(fullSlabCount).isLessThanOrEqualTo(1);
  }

  @Test
  void keepsOnlyTheWindowsOfAnInputFlowThatLatestReads() {
    var upstream =
        new UpstreamBinding(
            "alice:f@1",
            null,
            "run",
            null,
            null,
            SECOND,
            SECOND,
            0,
            true,
            false,
            8,
            1,
            List.of(),
            null,
            true,
            null);
    var binding =
        new DatasetBinding(ContentHash.of("f"), Upstream.createSchema(List.of("x")), upstream);
    String text = "input \"f@1\" as f\nbar 10s\ndelay 0s\noutput x = cs_sum(latest(f.x, 1d))";
    Plan plan =
        FlowCompiler.compile(FlowSource.of(text), Map.of(), _ -> Optional.of(binding)).plan();
    var context = AggregatorContext.forCallingThread(new TestSegments(), this::allocateMemory);
    var aggregator = new PrivateAggregator(plan, 1, context, Map.of());
    StepEvaluator evaluator = aggregator.createEvaluator(new StateCursor(), _ -> {});

    for (long second = 1; second <= 4000; second++) {
      RecordBatchBuilder rows = Upstream.createBuilder(List.of("x"));
      long time = second * SECOND;
      rows.addRow(Upstream.WINDOW_KEY, time, 0, time, false).setBoolean(1, false);
      int keyCount = second < 1000 ? 101 : 100;
      for (int key = 0; key < keyCount; key++) {
        rows.addRow("K" + key, time, 0, time, false)
            .setDouble(0, (double) second)
            .setBoolean(1, true);
      }
      EncodedSegment encoded = SegmentWriter.write(rows.build());
      aggregator
          .getAggregator()
          .append(
              plan.getInputs().getFirst().name(),
              Segment.open(encoded.bytes(), encoded.statistics()));
      if (second % 10 == 0) {
        assertThat(evaluator.evaluateWindow(second / 10, _ -> {}).columns()[0])
            .containsExactly((double) keyCount * second);
      }
    }

    assertThat(fullSlabCount).isLessThanOrEqualTo(1);
  }

  @Test
  void freesArchivedRowsOfItsLookbackAndRevisesThemFromSegments() {
    AggregatorFixture fixture = createFixture("lag(sum(trades.size), 1000)");
    for (long step = 1; step <= 300; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 2000; row++) {
        rows.addRow("A", step * SECOND - row, 0, step * SECOND, false).setLong(0, 1);
      }
      fixture.appendRows(rows, step);
      fixture.aggregator.updateRecording(
          "trades", new Recording(listSegments(fixture.segments), step * SECOND, KeyTails.NONE));
    }

    fixture.appendRows(createTrade(5 * SECOND - 7, 301, 11), 301);

    assertThat(fixture.readCells(301))
        .hasSize(300)
        .containsEntry(new Cell("A", 4), 2000.0)
        .containsEntry(new Cell("A", 5), 2010.0);
    assertThat(fullSlabCount).isLessThanOrEqualTo(1);
  }

  @Test
  void findsAQuietKeysLastRecordInTheTailsWithoutOldSegments() {
    var segments = new TestSegments();
    for (long step = 1; step <= 1000; step++) {
      var rows = new RecordBatchBuilder(SCHEMA);
      for (int row = 0; row < 10; row++) {
        String key = step == 1 ? "quiet" : step == 1000 ? "new" : "busy";
        rows.addRow(key, step * SECOND - row, 0, step * SECOND, false).setLong(0, step);
      }
      segments.addSegment("trades", SegmentWriter.write(rows.build()));
    }
    var loadCount = new AtomicInteger();
    KeyTails tails =
        KeyTails.NONE.addSegments(
            listSegments(segments),
            segments.withLoad(segment -> {
              loadCount.incrementAndGet();
              return segments.load(segment);
            }));
    SegmentLoader recentLoader =
        segment -> {
          assertThat(segment.statistics().maxEventTime()).isGreaterThan(800 * SECOND);
          return segments.load(segment);
        };
    Plan plan = compileOutput("lag(latest(trades.size, 8h), 3)");

    var aggregator =
        new PrivateAggregator(
            plan,
            1001,
            AggregatorContext.forCallingThread(recentLoader, Arena.ofAuto()),
            Map.of("trades", new Recording(listSegments(segments), 1000 * SECOND, tails)));
    aggregator.getAggregator().advanceTo(1001 * SECOND);

    assertThat(loadCount).hasValueLessThan(30);
    assertThat(new BarFollower(plan, aggregator.getSource()).readStep(1001))
        .hasSize(10)
        .containsEntry(new Cell("quiet", 998), 1.0)
        .containsEntry(new Cell("quiet", 1001), 1.0)
        .containsEntry(new Cell("busy", 998), 998.0)
        .containsEntry(new Cell("busy", 1001), 999.0)
        .containsEntry(new Cell("new", 1000), 1000.0);
  }

  @Test
  void discoversTheKeysOfLatestInAScanGroupThatStartsWithPrevious() {
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(createTrade(SECOND, 1, 7).build()));
    Plan plan =
        AggregatorFixture.compileStatements(
            "output x = lag(last(previous(trades.size, 100s)), 20)\noutput y = lag(latest(trades.size, 100s), 20)");
    var aggregator =
        new PrivateAggregator(
            plan,
            111,
            AggregatorContext.forCallingThread(segments, Arena.ofAuto()),
            Map.of("trades", new Recording(listSegments(segments), 110 * SECOND, KeyTails.NONE)));
    aggregator.getAggregator().advanceTo(111 * SECOND);

    var graph = new NodeGraph(plan, aggregator.getSource());
    graph.advanceTo(111);

    assertThat(graph.getRow(plan.getOutputs().getLast().node())).contains(7.0);
  }

  @Test
  void keepsFewTailSnapshotsAndReadsEachSegmentOnce() {
    var segments = new TestSegments();
    var loadCount = new AtomicInteger();
    KeyTails tails = KeyTails.NONE;
    for (long step = 60; step <= 8 * 3600; step += 60) {
      segments.addSegment(
          "trades", SegmentWriter.write(createTrade(step * SECOND, step, 1).build()));
      tails =
          tails.addSegments(
              listSegments(segments),
              segment -> {
                loadCount.incrementAndGet();
                return segments.load(segment);
              });
    }

    assertThat(loadCount).hasValue(8 * 60);
    assertThat(tails.snapshots()).hasSizeBetween(4, 20);
  }

  @Test
  void completesASingleSnapshotWithOlderAndNewerOnes() {
    var segments = new TestSegments();
    for (long step = 60; step <= 3_600; step += 60) {
      segments.addSegment(
          "trades", SegmentWriter.write(createTrade(step * SECOND, step, 1).build()));
    }
    List<SegmentRef> all = listSegments(segments);

    KeyTails tails =
        KeyTails.computeLastTails(all.subList(0, 55), segments).addSegments(all, segments);

    assertThat(tails.countMissingSegments(all)).isZero();
    assertThat(tails.snapshots().getFirst().endTime()).isEqualTo(60 * SECOND);
  }

  @Test
  void revisesBarsAfterMoreChangesThanItTracks() {
    AggregatorFixture fixture = createFixture("lag(latest(trades.size, 10d), 1)");
    fixture.aggregator.advanceTo(SECOND);
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int age = 1; age <= 600_000; age++) {
      rows.addRow("A", -age * SECOND, 0, 2 * SECOND, false).setLong(0, age);
    }

    fixture.appendRows(rows.addRow("B", 1, 0, 2 * SECOND, false).setLong(0, 7), 2);

    assertThat(fixture.readCells(2))
        .containsEntry(new Cell("A", 1), 1.0)
        .containsEntry(new Cell("B", 1), 7.0);
  }

  @Test
  void revisesABarWhoseRecordsAllChange() {
    AggregatorFixture fixture = createFixture(SUM);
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
  void followsAnOldRecordAgainOnceTheOneThatHidItIsCancelled() {
    AggregatorFixture fixture = createFixture("lag(latest(trades.size, 1h), 2)");
    fixture.appendRows(createTrade(1, 1, 1), 1);
    fixture.appendRows(createTrade(2, 1 + 1, 2), 2);
    fixture.appendRows(createTrade(1, 10, 3), 10);
    fixture.appendRows(createTrade(1, 12, 4), 12);
    fixture.appendRows(new RecordBatchBuilder(SCHEMA).addRow("A", 2, 0, 14 * SECOND, true), 14);

    fixture.appendRows(createTrade(1, 16, 5), 16);

    assertThat(fixture.readCells(13).values()).containsExactly(2.0, 2.0, 2.0);
    assertThat(fixture.readCells(15).values()).containsExactly(4.0, 4.0, 4.0);
    assertThat(fixture.readCells(16).values()).containsExactly(5.0, 5.0, 5.0);
  }

  @Test
  void refusesToReadAStepBeyondTheFrontier() {
    AggregatorFixture fixture = createFixture(SUM);
    fixture.appendRows(createTrade(1, 1, 1), 1);

    assertThatThrownBy(() -> fixture.readCells(2)).hasMessageContaining("step=2");
  }

  @Test
  void failsBeforeComputingAStepFromADamagedSegment() {
    AggregatorFixture fixture = createFixture(SUM);
    EncodedSegment encoded = SegmentWriter.write(createTrade(1, 1, 1).build());
    fixture.aggregator.append("trades", openDamageable(encoded, new AtomicBoolean(true)));

    assertThatThrownBy(() -> fixture.aggregator.advanceTo(SECOND)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> fixture.readCells(1)).hasMessageContaining("not yet added");
  }

  @Test
  void failsBeforePublishingARevisionFromADamagedArchive() {
    var segments = new TestSegments();
    EncodedSegment archived = SegmentWriter.write(createTrade(1, 1, 5).build());
    segments.addSegment("trades", archived);
    var isDamaged = new AtomicBoolean();
    Plan plan = compileOutput("lag(sum(trades.size), 200)");
    var aggregator =
        new PrivateAggregator(
            plan,
            100,
            AggregatorContext.forCallingThread(
                _ -> openDamageable(archived, isDamaged), Arena.ofAuto()),
            Map.of("trades", new Recording(listSegments(segments), SECOND, KeyTails.NONE)));
    EncodedSegment late = SegmentWriter.write(createTrade(2, 100, 7).build());
    aggregator.getAggregator().append("trades", Segment.open(late.bytes(), late.statistics()));

    isDamaged.set(true);

    assertThatThrownBy(() -> aggregator.getAggregator().advanceTo(100 * SECOND))
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> new BarFollower(plan, aggregator.getSource()).readStep(100))
        .hasMessageContaining("step=100");
  }

  @Test
  void continuesTheOtherSeriesWhenAScanFailsWithAUsersError() {
    var segments = new TestSegments();
    segments.addSegment("trades", SegmentWriter.write(createTrade(1, 1, 5).build()));
    Series failing = Series.of(compileOutput("sum(trades.price)"), 0, false);
    Series working = Series.of(compileOutput("sum(trades.size)"), 0, true);
    SegmentLoader loader =
        _ -> {
          throw new FencelineException(ErrorCode.LIMIT_EXCEEDED, "Too many records");
        };
    List<Object> events = new ArrayList<>();
    var aggregator =
        new LiveAggregator(
            AggregatorContext.forCallingThread(loader, Arena.ofAuto()),
            Map.of(failing, new Demand(null, 200), working, new Demand(null, 0)),
            Map.of("trades", new Recording(listSegments(segments), SECOND, KeyTails.NONE)),
            99 * SECOND,
            new LiveAggregator.Listener() {
              @Override
              public void addUpdate(Series series, BarUpdate update) {
                events.add(List.of(series, update.getStep()));
              }

              @Override
              public void failSeries(List<Series> group, FencelineException cause) {
                events.add(group);
              }
            });
    EncodedSegment late = SegmentWriter.write(createTrade(2, 100, 7).build());
    aggregator.append("trades", Segment.open(late.bytes(), late.statistics()));

    aggregator.advanceTo(101 * SECOND);

    assertThat(events)
        .containsExactly(List.of(failing), List.of(working, 100L), List.of(working, 101L));
  }

  private static Segment openDamageable(EncodedSegment segment, AtomicBoolean isDamaged) {
    return Segment.open(
        MemorySegment.ofArray(segment.bytes()),
        segment.statistics(),
        () -> {
          if (isDamaged.get()) {
            throw new IllegalStateException("damaged");
          }
        });
  }

  private static List<SegmentRef> listSegments(TestSegments segments) {
    return List.copyOf(segments.getManifests().getOrDefault("trades", List.of()));
  }

  private AggregatorFixture createFixture(String expression) {
    return new AggregatorFixture(compileOutput(expression), this::allocateMemory);
  }

  private MemorySegment allocateMemory(long byteCount, long byteAlignment) {
    fullSlabCount += byteCount >= FULL_SLAB_BYTE_COUNT ? 1 : 0;
    return MemorySegment.ofArray(new byte[(int) byteCount]);
  }
}
