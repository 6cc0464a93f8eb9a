package io.fenceline.raft;

import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.raft.storage.WriteProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Measures for how long a coordinator's disk has completed no write, and decides when a leader must
 * exit. Its heartbeats need no disk, so no follower would replace it.
 *
 * <p>It counts its own rounds, so a pause of the process is no stall. A round never touches the
 * disk or a lock of JRaft. Confined to one thread, except for {@link #getStallMillis}.
 */
final class DiskWatchdog {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A saturated disk stalls for seconds. */
  static final int MIN_STALLED_ROUND_COUNT = 25;

  /** Disks that share a stall do not all end it in the same round. */
  static final int CONFIRMATION_ROUND_COUNT = 5;

  /** The coordinator that it watches. */
  interface Host {
    /** Writes and syncs a file. It runs on the executor, and can block. */
    void probeDisk();

    boolean isLeader();

    /** Returns the metrics of each other voter, which are empty if it does not answer. */
    List<Map<String, Long>> fetchPeerMetrics();

    void haltProcess(long stallMillis);
  }

  private final WriteProgress writes;
  private final Host host;
  private final Executor probeExecutor;
  private long finishedCount;
  private volatile int stalledRoundCount;
  private int confirmedRoundCount;

  DiskWatchdog(WriteProgress writes, Host host, Executor probeExecutor) {
    this.writes = writes;
    this.host = host;
    this.probeExecutor = probeExecutor;
  }

  long getStallMillis() {
    return stalledRoundCount * INTERVAL.toMillis();
  }

  void runRound() {
    boolean isPending = writes.hasPendingWrite();
    long previousCount = finishedCount;
    finishedCount = writes.getFinishedCount();
    boolean hasProgress = finishedCount > previousCount;
    int roundCount = isPending && !hasProgress ? stalledRoundCount + 1 : 0;
    stalledRoundCount = roundCount;
    if (!isPending && !hasProgress) {
      startProbe();
    }
    boolean isReplaceable =
        roundCount > MIN_STALLED_ROUND_COUNT && host.isLeader() && hasWorkingMajority();
    confirmedRoundCount = isReplaceable ? confirmedRoundCount + 1 : 0;
    if (confirmedRoundCount >= CONFIRMATION_ROUND_COUNT) {
      host.haltProcess(getStallMillis());
    }
  }

  private void startProbe() {
    writes.startWrite();
    probeExecutor.execute(() -> {
      try {
        host.probeDisk();
      } finally {
        writes.finishWrite();
      }
    });
  }

  /** Without one, an exit would only turn a stall into an outage that needs an operator. */
  private boolean hasWorkingMajority() {
    List<Map<String, Long>> peers = host.fetchPeerMetrics();
    long workingCount =
        peers.stream()
            .filter(metrics -> metrics.getOrDefault("recovering_group_count", 1L) == 0)
            .filter(metrics ->
                metrics.getOrDefault(NodeStatus.DISK_STALL_METRIC, 0L) <= INTERVAL.toMillis())
            .count();
    return workingCount > (peers.size() + 1) / 2;
  }
}
