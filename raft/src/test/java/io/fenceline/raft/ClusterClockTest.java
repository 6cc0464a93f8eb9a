package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.raft.state.ManualClock;
import io.fenceline.transport.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final List<Address> PEERS = List.of(new Address("a", 1), new Address("b", 1));

  private final ManualClock localClock = new ManualClock();
  private final long trueTime = localClock.getWallNanos();
  private final ClusterClock clock = new ClusterClock(localClock);

  @BeforeEach
  void samplePeers() {
    PEERS.forEach(peer -> clock.recordSample(peer, trueTime, PEERS));
  }

  @Test
  void ignoresLocalJumpsBeforeTheNextSample() {
    localClock.shiftWallClock(Times.DAY);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime);

    localClock.shiftWallClock(-2 * Times.DAY);
    localClock.advanceTime(Times.SECOND);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.SECOND);
  }

  @Test
  void ignoresJumpOfOnePeerButFollowsMajority() {
    clock.recordSample(PEERS.getFirst(), trueTime + Times.DAY, PEERS);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime);

    localClock.shiftWallClock(Times.DAY);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.DAY);
  }

  @Test
  void usesLocalClockWhileItIsCloseToMedian() {
    localClock.shiftWallClock(10 * Times.MILLISECOND);

    assertThat(clock.getWallNanos()).isEqualTo(localClock.getWallNanos());
  }
}
