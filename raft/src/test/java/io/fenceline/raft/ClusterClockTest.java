package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.raft.state.ManualClock;
import io.fenceline.transport.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final List<Address> PEERS = List.of(new Address("a", 1), new Address("b", 1));

  private final ManualClock localClock = new ManualClock();
  private final long trueTime = localClock.getWallNanos();
  private long suspendedNanos;
  private final ClusterClock clock = new ClusterClock(localClock, () -> suspendedNanos);

  @BeforeEach
  void startClock() {
    clock.updateOffset(PEERS);
    samplePeers(trueTime, trueTime);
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
  void ignoresSmallJumpOfOnePeerButFollowsMajority() {
    clock.recordSample(PEERS.getFirst(), trueTime + 3 * Times.SECOND, trueTime);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime);

    localClock.shiftWallClock(3 * Times.SECOND);
    clock.updateOffset(PEERS);
    assertThat(clock.getWallNanos()).isEqualTo(trueTime + 3 * Times.SECOND);
  }

  @Test
  void refusesLargeForwardStepOfMajorityUntilItIsCorrected() {
    samplePeers(trueTime + Times.DAY, trueTime);
    localClock.advanceTime(Times.DAY);
    samplePeers(trueTime + 2 * Times.DAY, trueTime + Times.DAY);

    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.DAY);
    assertThat(clock.getRefusedStepNanos()).isEqualTo(Times.DAY);

    samplePeers(trueTime + Times.DAY, trueTime + Times.DAY);
    assertThat(clock.getRefusedStepNanos()).isZero();
  }

  @Test
  void followsCorrectionOfBackwardStep() {
    samplePeers(trueTime - Times.DAY, trueTime - Times.DAY);
    samplePeers(trueTime, trueTime - Times.DAY);

    assertThat(clock.getWallNanos()).isEqualTo(trueTime);
  }

  @Test
  void followsStepThatThePeersHaveAccepted() {
    samplePeers(trueTime + Times.DAY, trueTime + Times.DAY);

    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.DAY);
  }

  @Test
  void followsSuspensionOfItsHost() {
    suspendedNanos = Times.DAY;
    samplePeers(trueTime + Times.DAY, trueTime);

    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.DAY);
  }

  @ParameterizedTest
  @ValueSource(longs = {8 * Times.SECOND, -Times.DAY})
  void silentPeerVotesForNoChange(long errorNanos) {
    clock.recordSample(PEERS.getFirst(), trueTime + errorNanos, trueTime);
    localClock.advanceTime(Times.DAY);

    clock.recordSample(PEERS.getLast(), trueTime + Times.DAY + errorNanos, trueTime + Times.DAY);

    assertThat(clock.getWallNanos()).isEqualTo(trueTime + Times.DAY);
  }

  @Test
  void startsAtTheTimeOfTheMajority() {
    localClock.shiftWallClock(-Times.DAY);
    var startedClock = new ClusterClock(localClock, () -> 0);
    startedClock.updateOffset(PEERS);

    PEERS.forEach(peer -> startedClock.recordSample(peer, trueTime, null));

    assertThat(startedClock.getWallNanos()).isEqualTo(trueTime);
  }

  @Test
  void restartKeepsThePeersRefusalOfAStep() {
    var startedClock = new ClusterClock(localClock, () -> 0);
    startedClock.updateOffset(PEERS);

    PEERS.forEach(peer -> startedClock.recordSample(peer, trueTime + Times.DAY, trueTime));

    assertThat(startedClock.getWallNanos()).isEqualTo(trueTime);
    assertThat(startedClock.getRefusedStepNanos()).isEqualTo(Times.DAY);
  }

  @Test
  void usesLocalClockWhileItIsCloseToMedian() {
    localClock.shiftWallClock(10 * Times.MILLISECOND);

    assertThat(clock.getWallNanos()).isEqualTo(localClock.getWallNanos());
  }

  private void samplePeers(long wallNanos, long clusterNanos) {
    PEERS.forEach(peer -> clock.recordSample(peer, wallNanos, clusterNanos));
  }
}
