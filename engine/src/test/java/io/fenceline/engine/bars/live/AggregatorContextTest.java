package io.fenceline.engine.bars.live;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class AggregatorContextTest {
  /** A stream's loader signals a changed calendar with an exception, which its caller catches. */
  @Test
  void taskRunnerThrowsTheExceptionOfATaskUnwrapped() {
    var expected = new IllegalStateException("The calendar has changed");
    Runnable failingTask =
        () -> {
          throw expected;
        };
    var runner = AggregatorContext.createTaskRunner(Runnable::run);

    assertThatThrownBy(() -> runner.accept(List.of(failingTask, () -> {}))).isSameAs(expected);
    assertThatThrownBy(() -> runner.accept(List.of(() -> {}, failingTask))).isSameAs(expected);
  }
}
