package io.fenceline.gateway.http;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PauseMonitorTest {
  private final PauseMonitor monitor = new PauseMonitor(0);

  @Test
  void reportsNoBacklogWithoutAPause() {
    assertThat(listBacklogSeconds(0, 20)).isEmpty();
  }

  @Test
  void backlogLastsAsLongAsThePause() {
    monitor.recordTick(SECOND);

    assertThat(listBacklogSeconds(4, 20)).containsExactly(4L, 5L, 6L);
    assertThat(monitor.isInBacklog(SECOND / 2)).isFalse();
  }

  @Test
  void limitsTheBacklogOfALongPause() {
    monitor.recordTick(100 * SECOND);

    assertThat(listBacklogSeconds(100, 200)).hasSize(10);
  }

  private List<Long> listBacklogSeconds(long firstSecond, long endSecond) {
    return LongStream.range(firstSecond, endSecond)
        .filter(second -> monitor.isInBacklog(second * SECOND))
        .boxed()
        .toList();
  }
}
