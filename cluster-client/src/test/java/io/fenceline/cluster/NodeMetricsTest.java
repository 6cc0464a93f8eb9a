package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.protocol.cluster.WaitSeries;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
  private final NodeMetrics metrics = new NodeMetrics();

  @Test
  void addsOnlyACountedHistogramsBucketsToTheCounters() {
    metrics.getHistogram("download").recordWait(Times.SECOND);
    LongStream.of(-1, 5, 6, 400, 20_000)
        .forEach(
            millis -> metrics.getCountedHistogram("commit").recordWait(millis * Times.MILLISECOND));

    assertThat(metrics.readValues())
        .hasSize(8)
        .containsAllEntriesOf(
            Map.of(
                "commit_within_5_ms_total",
                2L,
                "commit_within_250_ms_total",
                3L,
                "commit_within_1000_ms_total",
                4L,
                "commit_calls_total",
                5L));
  }

  @Test
  void recordsAWaitAsAWholeAndByPhase() {
    metrics
        .getHistogram("download")
        .recordWait(
            new PhaseTimes(Map.of(Phase.INPUTS, Times.SECOND, Phase.CORES, 2 * Times.SECOND)));

    assertThat(metrics.listWaitSeries())
        .extracting(WaitSeries::phase, WaitSeries::sumSeconds)
        .containsExactlyInAnyOrder(tuple("inputs", 1.0), tuple("cores", 2.0), tuple("total", 3.0));
  }
}
