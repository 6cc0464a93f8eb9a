package io.fenceline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SweepTimeoutTest {
  @Test
  void addsASecondForEachCombination() {
    var grid = Map.of("n", Collections.nCopies(50, 1.0), "k", Collections.nCopies(20, 1.0));

    assertThat(FencelineClient.computeSweepTimeout(grid, Duration.ofMinutes(1))).hasSeconds(1_060);
  }
}
