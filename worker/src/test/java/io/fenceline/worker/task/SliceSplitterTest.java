package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SliceSplitterTest {
  private long nowNanos;
  private long cpuNanos;
  private final SliceSplitter splitter = new SliceSplitter(() -> nowNanos, () -> cpuNanos);

  @Test
  void movesTheWindowsWithWhichBothThreadsEndTogether() {
    // 60 windows on this thread take as long as the warm-up and 40 windows on another.
    assertThat(evaluateSample(20, 1, 100)).hasValue(40);
  }

  @Test
  void keepsWindowsThatDoNotRepayTheWarmUp() {
    assertThat(evaluateSample(50, 1, 100)).isEmpty();
  }

  @Test
  void keepsALastWindowHoweverSlow() {
    assertThat(evaluateSample(1_000, 1_000, 2)).isEmpty();
  }

  @Test
  void pauseIsNotTakenForWork() {
    assertThat(evaluateSample(1, 1, 20)).isEmpty();

    nowNanos += Times.SECOND;

    assertThat(splitter.recordWindow(19)).isEmpty();
  }

  private OptionalLong evaluateSample(long setupMillis, long windowMillis, long remainingCount) {
    OptionalLong movedCount = evaluateWindow(setupMillis, remainingCount + 8);
    for (int index = 7; index >= 0; index--) {
      assertThat(movedCount).isEmpty();
      movedCount = evaluateWindow(windowMillis, remainingCount + index);
    }
    return movedCount;
  }

  private OptionalLong evaluateWindow(long millis, long remainingCount) {
    nowNanos += millis * Times.MILLISECOND;
    cpuNanos += millis * Times.MILLISECOND;
    return splitter.recordWindow(remainingCount);
  }
}
