package io.fenceline.raft;

import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the other coordinators' replica states and clocks. Thread-safe. */
final class PeerMonitor {
  /** A slower reply says too little about the peer's current clock. */
  private static final long MAX_CLOCK_SAMPLE_AGE_NANOS = 200 * Times.MILLISECOND;

  /** Asks a coordinator for its state. */
  record ProbeHost(@Nullable BranchState sender) implements Request<HostState> {}

  /**
   * A coordinator's own wall clock, its cluster clock, its replicas by group index, and its
   * history, restore and branch ids.
   */
  record HostState(
      long wallNanos,
      @Nullable Long clusterNanos,
      long uptimeNanos,
      List<ReplicaState> replicas,
      List<Long> identity) {}

  /** One heartbeat for all the groups that the sender leads. */
  record AnnounceLeadership(List<GroupId> groupIds) implements Request<Ack> {}

  private final HostResources host;
  private final ClusterClock clock;
  private final Supplier<List<Address>> memberSupplier;
  private final PeerReports reports;
  private final BranchGuard branchGuard;
  private final Set<Address> probedPeers = ConcurrentHashMap.newKeySet();

  PeerMonitor(
      HostResources host,
      ClusterClock clock,
      Supplier<List<Address>> memberSupplier,
      BranchGuard branchGuard) {
    this.branchGuard = branchGuard;
    this.host = host;
    this.clock = clock;
    this.memberSupplier = memberSupplier;
    reports = new PeerReports(System::nanoTime, host.historyId()::get);
  }

  /** Probes the peers that have no periodic probe in flight. */
  void probePeers() {
    List<Address> members = memberSupplier.get();
    clock.updateOffset(members.stream().filter(member -> !member.equals(host.address())).toList());
    for (Address peer : listPeers()) {
      if (probedPeers.add(peer)) {
        probePeer(peer).thenRun(() -> probedPeers.remove(peer));
      }
    }
  }

  void announceLeadership(Address peer, List<GroupId> groupIds) {
    if (!peer.equals(host.address())) {
      host.transport().send(peer, new AnnounceLeadership(groupIds));
    }
  }

  /** Probes all peers, and waits for the outcomes. */
  void refreshReports() {
    listPeers().stream().map(this::probePeer).toList().forEach(Futures::await);
  }

  PeerReports getReports() {
    return reports;
  }

  /** Returns the founders and every member that any replica knows. */
  private Set<Address> listPeers() {
    Set<Address> peers = new HashSet<>(host.founders());
    peers.addAll(memberSupplier.get());
    peers.addAll(reports.listMembers());
    peers.remove(host.address());
    return peers;
  }

  private CompletableFuture<?> probePeer(Address peer) {
    long probeNanos = System.nanoTime();
    return host.transport()
        .send(peer, new ProbeHost(branchGuard.getState()))
        .handle((state, _) -> {
          if (state != null
              && (System.nanoTime() - probeNanos < MAX_CLOCK_SAMPLE_AGE_NANOS
                  || !clock.hasSample(peer))) {
            clock.recordSample(peer, state.wallNanos(), state.clusterNanos());
          }
          if (state != null) {
            var branch = new BranchState(state.identity(), state.replicas().getFirst());
            // The check takes a lock of JRaft, which an I/O thread must not await.
            Thread.startVirtualThread(() -> branchGuard.checkPeer(branch));
          }
          reports.recordAnswer(peer, probeNanos, state);
          return peer;
        });
  }
}
