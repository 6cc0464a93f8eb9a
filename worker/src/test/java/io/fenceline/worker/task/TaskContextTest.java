package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskContextTest {
  private static final int KEY_COUNT = 1 << 15;
  private static final ResultKeys KEYS =
      ResultKeys.of(IntStream.range(0, KEY_COUNT).mapToObj(Integer::toString).sorted().toList());

  private final RecordingAttempt first = new RecordingAttempt(0, 100);
  private final RecordingAttempt second = new RecordingAttempt(1, 100);
  private final TaskContext task = new TaskContext(List.of(first, second), null);

  @Test
  void eachAttemptCommitsFromItsOwnFirstWindow() {
    appendWindows(3);
    task.getOutput().commitWindows();

    assertThat(first.committedWindows).containsExactly(0L, 1L, 2L);
    assertThat(second.committedWindows).containsExactly(1L, 2L);
  }

  @Test
  void revokedAttemptEndsAlone() {
    first.revocation.complete(null);

    task.sleepUntil(System.nanoTime() + 10 * Times.MILLISECOND);
    appendWindows(3);
    task.getOutput().commitWindows();

    assertThat(first.stagedWindows).containsExactly(0L);
    assertThat(first.committedWindows).isEmpty();
    assertThat(second.committedWindows).containsExactly(1L, 2L);
  }

  @Test
  void failedCommitEndsOnlyItsAttempt() {
    first.commitFailure = new FencelineException(ErrorCode.HASH_MISMATCH, "injected");

    for (int round = 0; round < 2; round++) {
      appendWindows(2);
      task.getOutput().commitWindows();
    }

    assertThat(first.reportedFailure).isSameAs(first.commitFailure);
    assertThat(first.stagedWindows).containsExactly(0L, 1L);
    assertThat(second.committedWindows).containsExactly(1L, 2L, 3L);
  }

  @Test
  void waitIsCancelledOnceAllAttemptsHaveEnded() {
    first.commitFailure = new FencelineException(ErrorCode.TIMEOUT, "injected");
    task.getOutput().commitWindows();
    second.revocation.complete(null);

    assertThatThrownBy(() -> task.await(new CompletableFuture<>()))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
  }

  @Test
  void boundsUncommittedBytesOfAllAttemptsTogether() {
    appendWindows(1 + TaskOutput.MAX_UNCOMMITTED_BYTE_COUNT / (2 * KEY_COUNT * Double.BYTES));

    assertThat(first.committedWindows).isNotEmpty();
    assertThat(second.committedWindows).isNotEmpty();
  }

  private void appendWindows(long windowCount) {
    TaskOutput output = task.getOutput();
    for (long index = 0; index < windowCount; index++) {
      var result =
          new WindowResult(
              output.getNextWindow(), 0, 0, List.of("score"), KEYS, new double[1][KEY_COUNT]);
      output.appendResults(List.of(result, result));
    }
  }
}
