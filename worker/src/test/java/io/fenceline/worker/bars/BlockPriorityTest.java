package io.fenceline.worker.bars;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockPriorityTest {
  @ParameterizedTest
  @CsvSource({"LONG, 1", "BATCH, 2", "LONG_RETRY, 5", "URGENT, 5", "LOCAL, 5"})
  void computesTheBlocksOfARetryAtNormalPriority(BlockPriority priority, int expectedPriority) {
    assertThat(priority.createThreadFactory("scan").newThread(() -> {}).getPriority())
        .isEqualTo(expectedPriority);
  }
}
