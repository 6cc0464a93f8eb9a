package io.fenceline.gateway.runs;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private static Optional<String> checkStreamOfRareKey(int laggingSecondCount) {
    return createChecker(laggingSecondCount, "bar 1s").describeMissingDelay();
  }

  /** The feed lags in its last seconds. The stream's key has one record, in the very last. */
  private static DelayChecker createChecker(int laggingSecondCount, String bar) {
    int secondCount = 200;
    var segments = new LinkedHashMap<SegmentRef, Segment>();
    DatasetStatistics statistics = DatasetStatistics.EMPTY;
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
      EncodedSegment encoded = SegmentWriter.write(rows.build());
      var blob = new BlobRef(null, ContentHash.of("second" + firstSecond), 1_000, List.of());
      segments.put(
          new SegmentRef(blob, encoded.statistics()),
          Segment.open(encoded.bytes(), encoded.statistics()));
      statistics = statistics.addSegment(encoded.statistics());
    }
    Schema schema = SampleFlows.SCHEMA;
    var dataset =
        new DatasetInfo(
            "trades", ContentHash.ZERO, 1, schema, 0, true, ContentHash.ZERO, statistics, null);
    CompiledFlow compiled =
        FlowCompiler.compile(
            FlowSource.of("input trades keys [\"RARE\"]\n" + bar + "\noutput n = sum(trades.size)"),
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
    return new DelayChecker(flow, new InputReads(flow), new InputTimes(manifests, segments::get));
  }
}
