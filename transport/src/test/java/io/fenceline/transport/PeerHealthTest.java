package io.fenceline.transport;

import static io.fenceline.core.Times.MILLISECOND;
import static io.fenceline.core.Times.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private final PeerHealth health = new PeerHealth(0);

  @BeforeEach
  void receiveFirstMessage() {
    health.recordMessage(0);
  }

  @Test
  void peerThatOwesNoMessageStaysHealthy() {
    assertThat(health.isSlow(MINUTE)).isFalse();
  }

  @Test
  void latePeerIsSlowThenFailedThenDown() {
    health.expectMessage(0);

    assertThat(health.isSlow(119 * MILLISECOND)).isFalse();
    assertThat(health.isSlow(120 * MILLISECOND)).isTrue();
    assertThat(health.isFailed(259 * MILLISECOND)).isFalse();
    assertThat(health.isFailed(260 * MILLISECOND)).isTrue();
    assertThat(health.isDown(4_999 * MILLISECOND)).isFalse();
    assertThat(health.isDown(5_000 * MILLISECOND)).isTrue();
  }

  @Test
  void recentPauseDelaysOnlyVerdictOfFailure() {
    health.expectMessage(0);
    health.recordMessage(400 * MILLISECOND);

    health.expectMessage(5_000 * MILLISECOND);
    assertThat(health.isSlow(5_400 * MILLISECOND)).isTrue();
    assertThat(health.isFailed(5_400 * MILLISECOND)).isFalse();
    health.expectMessage(MINUTE);
    assertThat(health.isFailed(MINUTE + 400 * MILLISECOND)).isTrue();
  }

  @Test
  void disconnectedPeerIsLostUnlessItReconnects() {
    health.recordDisconnect(0);
    assertThat(health.isSlow(0)).isTrue();
    assertThat(health.isLost(99 * MILLISECOND)).isFalse();
    assertThat(health.isLost(100 * MILLISECOND)).isTrue();

    health.recordMessage(MINUTE);

    assertThat(health.isSlow(MINUTE)).isFalse();
  }
}
