package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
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
        assertThat(timer.measureStall().currentNanos()).isEqualTo(Times.SECOND);
      }
      nowNanos.addAndGet(Times.MILLISECOND);
      assertThat(timer.measureStall().currentNanos()).isEqualTo(Times.MILLISECOND);
    }
    nowNanos.addAndGet(Times.HOUR);
    assertThat(timer.measureStall().currentNanos()).isZero();
  }

  @Test
  void halvesAnEndedStallEveryTwoSeconds() throws IOException {
    try (var _ = timer.startOperation(0)) {
      nowNanos.addAndGet(Times.SECOND);
    }
    nowNanos.addAndGet(2 * Times.SECOND);
    timer.startOperation(0).close();
    nowNanos.addAndGet(2 * Times.SECOND);

    assertThat(timer.measureStall()).isEqualTo(new DiskStall(0, Times.SECOND / 4));
  }

  @Test
  void allowsTimeForALargeSync() throws IOException {
    try (var _ = timer.startOperation(200_000_000)) {
      nowNanos.addAndGet(Times.SECOND);
      assertThat(timer.measureStall().currentNanos()).isZero();
      nowNanos.addAndGet(Times.SECOND);
      assertThat(timer.measureStall().currentNanos()).isEqualTo(Times.SECOND);
    }
  }
}
