package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskKind;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskThreadsTest {
  @ParameterizedTest
  @CsvSource({"0, false, 2", "0, true, 1", "1, false, 5", "1, true, 5"})
  void runsARetryAtNormalPriority(int attemptIndex, boolean isLong, int expectedPriority) {
    var windows = new WindowRange(0, 1);
    var run =
        new RunSpec(
            null,
            "alice",
            null,
            ContentHash.ZERO,
            RunMode.BATCH,
            windows,
            false,
            0,
            new byte[0],
            null,
            null);
    var assignment =
        new Assignment(
            null,
            TaskKind.RANGE,
            run,
            windows,
            false,
            attemptIndex,
            isLong ? Long.MAX_VALUE : 0,
            1,
            1);

    try (var threads = new TaskThreads()) {
      assertThat(
              CompletableFuture.supplyAsync(
                      () -> Thread.currentThread().getPriority(), threads.getExecutor(assignment))
                  .join())
          .isEqualTo(expectedPriority);
    }
  }
}
