package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LagRecorderTest {
  private static final PhaseTimes TIMES =
      new PhaseTimes(Map.of(Phase.INPUTS, 900L, Phase.EVALUATION, 60L, Phase.FSYNC, 40L));

  private final LagRecorder recorder =
      new LagRecorder(new NodeMetrics().getHistogram("lag"), new LateWindowLog(), 10_000, true);

  @Test
  void omitsTheWaitForTheAsOfTime() {
    assertThat(recorder.divideLag(TIMES, 20_000, 20_130).nanosByPhase())
        .isEqualTo(Map.of(Phase.INPUTS, 30L, Phase.EVALUATION, 60L, Phase.FSYNC, 40L));
  }

  @Test
  void countsTheWaitBehindAnEarlierCommitAsQueue() {
    assertThat(recorder.divideLag(TIMES, 20_000, 21_500))
        .isEqualTo(TIMES.addNanos(Phase.QUEUE, 500));
  }

  @Test
  void countsTheTimeBeforeARetryAsLost() {
    assertThat(recorder.divideLag(TIMES, 7_000, 11_000))
        .isEqualTo(TIMES.addNanos(Phase.LOST, 3_000));
  }
}
