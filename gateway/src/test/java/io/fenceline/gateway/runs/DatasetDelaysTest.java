package io.fenceline.gateway.runs;

import static io.fenceline.core.Times.DAY;
import static io.fenceline.core.Times.HOUR;
import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatasetDelaysTest {
  private static final int DAY_COUNT = 50;

  private final Map<SegmentRef, Segment> segments = new LinkedHashMap<>();
  private final AtomicInteger loadCount = new AtomicInteger();
  private final InputTimes inputTimes =
      new InputTimes(
          new FakeManifestReader(segments.keySet()),
          segment -> {
            loadCount.incrementAndGet();
            return segments.get(segment);
          });
  private RecordBatchBuilder rows = new RecordBatchBuilder(Schema.of());
  private DatasetStatistics totals = DatasetStatistics.EMPTY;
  private boolean isLive;

  /** Adds a row for each day at 16:00, which is 8 hours before the end of its daily bar. */
  private void addRows(int fromKey, int toKey, long delay) {
    for (int key = fromKey; key < toKey; key++) {
      for (int day = 0; day < DAY_COUNT; day++) {
        long time = day * DAY + 16 * HOUR;
        rows.addRow("K" + key, time, 0, time + delay, false);
      }
    }
  }

  private void writeSegment() {
    addSegment(SegmentWriter.write(rows.build()));
  }

  private void addSegment(EncodedSegment encoded) {
    var blob = new BlobRef(null, ContentHash.of(encoded.bytes()), 10 << 20, List.of());
    segments.put(
        new SegmentRef(blob, encoded.statistics()),
        Segment.open(encoded.bytes(), encoded.statistics()));
    totals = totals.addSegment(encoded.statistics());
    rows = new RecordBatchBuilder(Schema.of());
  }

  private void appendFeedBatch(long eventTime, long knownTime) {
    rows.addRow("K", eventTime, 0, 0, false);
    EncodedSegment encoded = SegmentWriter.writeFeedBatch(rows.build());
    addSegment(encoded.withStatistics(encoded.statistics().withKnownTime(knownTime)));
    isLive = true;
  }

  private OptionalLong findLateness(long barDuration, long delay) {
    var dataset =
        new DatasetInfo(
            "d", ContentHash.ZERO, 1, Schema.of(), 0, isLive, ContentHash.ZERO, totals, null);
    return inputTimes.findUsualLateness(
        dataset, new Schedule(null, barDuration, barDuration, delay));
  }

  @Test
  void measuresFromTheBarEndPlusTheDelayWithoutReadingASegment() {
    addRows(0, 100, 34 * HOUR);
    writeSegment();

    assertThat(findLateness(DAY, 2 * HOUR)).isEmpty();
    assertThat(findLateness(DAY, 2 * HOUR - 1)).hasValue(26 * HOUR);
    assertThat(findLateness(HOUR, 2 * HOUR)).hasValue(34 * HOUR);
    assertThat(loadCount).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "45, false", "55, true", "100, true"})
  void needsAMajorityOfLateRecords(int lateKeyCount, boolean isLate) {
    addRows(0, lateKeyCount, 30 * DAY);
    addRows(lateKeyCount, 100, 0);
    writeSegment();

    assertThat(findLateness(DAY, 0).isPresent()).isEqualTo(isLate);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void revisionsOfTimelyRecordsDoNotCount(boolean isCompacted) {
    for (long delay : List.of(0L, 60 * DAY, 90 * DAY, 120 * DAY)) {
      addRows(0, 100, delay);
      if (!isCompacted || delay == 120 * DAY) {
        writeSegment();
      }
    }

    assertThat(findLateness(DAY, 0)).isEmpty();
  }

  @Test
  void aFewTimelyKeysDoNotHideTheLateOnesInAnotherSegment() {
    addRows(0, 10, 0);
    writeSegment();
    addRows(10, 100, 30 * DAY);
    writeSegment();

    assertThat(findLateness(DAY, 0)).hasValue(30 * DAY - 8 * HOUR);
  }

  @Test
  void readsASegmentOfAnOlderReleaseOnce() {
    addRows(0, 100, 30 * DAY);
    EncodedSegment encoded = SegmentWriter.write(rows.build());
    SegmentStatistics written = encoded.statistics();
    addSegment(
        encoded.withStatistics(
            new SegmentStatistics(
                written.rowCount(),
                written.keyCount(),
                written.minEventTime(),
                written.maxEventTime(),
                written.minKnownTime(),
                written.maxKnownTime(),
                written.minOrdinal(),
                written.maxOrdinal())));

    assertThat(findLateness(DAY, 0)).hasValue(30 * DAY - 8 * HOUR);
    assertThat(findLateness(DAY, 30 * DAY)).isEmpty();
    assertThat(loadCount).hasValue(1);
  }

  @Test
  void aFeedIsLateOnlyAfterItsWarmUp() {
    appendFeedBatch(0, 3 * SECOND);
    appendFeedBatch(SECOND, 4 * SECOND);
    assertThat(findLateness(SECOND, 0)).isEmpty();

    for (int second = 20; second < 26; second++) {
      appendFeedBatch(second * SECOND, (second + 3) * SECOND);
    }
    assertThat(findLateness(SECOND, 0)).hasValue(3 * SECOND);
  }

  @Test
  void anEmptyDatasetIsNotLate() {
    assertThat(findLateness(DAY, 0)).isEmpty();
  }
}
