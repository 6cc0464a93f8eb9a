package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepairPaceTest {
  private static final long BUSY_BYTE_RATE = 50 << 20;

  private long nowNanos;
  private long foregroundByteCount;
  private final RepairPace pace = new RepairPace(() -> nowNanos, () -> foregroundByteCount);

  @Test
  void idleStoreRepairsAtFullRate() {
    assertThat(chargeAfter(10, 0)).isEqualTo(1);
  }

  @Test
  void busyStoreReachesFullRateAfterAMinuteAndStartsSlowlyAfterAPause() {
    List<Long> costs = Stream.generate(() -> chargeAfter(20, BUSY_BYTE_RATE)).limit(5).toList();

    assertThat(costs).containsExactly(4L, 4L, 4L, 1L, 1L);
    assertThat(chargeAfter(60, BUSY_BYTE_RATE)).isEqualTo(4);
    assertThat(chargeAfter(5, 0)).isEqualTo(1);
  }

  private long chargeAfter(int seconds, long byteRate) {
    nowNanos += seconds * Times.SECOND;
    foregroundByteCount += seconds * byteRate;
    return pace.chargeCopies(1);
  }
}
