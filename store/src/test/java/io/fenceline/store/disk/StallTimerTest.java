package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.store.ManualTimeSource;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallTimerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final StallTimer timer = new StallTimer(new ManualTimeSource(nowNanos));

  @Test
  void measuresFromTheLastCompletionWhileAnOperationIsInProgress() throws IOException {
    nowNanos.addAndGet(Times.HOUR);
    try (var _ = timer.startOperation(0)) {
      nowNanos.addAndGet(Times.SECOND);
      try (var _ = timer.startOperation(0)) {
        assertThat(timer.getStallNanos()).isEqualTo(Times.SECOND);
      }
      nowNanos.addAndGet(Times.MILLISECOND);
      assertThat(timer.getStallNanos()).isEqualTo(Times.MILLISECOND);
    }
    nowNanos.addAndGet(Times.HOUR);
    assertThat(timer.getStallNanos()).isZero();
  }

  @Test
  void allowsTimeForALargeSync() throws IOException {
    try (var _ = timer.startOperation(200_000_000)) {
      nowNanos.addAndGet(Times.SECOND);
      assertThat(timer.getStallNanos()).isZero();
      nowNanos.addAndGet(Times.SECOND);
      assertThat(timer.getStallNanos()).isEqualTo(Times.SECOND);
    }
  }
}
