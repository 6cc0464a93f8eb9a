package io.fenceline.coordinator.scheduler;

import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdvisoryRequestsTest {
  private long nowNanos;
  private int answerCount;
  private int refusalCount;
  private final AdvisoryRequests requests = new AdvisoryRequests(() -> nowNanos);

  @Test
  void answersTakeABoundedPartOfTheTimeAndLateRequestsAreRefused() {
    for (int index = 0; index < 10_000; index++) {
      addRequest(MILLISECOND);
    }

    runCyclesUntil(2 * AdvisoryRequests.MAX_WAIT_NANOS);

    long maxAnswerCount =
        AdvisoryRequests.MAX_WAIT_NANOS / MILLISECOND / AdvisoryRequests.TIME_DIVISOR;
    assertThat((long) answerCount).isBetween(maxAnswerCount, maxAnswerCount + 10);
    assertThat(answerCount + refusalCount).isEqualTo(10_000);
  }

  @Test
  void answersTheRequestAfterAVerySlowOne() {
    addRequest(10 * SECOND);
    requests.answerRequests();
    addRequest(MILLISECOND);

    runCyclesUntil(12 * SECOND);

    assertThat(answerCount).isEqualTo(2);
  }

  private void addRequest(long costNanos) {
    requests.addRequest(
        () -> {
          nowNanos += costNanos;
          answerCount++;
        },
        () -> refusalCount++);
  }

  private void runCyclesUntil(long endNanos) {
    for (; nowNanos < endNanos; nowNanos += 25 * MILLISECOND) {
      requests.answerRequests();
    }
  }
}
