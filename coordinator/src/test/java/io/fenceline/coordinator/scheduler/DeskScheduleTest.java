package io.fenceline.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeskScheduleTest {
  /** The latencies are in simulated time, so the seed determines them. */
  @Test
  void sweepsAndLongRunsDoNotDelayInteractiveRuns() {
    var model = new LoadModel(1, 1.2);

    assertThat(model.listLatencies(LoadModel.RunClass.SWEEP)).isNotEmpty();
    assertThat(model.listLatencies(LoadModel.RunClass.INTERACTIVE))
        .hasSizeGreaterThan(300)
        .allMatch(seconds -> seconds < 1);
    assertThat(model.getCpuSeconds())
        .as("CPU time, which each further task adds to")
        .isLessThan(2_500);
  }
}
