package io.fenceline.engine.bars;

import static io.fenceline.core.Times.SECOND;
import static io.fenceline.engine.bars.AggregatorFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.ScanReserver;
import io.fenceline.engine.bars.live.AggregatorContext;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.LiveAggregator;
import io.fenceline.engine.bars.live.LiveBarSource;
import io.fenceline.engine.bars.live.PastSteps;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.TestSegments;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each key has 4 records in each bar. One step corrects every cell, and a later one a single cell.
 */
class RevisionMemoryTest {
  private static final int KEY_COUNT = 200;
  private static final int BAR_COUNT = 60;
  private static final int DENSE_STEP = 70;
  private static final int SPARSE_STEP = 75;
  private static final String LAST_KEY = "K" + (1000 + KEY_COUNT - 1);

  private final Plan plan = AggregatorFixture.compileOutput("ts_sum(sum(trades.size), 100)");
  private final Map<Series, Demand> demands =
      Map.of(Series.of(plan, 0, true), Demand.listDemands(plan).getFirst());
  private final TestSegments segments = new TestSegments();
  private final Map<String, Recording> recordings = Map.of("trades", createRecording());
  private final Map<String, Recording> steadyCorrections = createSteadyCorrections();
  private final AggregatorKeys keys = new AggregatorKeys(KeyPartition.ALL);
  private final Map<Long, BarUpdate> updates = new HashMap<>();
  private long reservedByteCount;
  private long peakByteCount;
  private long recordByteCount;

  @Test
  void reservesRevisionsUntilTheirStepIsPassedOn() {
    advanceAggregator(Long.MAX_VALUE);

    assertThat(readRevisions(DENSE_STEP)).hasSize(KEY_COUNT * BAR_COUNT);
    assertThat(peakByteCount).isGreaterThan(12L * KEY_COUNT * BAR_COUNT);
    assertThat(reservedByteCount).isZero();
  }

  /** The limit admits the revisions of one of the two shards. */
  @Test
  void marksAStepWhoseRevisionsAreRefusedAndContinuesCorrectly() {
    advanceAggregator(500_000);

    BarUpdate dense = updates.get((long) DENSE_STEP);
    assertThat(dense.getMinBar()).isEqualTo(dense.getStep());
    assertThat(readRevisions(DENSE_STEP)).isEmpty();
    assertThat(updates.get((long) SPARSE_STEP).getMinBar()).isNegative();
    assertThat(readRevisions(SPARSE_STEP)).isEqualTo(Map.of(LAST_KEY + " 30", 10.0 + 1 + 1 + 100));
    assertThat(reservedByteCount).isZero();
  }

  @Test
  void refusesPastStepsWhoseRevisionsDoNotFit() {
    assertThatThrownBy(() -> foldPastSteps(100_000))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
  }

  @Test
  void foldsPastStepsInBoundedRanges() {
    foldPastSteps(Long.MAX_VALUE);

    assertThat(readRevisions(DENSE_STEP)).hasSize(KEY_COUNT * BAR_COUNT);
    assertThat(reservedByteCount).isZero();
  }

  /** All 60 corrections of the lookback have 1.1 million revisions, and those of a step 20,000. */
  @ParameterizedTest
  @CsvSource({
    "'ts_sum(latest(trades.size, 1d), 100)', 19000",
    "'ts_sum(latest(trades.size, 1d), 100) + ts_sum(first_release(latest(trades.size, 1d)), 3)', 19567"
  })
  void aReplayHoldsOnlyTheRevisionsOfTheStepsThatItEvaluates(String expression, double expected) {
    var replay =
        new PrivateAggregator(
            AggregatorFixture.compileOutput(expression),
            190,
            createContext(5_000_000),
            steadyCorrections);

    StepEvaluator evaluator = replay.createEvaluator(new StateCursor(), _ -> {});

    assertThat(evaluator.evaluateWindow(190).columns()[0])
        .hasSize(KEY_COUNT)
        .containsOnly(expected);
  }

  @Test
  void reservesTheRevisionsOfEachSeriesOfAScanOnlyWithinItsOwnHorizon() {
    Plan twoSeries =
        AggregatorFixture.compileOutput("latest(trades.size, 1d) + latest(trades.size * 2, 1d)");
    Series longSeries = Series.of(twoSeries, 0, true);
    Map<Series, Demand> longDemand = Map.of(longSeries, new Demand(null, 100));
    Map<Series, Demand> bothDemands = new LinkedHashMap<>(longDemand);
    bothDemands.put(Series.of(twoSeries, 1, true), new Demand(null, 1));
    assertThat(Series.groupByScan(bothDemands)).hasSize(1);

    assertThat(measurePeakBytes(bothDemands)).isLessThan(measurePeakBytes(longDemand) * 5 / 4);
  }

  private long measurePeakBytes(Map<Series, Demand> scanDemands) {
    peakByteCount = 0;
    new LiveAggregator(
            createContext(Long.MAX_VALUE),
            scanDemands,
            steadyCorrections,
            180 * SECOND,
            (_, _) -> {})
        .advanceTo(183 * SECOND);
    return peakByteCount;
  }

  /** Each key has one record, which the seconds 131 to 190 each correct to their number. */
  private Map<String, Recording> createSteadyCorrections() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.addRow("K" + key, SECOND, 0, SECOND, false).setLong(0, 1);
      for (long second = 131; second <= 190; second++) {
        rows.addRow("K" + key, SECOND, 0, second * SECOND, false).setLong(0, second);
      }
    }
    segments.addSegment("corrected", SegmentWriter.write(rows.build()));
    return Map.of(
        "trades",
        Recording.of(segments.getManifests().get("corrected"), Long.MAX_VALUE, Long.MIN_VALUE));
  }

  @Test
  void takesLittleRecordMemoryForFewRows() {
    var fewSegments = new TestSegments();
    fewSegments.addSegment(
        "trades", SegmentWriter.write(AggregatorFixture.createTrade(SECOND, 1, 1).build()));
    var recording =
        Recording.of(fewSegments.getManifests().get("trades"), Long.MIN_VALUE, Long.MIN_VALUE);
    var context = AggregatorContext.forCallingThread(fewSegments, this::allocateRecords);

    new LiveAggregator(context, demands, Map.of("trades", recording), 0, (_, _) -> {})
        .advanceTo(2 * SECOND);

    assertThat(recordByteCount).isBetween(1L, 20_000L);
  }

  @Test
  void aScanWhoseRevisionsCannotGrowReservesThemAndFoldsAgain() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int key = 0; key < 2_000; key++) {
      rows.addRow("K" + key, SECOND, 0, SECOND, false).setLong(0, 1);
      rows.addRow("K" + key, SECOND, 0, 125 * SECOND, false).setLong(0, 2);
    }
    var corrected = new TestSegments();
    corrected.addSegment("trades", SegmentWriter.write(rows.build()));
    Plan latest = AggregatorFixture.compileOutput("ts_sum(latest(trades.size, 1d), 120)");
    BarBlockGroup group =
        BarBlockPlanner.planGroups(latest, corrected.getManifests(), 125, 125).getLast();
    List<Long> byteCounts = new ArrayList<>();
    var reserver =
        new ScanReserver() {
          @Override
          public void reserveBytes(long byteCount) {
            byteCounts.add(byteCount);
          }

          @Override
          public boolean tryAddBytes(long byteCount) {
            return false;
          }
        };

    BarBlock block = BarBlockComputer.computeBlocks(group, corrected, reserver).getFirst();

    assertThat(byteCounts).hasSize(2);
    assertThat(byteCounts.getLast() - byteCounts.getFirst()).isGreaterThan(24L * 120 * 2_000);
    BarBlock expected = BarBlockComputer.computeBlocks(group, corrected).getFirst();
    assertThat(block.getMemory().mismatch(expected.getMemory())).isEqualTo(-1);
  }

  private MemorySegment allocateRecords(long byteCount, long alignment) {
    recordByteCount += byteCount;
    return Arena.ofAuto().allocate(byteCount, alignment);
  }

  private void advanceAggregator(long maxByteCount) {
    new LiveAggregator(createContext(maxByteCount), demands, recordings, 0, this::addUpdate)
        .advanceTo(80 * SECOND);
  }

  private void foldPastSteps(long maxByteCount) {
    PastSteps.computeSteps(
        createContext(maxByteCount),
        demands,
        _ -> 0,
        recordings,
        80 * SECOND,
        1_000,
        this::addUpdate);
  }

  private void addUpdate(Series series, BarUpdate update) {
    updates.put(series.getAsOfTime(update.getStep()) / SECOND, update);
  }

  private AggregatorContext createContext(long maxByteCount) {
    return new AggregatorContext(
        keys,
        segments,
        Arena.ofAuto(),
        tasks -> tasks.forEach(Runnable::run),
        2,
        AggregatorContext.DEFAULT_REVISION_RETENTION,
        1,
        change -> {
          boolean fits = reservedByteCount + change <= maxByteCount;
          reservedByteCount += fits ? change : 0;
          peakByteCount = Math.max(peakByteCount, reservedByteCount);
          return fits;
        });
  }

  /** Returns the values by key and the end of their bar, in seconds. */
  private Map<String, Double> readRevisions(long seconds) {
    BarUpdate update = updates.get(seconds);
    var source = new LiveBarSource(plan);
    source.addUpdate(0, update, keys.listKeys());
    Map<String, Double> values = new TreeMap<>();
    source.readRevisions(
        0,
        update.getStep(),
        Long.MIN_VALUE,
        (bar, slot, value) ->
            values.put(
                source.getKey(slot) + " " + plan.getSchedule().getBarEnd(bar) / SECOND, value));
    return values;
  }

  private Recording createRecording() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int key = 0; key < KEY_COUNT; key++) {
      for (long endTime = SECOND; endTime <= BAR_COUNT * SECOND; endTime += SECOND) {
        for (int index = 0; index < 4; index++) {
          rows.addRow("K" + (1000 + key), endTime - index, 0, endTime, false).setLong(0, 1);
        }
        rows.addRow("K" + (1000 + key), endTime - 3, 0, DENSE_STEP * SECOND, false).setLong(0, 10);
      }
    }
    rows.addRow(LAST_KEY, 30 * SECOND, 0, SPARSE_STEP * SECOND, false).setLong(0, 100);
    segments.addSegment("trades", SegmentWriter.write(rows.build()));
    return Recording.of(segments.getManifests().get("trades"), Long.MAX_VALUE, Long.MIN_VALUE);
  }
}
