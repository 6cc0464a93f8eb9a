package io.fenceline.gateway.runs;

import static io.fenceline.core.Times.DAY;
import static io.fenceline.core.Times.HOUR;
import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.SampleFlows;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.InputReads;
import io.fenceline.gateway.runs.SegmentTimes.Sample;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DelayCheckerTest {
  @Test
  void ignoresTheSlowFirstSecondsOfAFeed() {
    var first = new Sample("A", 900 * MILLISECOND, 1_300 * MILLISECOND);
    var later = new Sample("A", 20 * SECOND, 20_400 * MILLISECOND);

    assertThat(DelayChecker.omitFeedStart(List.of(first, later))).containsExactly(later);
  }

  @Test
  void keepsAFirstDeliveryThatIsLaterThanAStartExplains() {
    List<Sample> closes = List.of(new Sample("A", 16 * HOUR, 17 * HOUR));

    assertThat(DelayChecker.omitFeedStart(closes)).isEqualTo(closes);
  }

  @Test
  void acceptsAFewKeysWhoseOnlySampledRecordsMetALagOfTheFeed() {
    assertThat(checkStreamOfRareKey(/* laggingSecondCount= */ 2)).isEmpty();
  }

  @Test
  void refusesAFewKeysOfAFeedThatUsuallyLags() {
    assertThat(checkStreamOfRareKey(/* laggingSecondCount= */ 150).orElseThrow())
        .contains("delay 900ms");
  }

  @Test
  void acceptsOnlyAStreamThatEndsThePacingOfALaggingFeed() {
    DelayChecker unaligned = createChecker(200, "bar 1250ms");

    assertThatCode(() -> unaligned.checkStreamDelay(_ -> true)).doesNotThrowAnyException();
    assertThatThrownBy(() -> unaligned.checkStreamDelay(_ -> false)).hasMessageContaining("delay");
    assertThatThrownBy(() -> createChecker(200, "bar 1s").checkStreamDelay(_ -> true))
        .hasMessageContaining("delay");
  }

  @Test
  void notesLateRecordsOfARangeThatHasFewOfTheDatasetsSamples() {
    List<String> notes = describeLastDays(/* lateKeyCount= */ 19, new AtomicInteger());

    assertThat(notes).singleElement().asString().contains("About 95% of the records", "delay 1h");
  }

  @Test
  void refusesADelayThatMostRecordsOfTheRangeMiss() {
    var lastDays = new WindowRange(1_991, 2_000);
    DelayChecker mostlyLate = createDailyChecker(19, "delay 5m", new AtomicInteger());

    assertThat(mostlyLate.describeRangeDelay(lastDays).orElseThrow())
        .contains("About 95% of the records", "delay 1h", "latest(");
    assertThat(
            List.of(
                mostlyLate.describeRangeDelay(new WindowRange(1, 2_000)),
                createDailyChecker(19, "delay 1h", new AtomicInteger())
                    .describeRangeDelay(lastDays),
                createDailyChecker(19, "delay 0s", new AtomicInteger())
                    .describeRangeDelay(lastDays),
                createDailyChecker(5, "delay 5m", new AtomicInteger())
                    .describeRangeDelay(lastDays)))
        .allSatisfy(problem -> assertThat(problem).isEmpty());
  }

  @Test
  void refusesNoDelayThatOnlyRevisionsInOtherSegmentsMiss() {
    var batches = new ArrayList<RecordBatchBuilder>();
    for (long lag : List.of(0L, 3 * HOUR, 6 * HOUR)) {
      batches.add(new RecordBatchBuilder(Schema.of()));
      for (int day = 1; day <= 100; day++) {
        batches.getLast().addRow("K", day * DAY, 0, day * DAY + lag, false);
      }
    }
    String text = "input trades\nbar 1d\ndelay 30m\noutput n = sum(trades.size)";
    var windows = new WindowRange(1, 101);

    assertThat(createChecker(batches, false, text, new AtomicInteger()).describeRangeDelay(windows))
        .isEmpty();
    assertThat(
            createChecker(batches.subList(1, 3), false, text, new AtomicInteger())
                .describeRangeDelay(windows))
        .isPresent();
  }

  @Test
  void readsNoSegmentAgainForARangeOfTimelyRecords() {
    var readCount = new AtomicInteger();

    assertThat(describeLastDays(/* lateKeyCount= */ 0, readCount)).isEmpty();
    assertThat(readCount).hasValue(0);
  }

  private static List<String> describeLastDays(int lateKeyCount, AtomicInteger readCount) {
    DelayChecker checker = createDailyChecker(lateKeyCount, "delay 5m", readCount);
    checker.describeLateBars(new WindowRange(1, 2_000));
    readCount.set(0);
    return checker.describeLateBars(new WindowRange(1_991, 2_000));
  }

  /** Of 20 keys, {@code lateKeyCount} come an hour late in the last 10 of 2,000 days. */
  private static DelayChecker createDailyChecker(
      int lateKeyCount, String delay, AtomicInteger readCount) {
    var batches = new ArrayList<RecordBatchBuilder>();
    for (int day = 1; day <= 2_000; day++) {
      if (day % 100 == 1) {
        batches.add(new RecordBatchBuilder(Schema.of()));
      }
      for (int key = 0; key < 20; key++) {
        long lag = day > 1_990 && key < lateKeyCount ? HOUR : 0;
        batches.getLast().addRow("K" + key, day * DAY, 0, day * DAY + lag, false);
      }
    }
    String text = "input trades\nbar 1d\n" + delay + "\noutput n = sum(trades.size)";
    return createChecker(batches, false, text, readCount);
  }

  private static Optional<String> checkStreamOfRareKey(int laggingSecondCount) {
    return createChecker(laggingSecondCount, "bar 1s").describeMissingDelay();
  }

  /** The feed lags in its last seconds. The stream's key has one record, in the very last. */
  private static DelayChecker createChecker(int laggingSecondCount, String bar) {
    int secondCount = 200;
    var batches = new ArrayList<RecordBatchBuilder>();
    for (int firstSecond = 0; firstSecond < secondCount; firstSecond += 20) {
      var rows = new RecordBatchBuilder(Schema.of());
      for (int second = firstSecond; second < firstSecond + 20; second++) {
        long eventTime = second * SECOND + 500 * MILLISECOND;
        long lag = second < secondCount - laggingSecondCount ? 0 : 1_400 * MILLISECOND;
        for (int key = 0; key < 10; key++) {
          boolean isRare = key == 0 && second == secondCount - 1;
          rows.addRow(isRare ? "RARE" : "K" + key, eventTime, 0, eventTime + lag, false);
        }
      }
      batches.add(rows);
    }
    String text = "input trades keys [\"RARE\"]\n" + bar + "\noutput n = sum(trades.size)";
    return createChecker(batches, true, text, new AtomicInteger());
  }

  private static DelayChecker createChecker(
      List<RecordBatchBuilder> batches, boolean isLive, String text, AtomicInteger readCount) {
    var segments = new LinkedHashMap<SegmentRef, Segment>();
    DatasetStatistics statistics = DatasetStatistics.EMPTY;
    for (RecordBatchBuilder rows : batches) {
      EncodedSegment encoded = SegmentWriter.write(rows.build());
      var blob = new BlobRef(null, ContentHash.of("segment" + segments.size()), 1_000, List.of());
      segments.put(
          new SegmentRef(blob, encoded.statistics()),
          Segment.open(encoded.bytes(), encoded.statistics()));
      statistics = statistics.addSegment(encoded.statistics());
    }
    Schema schema = SampleFlows.SCHEMA;
    var dataset =
        new DatasetInfo(
            "trades", ContentHash.ZERO, 1, schema, 0, isLive, ContentHash.ZERO, statistics, null);
    CompiledFlow compiled =
        FlowCompiler.compile(
            FlowSource.of(text),
            Map.of(),
            _ -> Optional.of(new DatasetBinding(ContentHash.ZERO, schema)));
    var flow =
        new BoundFlow(
            compiled.definition(),
            compiled.plan(),
            Map.of("trades", dataset),
            1,
            List.of(dataset),
            List.of(),
            RestatedLags.NONE);
    var manifests = new FakeManifestReader(segments.keySet());
    return new DelayChecker(
        flow,
        new InputReads(flow),
        new InputTimes(
            manifests,
            segment -> {
              readCount.incrementAndGet();
              return segments.get(segment);
            }));
  }
}
