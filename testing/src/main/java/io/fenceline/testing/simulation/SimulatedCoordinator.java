package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.coordinator.gate.GateShard;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator process: the production catalog machine, gate shards and scheduler. */
final class SimulatedCoordinator implements GroupListener<GateMachine> {
  final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final List<ReplicatedGroup<?, ?>> members = new ArrayList<>();
  private final List<GateShard> shards = new ArrayList<>();
  private @Nullable ReplicatedGroup<CatalogEntry, CatalogMachine> catalog;
  private @Nullable SimulatedScheduler scheduler;

  SimulatedCoordinator(SimulatedProcess process, SimulatedCluster cluster) {
    this.process = process;
    this.cluster = cluster;
    process.onStart(this::startMembers);
  }

  boolean believesItLeads(GroupId groupId) {
    return process.isUp() && members.get(groupId.index()).isLeader();
  }

  CompletableFuture<?> handleRequest(GroupRequest<?> request, SimulatedProcess client) {
    if (!believesItLeads(request.groupId())) {
      return CompletableFuture.failedFuture(SimulatedGroup.NOT_LEADER);
    }
    if (request instanceof SchedulerRequest<?> schedulerRequest) {
      return requireNonNull(scheduler).handleRequest(schedulerRequest, client);
    }
    return request.groupId().isCatalog()
        ? callCatalog(requireNonNull(catalog), request)
        : shards.get(request.groupId().getShardIndex()).handleRequest(request);
  }

  @Override
  public void onLeadershipAcquired(GateMachine machine, LogTime now) {
    scheduler = new SimulatedScheduler(process, cluster.network, cluster.shardCount);
  }

  @Override
  public void onLeadershipLost() {
    requireNonNull(scheduler).close();
    scheduler = null;
  }

  private void startMembers() {
    members.clear();
    shards.clear();
    scheduler = null;
    catalog = cluster.catalogGroup.startMember(process);
    members.add(catalog);
    for (SimulatedGroup<GateEntry, GateMachine> group : cluster.gateGroups) {
      ReplicatedGroup<GateEntry, GateMachine> member = group.startMember(process);
      members.add(member);
      shards.add(new GateShard(member));
      if (member.getGroupId().equals(SchedulerRequest.HOST_GROUP)) {
        member.addListener(this);
      }
    }
    process.scheduleRepeatedly(
        400 * Times.MILLISECOND,
        () -> {
          shards.forEach(GateShard::checkTimeouts);
          if (scheduler != null) {
            scheduler.detectFailures();
          }
        });
  }

  private CompletableFuture<?> callCatalog(
      ReplicatedGroup<CatalogEntry, CatalogMachine> group, GroupRequest<?> request) {
    return switch (request) {
      case CatalogCommand command -> group.propose(new CatalogEntry.Command(command));
      case CatalogQuery query -> group.read((machine, _) -> machine.executeQuery(query));
      case RaiseStoreEpoch raise -> group.propose(new CatalogEntry.StoreStart(raise));
      case CheckTokens check ->
          group.read((machine, now) -> machine.getLeaseTable().checkTokens(check.blobIds(), now));
      case GetVerdicts query ->
          group.read((machine, _) -> machine.getBlobLedger().getVerdicts(query.blobIds()));
      case ReadManifest read when read.waitMillis() == 0 ->
          group.read((machine, _) -> machine.readManifest(read));
      case ReadManifest poll -> pollManifest(group, poll);
      default ->
          throw new IllegalArgumentException("The simulated catalog does not answer " + request);
    };
  }

  /** As in production, a long poll is answered from local state, even by a deposed leader. */
  private CompletableFuture<Manifest> pollManifest(
      ReplicatedGroup<CatalogEntry, CatalogMachine> group, ReadManifest poll) {
    Supplier<Manifest> readManifest =
        () -> group.readLocal((machine, _) -> machine.readManifest(poll));
    Manifest manifest = readManifest.get();
    if (manifest.dataset().frontier() >= poll.minFrontier()) {
      return CompletableFuture.completedFuture(manifest);
    }
    var wait = new CompletableFuture<CatalogEntry>();
    long waitNanos =
        Math.clamp(
            poll.minFrontier() - process.getWallNanos(), 0, poll.waitMillis() * Times.MILLISECOND);
    process.schedule(waitNanos, () -> wait.complete(new CatalogEntry.ClockTick()));
    return wait.thenCompose(group::propose).thenApply(_ -> readManifest.get());
  }
}
