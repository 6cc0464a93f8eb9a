package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class InputTimesTest {
  private static final int SEGMENT_COUNT = 20;
  private static final int ROW_COUNT = 1_000;

  private int statedByteCount = 10 << 20;
  private final Map<SegmentRef, Segment> segments = new LinkedHashMap<>();
  private final AtomicInteger loadCount = new AtomicInteger();
  private final InputTimes inputTimes =
      new InputTimes(
          new FakeManifestReader(segments.keySet()),
          segment -> {
            loadCount.incrementAndGet();
            if (!segments.containsKey(segment)) {
              throw new FencelineException(ErrorCode.BLOB_NOT_FOUND, "The segment is retired");
            }
            return segments.get(segment);
          });

  /** Creates a segment for each day. Each row is known an hour after its event time. */
  private DatasetInfo createDataset(IntToLongFunction timeOfDay) {
    DatasetStatistics statistics = DatasetStatistics.EMPTY;
    for (int day = 0; day < SEGMENT_COUNT; day++) {
      var rows = new RecordBatchBuilder(Schema.of());
      for (int row = 0; row < ROW_COUNT; row++) {
        long time = day * Times.DAY + timeOfDay.applyAsLong(row);
        rows.addRow("K" + row, time, 0, time + Times.HOUR, false);
      }
      EncodedSegment encoded = SegmentWriter.write(rows.build());
      var blob = new BlobRef(null, ContentHash.of("day" + day), statedByteCount, List.of());
      segments.put(
          new SegmentRef(blob, encoded.statistics()),
          Segment.open(encoded.bytes(), encoded.statistics()));
      statistics = statistics.addSegment(encoded.statistics());
    }
    return new DatasetInfo(
        "d", ContentHash.ZERO, 1, Schema.of(), 0, false, ContentHash.ZERO, statistics, null);
  }

  @Test
  void samplesThreeSegmentsOfTicksOnce() {
    DatasetInfo ticks = createDataset(row -> row * Times.SECOND);

    DatasetTimes times = inputTimes.getTimes(ticks);

    assertThat(times.firstKnownTimes()).isNull();
    assertThat(times.samples().stream().map(sample -> sample.eventTime() / Times.DAY).distinct())
        .containsExactly(3L, 10L, 16L);
    assertThat(inputTimes.getTimes(ticks)).isSameAs(times);
    assertThat(inputTimes.getEarliestEventTimeBound(ticks)).isEqualTo(999 * Times.SECOND);
    assertThat(loadCount).hasValue(3);
  }

  @Test
  void readsEachSegmentOfADailyTableOnce() {
    DatasetInfo daily = createDataset(_ -> 0);

    assertThat(inputTimes.getTimes(daily).firstKnownTimes())
        .hasSize(SEGMENT_COUNT)
        .containsEntry(7 * Times.DAY, 7 * Times.DAY + Times.HOUR);
    assertThat(loadCount).hasValue(SEGMENT_COUNT);
  }

  @Test
  void reportsARangeAboveTheScanLimitAsUnchecked() {
    statedByteCount = 60 << 20;
    DatasetInfo ticks = createDataset(row -> (row + 1) * Times.SECOND);
    var schedule = new Schedule(null, Times.HOUR, Times.HOUR, 0);

    LateBars all = inputTimes.findLateBars(ticks, null, schedule, new WindowRange(0, 24 * 20));
    LateBars part = inputTimes.findLateBars(ticks, null, schedule, new WindowRange(0, 24 * 10));

    assertThat(all.isUnchecked()).isTrue();
    assertThat(part.isUnchecked()).isFalse();
    assertThat(part.getLateBarCount()).isEqualTo(10);
  }

  @Test
  void scanThatEndsEarlyForOneDelayDoesNotAnswerForAnother() {
    // The first key's record is known 1,000 s into the second hour, and K999's after 1 s.
    DatasetInfo ticks = createDataset(row -> (ROW_COUNT - row) * Times.SECOND);
    LongFunction<LateBars> findLateBars =
        delay ->
            inputTimes.findLateBars(
                ticks,
                null,
                new Schedule(null, Times.HOUR, Times.HOUR, delay),
                new WindowRange(0, 48));

    assertThat(findLateBars.apply(Times.HOUR).getBarCount()).isEqualTo(2);
    assertThat(findLateBars.apply(Times.HOUR).getLateBarCount()).isZero();
    assertThat(findLateBars.apply(Times.SECOND).getLateBarCount()).isZero();
    assertThat(findLateBars.apply(0).getLateBarCount()).isEqualTo(2);
    assertThat(findLateBars.apply(0).getRequiredDelay()).isEqualTo(Times.SECOND);
  }

  @Test
  void readsAnOverlappingSegmentOnlyIfABarHasNoRecordOnTime() {
    createDataset(row -> (row + 1) * Times.SECOND);
    DatasetInfo ticks = createDataset(row -> (row + 1) * Times.SECOND + 1);
    var windows = new WindowRange(0, 24);

    LateBars onTime =
        inputTimes.findLateBars(
            ticks, List.of("K0"), new Schedule(null, Times.HOUR, Times.HOUR, Times.HOUR), windows);
    assertThat(onTime.getBarCount()).isEqualTo(1);
    assertThat(loadCount).hasValue(1);

    LateBars late =
        inputTimes.findLateBars(
            ticks, List.of("K0"), new Schedule(null, Times.HOUR, Times.HOUR, 0), windows);
    assertThat(late.getRequiredDelay()).isEqualTo(Times.SECOND);
    assertThat(loadCount).hasValue(3);
  }

  @Test
  void samplesTwoRangesOfASmallSegmentWithOneLoad() {
    statedByteCount = 1 << 10;
    DatasetInfo ticks = createDataset(row -> (row + 1) * Times.SECOND);

    assertThat(inputTimes.sampleRange(ticks, 0, Times.SECOND))
        .extracting(SegmentTimes.Sample::key)
        .containsOnly("K0");
    assertThat(inputTimes.sampleRange(ticks, Times.SECOND, 2 * Times.SECOND))
        .extracting(SegmentTimes.Sample::key)
        .containsOnly("K1");
    assertThat(loadCount).hasValue(1);
  }

  @Test
  void usesACachedSegmentListUntilACompactionHasRetiredOneOfItsSegments() {
    DatasetInfo ticks = createDataset(row -> (row + 1) * Times.SECOND);
    inputTimes.sampleRange(ticks, 0, Times.SECOND);
    segments.clear();
    statedByteCount++;
    createDataset(row -> (row + 1) * Times.SECOND);

    assertThat(inputTimes.sampleRange(ticks, Times.SECOND, 2 * Times.SECOND))
        .extracting(SegmentTimes.Sample::key)
        .containsOnly("K1");
    assertThat(loadCount).as("the first load, the retired segment and its successor").hasValue(3);
  }

  @Test
  void findsTheEarliestRowsInTheFirstSegment() {
    assertThat(inputTimes.getEarliestEventTimes(createDataset(row -> ROW_COUNT - row)))
        .hasSize(SegmentTimes.EARLIEST_ROW_COUNT)
        .startsWith(1L, 2L)
        .endsWith(101L);
    assertThat(loadCount).hasValue(1);
  }
}
