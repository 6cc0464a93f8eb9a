package io.fenceline.raft;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.ReportMissingBranch;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.WatchLeadership;
import io.fenceline.raft.state.StateMachine;
import io.fenceline.raft.storage.LogDatabase;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.StorageException;
import io.fenceline.raft.storage.StoredHistoryId;
import io.fenceline.raft.storage.StoredShardCount;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.Relay;
import io.fenceline.transport.RequestRouter;
import io.fenceline.transport.SocketTransport;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one coordinator's replicas of all groups, over one log database and one port. Thread-safe.
 */
public final class RaftHost implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftHost.class);

  static {
    // JRaft's pools keep hundreds of buffers of up to 4 MB for each thread, and never shrink.
    System.setProperty("jraft.recyclers.maxCapacityPerThread", "0");
  }

  private final HostResources resources;
  private final SocketTransport transport;
  private final SocketTransport readTransport;
  private final ClusterClock clock;
  private final PeerMonitor peers;
  private final BranchGuard branchGuard;
  private final Map<GroupId, RaftGroup<?, ?>> groups = new ConcurrentHashMap<>();
  private final LeadershipWatches leadershipWatches = new LeadershipWatches(System.nanoTime());
  private @Nullable PeriodicTask supervisor;
  private @Nullable DiskMonitor diskMonitor;
  private boolean isClosed;
  private boolean isSoleVoter;

  private RaftHost(NodeContext context, RaftDirectory directory) {
    branchGuard = new BranchGuard(directory.getSupersededFile(), this::getBranchState);
    branchGuard.checkNotSuperseded();
    List<Address> founders =
        context.getConfig().coordinators().stream()
            .map(ClusterConfig.Coordinator::address)
            .toList();
    var logDatabase =
        new LogDatabase(directory.getLogDirectory(), isReplicated(context, directory));
    SoleVoterPolicy soleVoterPolicy;
    try {
      soleVoterPolicy =
          new SoleVoterPolicy(logDatabase, context.getConfig(), context.getNodeInfo().address());
    } catch (RuntimeException e) {
      logDatabase.close();
      throw e;
    }
    clock = new ClusterClock(context.getLocalTimeSource(), HostSuspension::measureSuspendedNanos);
    // Separate connections keep Raft messages from queueing behind this node's other requests.
    transport = new SocketTransport(context.getCredentials());
    // Reads run on the threads that receive their confirmations, so those have connections too.
    readTransport = new SocketTransport(context.getCredentials());
    var leadershipCheck =
        new LeadershipCheck(peer -> readTransport.send(peer, new LeadershipCheck.GetTerms()));
    resources =
        new HostResources(
            context.getNodeInfo().address(),
            founders,
            directory,
            logDatabase,
            transport,
            leadershipCheck,
            soleVoterPolicy,
            new StoredHistoryId(logDatabase),
            clock);
    peers = new PeerMonitor(resources, clock, this::listMembers, branchGuard);
    isSoleVoter = directory.isSoleVoter();
  }

  /**
   * Starts the groups, whose indexes must run from 0. If the stored state is corrupt, it is set
   * aside and copied again from the peers.
   */
  public static RaftHost start(
      NodeContext context, RaftSettings settings, List<GroupDefinition<?, ?>> definitions) {
    var directory = new RaftDirectory(context.getDataDirectory());
    try {
      directory.checkFormatVersion();
      return new RaftHost(context, directory).startGroups(context, settings, definitions);
    } catch (StorageException e) {
      if (!e.isCorruption() || settings.trustsDisk() || !isReplicated(context, directory)) {
        throw new FencelineException(
            e.isCorruption() ? ErrorCode.CORRUPT_DATA : ErrorCode.UNAVAILABLE,
            String.valueOf(e.getMessage()),
            e);
      }
      LOGGER.error("Moved corrupt state to {}: {}", directory.quarantineState(), e.getMessage());
      return new RaftHost(context, new RaftDirectory(context.getDataDirectory()))
          .startGroups(context, settings, definitions);
    }
  }

  @SuppressWarnings("unchecked") // The group was created from this definition.
  public <C, M extends StateMachine<C>> RaftGroup<C, M> getGroup(GroupDefinition<C, M> definition) {
    return (RaftGroup<C, M>) getGroup(definition.groupId());
  }

  public RaftGroup<?, ?> getGroup(GroupId groupId) {
    RaftGroup<?, ?> group = groups.get(groupId);
    if (group == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, "The cluster has no group " + groupId);
    }
    return group;
  }

  public RaftDirectory getDirectory() {
    return resources.directory();
  }

  public List<GroupId> listLedGroupIds() {
    return groups.values().stream().filter(RaftGroup::isLeader).map(RaftGroup::getGroupId).toList();
  }

  /** Returns the coordinators that vote in any group. */
  public List<Address> listMembers() {
    return listLocalMembers().stream()
        .flatMap(member -> member.listMembers().stream())
        .distinct()
        .toList();
  }

  /** Returns how far a step that is not followed has put most coordinators' clocks ahead, or 0. */
  public long getRefusedClockStepNanos() {
    return clock.getRefusedStepNanos();
  }

  /** Halts the process if it leads the group alone, and lacks the branch that a store knows. */
  public Ack checkBranch(ReportMissingBranch report) {
    RaftGroup<?, ?> group = getGroup(report.groupId());
    if (group.isLeader()
        && group.hasSoleVoter()
        && !group.getBranchIds().contains(report.branchId())) {
      branchGuard.haltProcess(report.store());
    }
    return Ack.INSTANCE;
  }

  /** Blocks until every peer has answered a new probe or has failed to. */
  public void refreshPeerStates() {
    peers.refreshReports();
  }

  /** Returns the state of this replica of a group, and of each that answered its last probe. */
  public List<ReplicaState> listReachableReplicas(GroupId groupId) {
    return getGroup(groupId)
        .getMember()
        .getState()
        .addTo(peers.getReports().listReplicas(groupId, Long.MAX_VALUE));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (diskMonitor != null) {
      diskMonitor.close();
    }
    if (supervisor != null) {
      supervisor.close();
      recordIdentity();
    }
    runInParallel(List.copyOf(groups.values()), group -> group.getMember().stopNode());
    transport.close();
    readTransport.close();
    resources.logDatabase().close();
  }

  /** Returns whether peers can replace the state in {@code directory}. */
  private static boolean isReplicated(NodeContext context, RaftDirectory directory) {
    return context.getConfig().coordinators().size() > 1 && !directory.isSoleVoter();
  }

  private RaftHost startGroups(
      NodeContext context, RaftSettings settings, List<GroupDefinition<?, ?>> definitions) {
    try {
      StoredShardCount.checkShardCount(
          resources.logDatabase(), context.getConfig().gateShardCount());
      runInParallel(definitions, this::startGroup);
      resources.directory().syncEntries();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    resources.logDatabase().setFailureHandler(LogApplier::haltProcess);
    List<RaftMember> members = listLocalMembers();
    if (settings.trustsDisk()) {
      members.forEach(member -> member.getGate().forceOpen());
    }
    if (!resources.soleVoterPolicy().hasConfiguredPeers()) {
      context.getSuccessor().thenAccept(RaftHost::haltOutdatedProcess);
    } else if (isSoleVoter && !settings.trustsDisk()) {
      LOGGER.warn(
          "This sole voter waits for all coordinators of cluster.json. If they are lost and its disk is current, start it once with --trust-disk");
    }
    registerHandlers(context, members);
    registerMetrics(context, members);
    var groupSupervisor = new GroupSupervisor(members, peers, settings);
    var monitor = new DiskMonitor(context, this, resources.logDatabase().getWriteProgress());
    diskMonitor = monitor;
    supervisor =
        PeriodicTask.startOnPlatformThread(
            "raft-supervisor",
            GroupSupervisor.INTERVAL,
            () -> superviseGroups(groupSupervisor, monitor));
    return this;
  }

  /** A coordinator without configured peers would go on serving clients that have old tokens. */
  private static void haltOutdatedProcess(NodeId successor) {
    LogApplier.haltProcess(
        new FencelineException(
            ErrorCode.INVALID_STATE,
            "This coordinator has led alone, but %s has a later cluster identity. Copy cluster.json, admin.token and client.json from its host. If this disk is an old image, also start the coordinator, and the stores that ran with it, on new, empty directories"
                .formatted(successor)));
  }

  private synchronized void superviseGroups(GroupSupervisor groupSupervisor, DiskMonitor monitor) {
    if (!isClosed) {
      monitor.setVoters(getGroup(GroupId.CATALOG).getMember().listMembers());
      groupSupervisor.runRound();
      leadershipWatches.updateGroups(listLedGroupIds(), System.nanoTime());
      groups.values().forEach(RaftGroup::updateBranch);
      recordIdentity();
    }
  }

  private BranchState getBranchState() {
    RaftGroup<?, ?> catalog = getGroup(GroupId.CATALOG);
    List<Long> appliedIdentity = catalog.getIdentity();
    List<Long> storedIdentity = resources.historyId().get();
    return new BranchState(
        appliedIdentity.size() > storedIdentity.size() ? appliedIdentity : storedIdentity,
        catalog.getMember().getState());
  }

  /** Stores what the next start must know before it has applied the log. */
  private void recordIdentity() {
    if (getGroup(GroupId.CATALOG).getMember().getGate().getPhase() != VoteGate.Phase.CLOSED) {
      resources.historyId().clearSeedTime();
    }
    resources.historyId().update(getGroup(GroupId.CATALOG).getIdentity());
    boolean hasSoleGroup =
        listLocalMembers().stream()
            .anyMatch(member -> member.listMembers().equals(List.of(resources.address())));
    if (!hasSoleGroup) {
      resources.soleVoterPolicy().resetWitnesses();
    }
    if (hasSoleGroup != isSoleVoter) {
      resources.directory().setSoleVoter(hasSoleGroup);
      resources.logDatabase().setReplicated(!hasSoleGroup);
      isSoleVoter = hasSoleGroup;
    }
  }

  private <C, M extends StateMachine<C>> void startGroup(GroupDefinition<C, M> definition) {
    var group = new RaftGroup<>(definition, resources);
    groups.put(definition.groupId(), group);
    group.getMember().startNode();
  }

  private void registerHandlers(NodeContext context, List<RaftMember> members) {
    long startNanos = System.nanoTime();
    RequestRouter router = context.getRouter();
    router.registerAsync(
        RaftMessage.RaftCall.class,
        (call, caller) ->
            getGroup(call.groupId())
                .getMember()
                .getEndpoint()
                .receiveRequest(call.message(), caller));
    router.register(
        LogSource.FetchLog.class,
        fetch ->
            Futures.await(getGroup(fetch.groupId()).getMember().getLogSource().fetchPage(fetch)));
    router.register(
        PeerMonitor.ProbeHost.class,
        probe -> {
          if (probe.sender() != null) {
            branchGuard.checkPeer(probe.sender());
          }
          return new PeerMonitor.HostState(
              context.getLocalTimeSource().getWallNanos(),
              clock.findEstablishedNanos(),
              System.nanoTime() - startNanos,
              members.stream().map(RaftMember::getState).toList(),
              resources.historyId().get());
        });
    router.registerAsync(
        PeerMonitor.AnnounceLeadership.class,
        (announcement, caller) -> {
          announcement
              .groupIds()
              .forEach(groupId ->
                  members.get(groupId.index()).getEndpoint().recordLeaderContact(caller));
          return CompletableFuture.completedFuture(Ack.INSTANCE);
        });
    router.registerAsync(
        LeadershipCheck.GetTerms.class,
        (_, _) ->
            CompletableFuture.completedFuture(
                members.stream().map(RaftMember::getKnownTerm).toList()));
    router.registerAsync(
        GetLogCutoffs.class, (request, _) -> getGroup(request.groupId()).readCutoffs());
    router.registerAsync(
        ContainsPosition.class,
        (request, _) -> getGroup(request.groupId()).containsPosition(request.position()));
    router.register(GetLeadership.class, _ -> describeLeadership());
    router.registerAsync(
        WatchLeadership.class, (request, _) -> leadershipWatches.watchGroups(request));
    Relay.registerRoute(router, context.getTransport());
  }

  private Leadership describeLeadership() {
    Map<GroupId, Address> followedLeaders = new HashMap<>();
    Set<Address> awaitedAddresses = new LinkedHashSet<>();
    for (RaftMember member : listLocalMembers()) {
      Address leader = member.findLeader();
      if (leader == null) {
        awaitedAddresses.addAll(
            member.getRecovery().listAbsentPeers(listReachableReplicas(member.getGroupId())));
      } else if (!leader.equals(resources.address()) && transport.isResponsive(leader)) {
        followedLeaders.put(member.getGroupId(), leader);
      }
    }
    return new Leadership(
        listLedGroupIds(),
        listMembers(),
        followedLeaders,
        List.copyOf(awaitedAddresses),
        peers.getReports().listForeignPeers());
  }

  private void registerMetrics(NodeContext context, List<RaftMember> members) {
    NodeMetrics metrics = context.getMetrics();
    metrics.registerGauge("led_group_count", () -> listLedGroupIds().size());
    metrics.registerGauge(
        "recovering_group_count", () -> members.stream().filter(this::isRecovering).count());
    metrics.registerGauge(
        "raft_term_sum", () -> members.stream().mapToLong(member -> member.getTerm()).sum());
    metrics.registerGauge(
        "clock_error_millis",
        () ->
            (context.getLocalTimeSource().getWallNanos() - clock.getWallNanos())
                / Times.MILLISECOND);
  }

  /** A coordinator that has not been added to a group has nothing to recover. */
  private boolean isRecovering(RaftMember member) {
    return switch (member.getGate().getPhase()) {
      case CLOSED -> true;
      case CATCHING_UP ->
          ReplicaState.findNewest(listReachableReplicas(member.getGroupId()))
              .members()
              .contains(resources.address());
      case OPEN -> false;
    };
  }

  private List<RaftMember> listLocalMembers() {
    return IntStream.range(0, groups.size())
        .mapToObj(index -> getGroup(new GroupId(index)).getMember())
        .toList();
  }

  /** Waits for all actions, and then throws the failure of one. */
  private static <T> void runInParallel(List<T> items, Consumer<T> action) {
    try {
      CompletableFuture.allOf(
              items.stream()
                  .map(item ->
                      CompletableFuture.runAsync(
                          () -> action.accept(item), Thread.ofPlatform()::start))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
