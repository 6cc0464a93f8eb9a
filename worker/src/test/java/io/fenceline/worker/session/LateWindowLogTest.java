package io.fenceline.worker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateWindowLogTest {
  private final LateWindowLog log = new LateWindowLog();

  @Test
  void countsLateWindowsAndDividesTheSlowest() {
    log.recordWindow(Times.SECOND, createTimes(30, 20));
    log.recordWindow(2 * Times.SECOND, createTimes(100, 700));
    log.recordWindow(3 * Times.SECOND, createTimes(300, 20));

    assertThat(log.takeSummary())
        .contains(
            "2 live windows were late; the slowest, as of %s, took 800 ms: commit 700, inputs 100"
                .formatted(Times.format(2 * Times.SECOND)));
    assertThat(log.takeSummary()).isEmpty();
  }

  private static PhaseTimes createTimes(long inputMillis, long commitMillis) {
    return new PhaseTimes(
        Map.of(
            Phase.INPUTS,
            inputMillis * Times.MILLISECOND,
            Phase.COMMIT,
            commitMillis * Times.MILLISECOND));
  }
}
