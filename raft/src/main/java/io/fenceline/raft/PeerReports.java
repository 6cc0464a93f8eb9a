package io.fenceline.raft;

import io.fenceline.core.GroupId;
import io.fenceline.transport.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last answer of each peer to a probe.
 *
 * <p>Invariant: the listed reports come from processes that were all running at one instant, and
 * describe them after it. An entry could otherwise move from a disk that is later lost to one that
 * was reported earlier, and be in neither report. Thread-safe.
 */
final class PeerReports {
  /** {@code startNanos} is the latest time at which the peer's process can have started. */
  private record Report(PeerMonitor.HostState state, long probeNanos, long startNanos) {}

  private final LongSupplier monotonicNanos;
  private final Supplier<List<Long>> ownHistoryId;
  private final Map<Address, Report> reports = new LinkedHashMap<>();

  /** {@code ownHistoryId} gives this coordinator's history and restore ids, if it has them. */
  PeerReports(LongSupplier monotonicNanos, Supplier<List<Long>> ownHistoryId) {
    this.ownHistoryId = ownHistoryId;
    this.monotonicNanos = monotonicNanos;
  }

  /** Records the answer to a probe that was sent at {@code probeNanos}; null if it failed. */
  synchronized void recordAnswer(
      Address peer, long probeNanos, PeerMonitor.@Nullable HostState state) {
    if (state == null) {
      reports.remove(peer);
    } else {
      reports.put(
          peer, new Report(state, probeNanos, monotonicNanos.getAsLong() - state.uptimeNanos()));
    }
  }

  /** Returns the peers' states of one group, if not older than {@code maxAgeNanos}. */
  synchronized List<ReplicaState> listReplicas(GroupId groupId, long maxAgeNanos) {
    long nowNanos = monotonicNanos.getAsLong();
    return reports.values().stream()
        .filter(this::isOfOwnHistory)
        .filter(report -> nowNanos - report.probeNanos() <= maxAgeNanos && followsAllStarts(report))
        .map(report -> report.state().replicas().get(groupId.index()))
        .toList();
  }

  /** Returns the peers whose reports are ignored because of their history. */
  synchronized List<Address> listForeignPeers() {
    return reports.entrySet().stream()
        .filter(entry -> !isOfOwnHistory(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the peer's uptime at its last report, or 0. */
  synchronized long getUptimeNanos(Address peer) {
    Report report = reports.get(peer);
    return report == null ? 0 : report.state().uptimeNanos();
  }

  /** Returns every member that any peer's replica knows. */
  synchronized List<Address> listMembers() {
    return reports.values().stream()
        .flatMap(report -> report.state().replicas().stream())
        .flatMap(replica -> replica.members().stream())
        .toList();
  }

  /**
   * Raft would take the entries of another founding or restore for its own. A coordinator without a
   * history cannot choose between two.
   */
  private boolean isOfOwnHistory(Report report) {
    List<Long> identity = report.state().identity();
    List<Long> ownIdentity = ownHistoryId.get();
    return areCompatible(identity, ownIdentity)
        && (identity.size() <= ownIdentity.size()
            || reports.values().stream()
                .map(other -> other.state().identity())
                .filter(other -> areCompatible(other, ownIdentity))
                .allMatch(other -> areCompatible(other, identity)));
  }

  /** A coordinator lacks the ids whose entries it has not applied yet. */
  private static boolean areCompatible(List<Long> first, List<Long> second) {
    int idCount = Math.min(first.size(), second.size());
    return IntStream.range(0, idCount)
        .allMatch(index -> areCompatible(first.get(index), second.get(index)));
  }

  /** A negated seed time matches another one, and any later restore id. */
  private static boolean areCompatible(long first, long second) {
    long least = Math.min(first, second);
    long greatest = Math.max(first, second);
    return first == second || greatest < 0 || (least < 0 && greatest > -least);
  }

  private boolean followsAllStarts(Report report) {
    return reports.values().stream()
        .allMatch(other -> report.probeNanos() - other.startNanos() >= 0);
  }
}
