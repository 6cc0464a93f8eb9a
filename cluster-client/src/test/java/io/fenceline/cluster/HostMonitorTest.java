package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HostMonitorTest {
  private long nowNanos;
  private double stolenFraction;
  private final HostMonitor monitor =
      new HostMonitor(() -> Optional.of(new CpuMeter.Usage(0, stolenFraction)), () -> nowNanos);

  @Test
  void hostIsSlowFromLastingStealUntilThatHasAlmostEnded() {
    assertThat(isSlowAfter(0.6, 1)).isFalse();
    assertThat(isSlowAfter(0.2, 20)).isFalse();
    assertThat(isSlowAfter(0.5, 3)).isTrue();
    assertThat(isSlowAfter(0.2, 20)).isTrue();
    assertThat(isSlowAfter(0.02, 5)).isFalse();
  }

  private boolean isSlowAfter(double newStolenFraction, int seconds) {
    stolenFraction = newStolenFraction;
    for (int second = 0; second < seconds; second++) {
      nowNanos += Times.SECOND;
      var _ = monitor.isHostSlow();
    }
    return monitor.isHostSlow();
  }
}
