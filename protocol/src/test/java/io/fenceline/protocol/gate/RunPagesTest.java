package io.fenceline.protocol.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunPagesTest {
  @Test
  void keepsAllRunsWithTheLastSubmitTime() {
    List<RunStatus> runs = LongStream.of(5, 9, 7, 7, 3).mapToObj(RunPagesTest::createRun).toList();

    assertThat(RunPages.selectNewest(runs, 2))
        .extracting(RunStatus::submitTime)
        .containsExactly(9L, 7L, 7L);
    assertThat(RunPages.selectNewest(runs, 4))
        .extracting(RunStatus::submitTime)
        .containsExactly(9L, 7L, 7L, 5L);
  }

  private static RunStatus createRun(long submitTime) {
    return new RunStatus(
        null,
        "alice",
        null,
        null,
        RunMode.BATCH,
        null,
        RunState.RUNNING,
        0,
        0,
        0,
        submitTime,
        null,
        null,
        null,
        null,
        new byte[0],
        null);
  }
}
