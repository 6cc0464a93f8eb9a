package io.fenceline.worker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.segment.ScratchMemory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerWarmUpTest {
  @Test
  void evaluatesEveryFlowUnlessStopped(@TempDir Path directory) {
    var warmUp = new WorkerWarmUp(new ScratchMemory(directory));

    assertThat(warmUp.runFlows(1)).isEqualTo(160 + 20 + 80 + 80 + 100);
    warmUp.stop();
    assertThat(warmUp.runFlows(1)).isZero();
  }
}
