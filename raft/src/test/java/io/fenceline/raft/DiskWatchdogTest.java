package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.raft.storage.WriteProgress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DiskWatchdogTest implements DiskWatchdog.Host {
  private static final int HALT_ROUND_COUNT =
      DiskWatchdog.MIN_STALLED_ROUND_COUNT + DiskWatchdog.CONFIRMATION_ROUND_COUNT;
  private static final Map<String, Long> WORKING = Map.of("recovering_group_count", 0L);
  private static final Map<String, Long> STALLED =
      Map.of("recovering_group_count", 0L, NodeStatus.DISK_STALL_METRIC, 20_000L);

  private final WriteProgress writes = new WriteProgress();
  private final Queue<Runnable> probes = new ArrayDeque<>();
  private final DiskWatchdog watchdog = new DiskWatchdog(writes, this, probes::add);
  private List<Map<String, Long>> peers = List.of(WORKING, WORKING);
  private boolean isLeader = true;
  private boolean isHalted;

  @Test
  void leaderExitsOnlyAfterALongStall() {
    writes.startWrite();

    runRounds(HALT_ROUND_COUNT - 1);
    assertThat(isHalted).isFalse();
    runRounds(1);
    assertThat(isHalted).isTrue();
  }

  @Test
  void eachFinishedWriteEndsTheStall() {
    writes.startWrite();
    for (int index = 0; index < 5; index++) {
      runRounds(HALT_ROUND_COUNT - 1);
      writes.startWrite();
      writes.finishWrite();
    }

    assertThat(isHalted).isFalse();
  }

  @Test
  void leaderStaysWithoutAWorkingMajorityOfOthers() {
    writes.startWrite();
    for (List<Map<String, Long>> others :
        List.<List<Map<String, Long>>>of(
            List.of(), List.of(WORKING), List.of(WORKING, STALLED), List.of(WORKING, Map.of()))) {
      peers = others;
      runRounds(2 * HALT_ROUND_COUNT);
    }

    assertThat(isHalted).isFalse();
  }

  @Test
  void idleFollowerReportsItsStalledProbeAndStays() {
    isLeader = false;

    runRounds(61);

    assertThat(watchdog.getStallMillis()).isEqualTo(60_000);
    assertThat(isHalted).isFalse();
    probes.remove().run();
    runRounds(1);
    assertThat(watchdog.getStallMillis()).isZero();
  }

  private void runRounds(int count) {
    for (int index = 0; index < count; index++) {
      watchdog.runRound();
    }
  }

  @Override
  public void probeDisk() {}

  @Override
  public boolean isLeader() {
    return isLeader;
  }

  @Override
  public List<Map<String, Long>> fetchPeerMetrics() {
    return peers;
  }

  @Override
  public void haltProcess(long stallMillis) {
    isHalted = true;
  }
}
