package io.fenceline.gateway.status;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.sinks.SinkRegistry;
import io.fenceline.ingest.kafka.KafkaRegistry;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.cluster.WaitSeries;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.OwnerState;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import io.fenceline.transport.TlsFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the cluster's status. It is needed most during an outage, so a part that does not answer
 * becomes a warning instead of a failure. Thread-safe.
 */
final class StatusCollector {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration NODE_REPLY_TIMEOUT = Duration.ofMillis(500);

  private static final long MIN_FEED_BYTE_COUNT = 1 << 20;
  private static final int MIN_CERTIFICATE_DAY_COUNT = 90;

  private final NodeContext context;
  private final LiveMonitor monitor;
  private final SinkRegistry sinks;
  private final KafkaRegistry sources;
  private volatile List<NodeStatus> lastKnownNodes = List.of();

  StatusCollector(ClusterClients cluster) {
    context = cluster.node();
    sinks = new SinkRegistry(cluster.catalog());
    sources = new KafkaRegistry(cluster.catalog());
    monitor = new LiveMonitor(cluster);
  }

  /** The status, and the gate's counters if every shard answered. */
  record Report(
      ClusterStatus status,
      @Nullable GateStatistics completeStatistics,
      boolean isReady,
      StoreSpace space,
      List<OwnerChange> ownerChanges,
      LiveMonitor.@Nullable Observation live,
      @Nullable BackupLag backup) {}

  /** Adds the streams, datasets and calendars to {@link #collectNodeReport}. */
  Report collectReport() {
    var reply =
        limitWait(
            CompletableFuture.supplyAsync(monitor::observeCluster, Thread::startVirtualThread),
            REPLY_TIMEOUT);
    var sinkWarnings =
        limitWait(
            CompletableFuture.supplyAsync(sinks::listWarnings, Thread::startVirtualThread),
            REPLY_TIMEOUT);
    var sourceWarnings =
        limitWait(
            CompletableFuture.supplyAsync(sources::listWarnings, Thread::startVirtualThread),
            REPLY_TIMEOUT);
    var backupReply = askGroup(new CatalogQuery.ListEntries(BackupState.NAMESPACE, "", null));
    Report nodes = collectNodeReport();
    Optional<LiveMonitor.Observation> live = Futures.await(reply);
    List<String> warnings = new ArrayList<>(nodes.status().warnings());
    Futures.await(sinkWarnings).ifPresent(warnings::addAll);
    Futures.await(sourceWarnings).ifPresent(warnings::addAll);
    List<BackupLag> backups =
        BackupLag.listLags(
            Futures.await(backupReply).orElse(List.of()), context.getTimeSource().getWallNanos());
    backups.forEach(lag -> lag.findWarning().ifPresent(warnings::add));
    Optional<BackupLag> backup = backups.stream().findFirst();
    if (live.isPresent()) {
      warnings.addAll(live.get().listWarnings());
    } else if (nodes.completeStatistics() != null) {
      warnings.add("The streams and live datasets could not be listed in time");
    }
    return new Report(
        nodes
            .status()
            .withWarnings(warnings)
            .withBackupAgeSeconds(backup.map(BackupLag::seconds).orElse(null)),
        nodes.completeStatistics(),
        nodes.isReady(),
        nodes.space(),
        nodes.ownerChanges(),
        live.orElse(null),
        backup.orElse(null));
  }

  /**
   * Asks the nodes of the last report that are up and not idle spares, and omits those that do not
   * answer.
   */
  Map<NodeInfo, List<WaitSeries>> collectWaitSeries() {
    var replies = new HashMap<NodeInfo, Future<Optional<List<WaitSeries>>>>();
    for (NodeStatus node : lastKnownNodes) {
      if (!node.isSpare() || node.metrics().getOrDefault("attempt_count", 0L) > 0) {
        replies.put(
            node.node(), askNode(node, node.node().role(), new WaitSeries.ListWaitSeries()));
      }
    }
    var seriesByNode = new HashMap<NodeInfo, List<WaitSeries>>();
    replies.forEach(
        (node, reply) -> Futures.await(reply).ifPresent(series -> seriesByNode.put(node, series)));
    return seriesByNode;
  }

  private static Optional<String> findUpgradeWarning(List<NodeStatus> nodes) {
    long newestLevel =
        nodes.stream()
            .mapToLong(node -> node.metrics().getOrDefault(NodeStatus.FEATURE_LEVEL_METRIC, 0L))
            .max()
            .orElse(0);
    return nodes.stream()
            .anyMatch(node ->
                node.isUp()
                    && node.metrics().getOrDefault(NodeStatus.ACTIVE_LEVEL_METRIC, newestLevel)
                        < newestLevel)
        ? Optional.of(
            "An upgrade is unfinished; run `cluster upgrade` once every node has the new release")
        : Optional.empty();
  }

  Report collectNodeReport() {
    var warnings = new ArrayList<String>();
    var shardReplies = new LinkedHashMap<GroupId, Future<Optional<GateStatistics>>>();
    for (int shard = 0; shard < context.getConfig().gateShardCount(); shard++) {
      GroupId groupId = GroupId.ofGateShard(shard);
      shardReplies.put(groupId, askGroup(new GateQuery.GetGateStatistics(groupId)));
    }
    var voterReplies =
        context.getConfig().listGroupIds().stream()
            .map(groupId -> askGroup(new ListVoters(groupId)))
            .toList();
    // The stores of a superseded cluster exit, so their metrics cannot tell that it has a bucket.
    var ownerReplies =
        context.getConfig().listGroupIds().stream()
            .map(groupId -> askGroup(new TierQuery.GetOwnerState(groupId)))
            .toList();
    List<NodeStatus> nodes = listNodes(warnings);
    List<CompletableFuture<Optional<TierState>>> tierReplies = askTierStates(nodes);
    var gate = new GateStatistics(0, 0, 0, 0, 0, Map.of(), Map.of(), Map.of(), Map.of());
    for (var reply : shardReplies.entrySet()) {
      Optional<GateStatistics> shard = Futures.await(reply.getValue());
      if (shard.isEmpty()) {
        warnings.add("Group %s did not answer; the counters omit it".formatted(reply.getKey()));
      }
      gate = shard.map(gate::merge).orElse(gate);
    }
    GateStatistics completeStatistics = warnings.isEmpty() ? gate : null;
    voterReplies.stream()
        .flatMap(reply -> Futures.await(reply).stream())
        .flatMap(voters -> listVoterWarnings(voters, selectRole(nodes, NodeRole.COORDINATOR)))
        .distinct()
        .forEach(warnings::add);
    if (selectRole(nodes, NodeRole.WORKER).stream().noneMatch(NodeStatus::isInService)) {
      warnings.add("No worker is up, so runs wait");
    }
    if (nodes.stream()
        .anyMatch(node -> node.metrics().getOrDefault(RestoreBarrier.METRIC, 0L) == 1)) {
      warnings.add(
          "A restore is unfinished, so runs wait; repeat `cluster restore` if it has ended");
    }
    findUpgradeWarning(nodes).ifPresent(warnings::add);
    boolean hasEnoughStores =
        NodeStatus.countFailureDomains(selectRole(nodes, NodeRole.STORE))
            >= context.getConfig().getMinCopyCount();
    if (!hasEnoughStores) {
      warnings.add(
          "Too few stores are up: a write needs %d, in distinct failure domains"
              .formatted(context.getConfig().getMinCopyCount()));
    }
    if (gate.hashMismatchCount() > 0) {
      warnings.add(
          "%d recomputations disagreed with published windows".formatted(gate.hashMismatchCount()));
    }
    nodes.stream()
        .filter(node -> node.isUp() && NodeStatus.hasFailedDisk(node.metrics()))
        .map(NodeStatus::node)
        .forEach(node -> warnings.add(formatDiskWarning(node)));
    List<ClusterStatus.Node> described = describeNodes(nodes, gate);
    StoreSpace space = StoreSpace.ofDescribedNodes(described, context.getConfig());
    described.stream()
        .filter(node -> node.state() == ClusterStatus.State.UP)
        .forEach(node -> {
          StoreSpace.findWarning(node).ifPresent(warnings::add);
          StoreSpace.findIndexWarning(node).ifPresent(warnings::add);
        });
    findCertificateWarning(described.stream().map(ClusterStatus.Node::metrics).toList())
        .ifPresent(warnings::add);
    List<OwnerChange> ownerChanges =
        ownerReplies.stream()
            .flatMap(reply -> Futures.await(reply).map(OwnerState::change).stream())
            .toList();
    TierStatus.findOwnerWarning(ownerChanges).ifPresent(warnings::add);
    if (!tierReplies.isEmpty()) {
      warnings.addAll(TierStatus.listWarnings(described));
    }
    boolean hasSpace =
        !space.isKnown()
            || space.getUsableByteCount(SpacePriority.FEED, context.getConfig().getMinCopyCount())
                >= MIN_FEED_BYTE_COUNT;
    return new Report(
        buildStatus(
            described,
            gate,
            warnings,
            TierStatus.sumStates(tierReplies.stream().map(Futures::await).toList())),
        completeStatistics,
        completeStatistics != null && hasEnoughStores && hasSpace,
        space,
        ownerChanges,
        null,
        null);
  }

  static Optional<String> findCertificateWarning(List<Map<String, Long>> nodeMetrics) {
    return nodeMetrics.stream()
        .flatMap(metrics -> Stream.ofNullable(metrics.get(TlsFiles.EXPIRY_METRIC)))
        .min(Comparator.naturalOrder())
        .map(seconds -> Duration.ofSeconds(seconds).toDays())
        .filter(dayCount -> dayCount < MIN_CERTIFICATE_DAY_COUNT)
        .map(dayCount ->
            "The nodes' certificate expires in %d days; renew it with `cluster certificates`"
                .formatted(dayCount));
  }

  private static List<NodeStatus> selectRole(List<NodeStatus> nodes, NodeRole role) {
    return nodes.stream().filter(status -> status.node().role() == role).toList();
  }

  private static Stream<String> listVoterWarnings(
      List<Address> voters, List<NodeStatus> coordinators) {
    return coordinators.stream()
        .filter(status -> status.isInService() && !voters.contains(status.node().address()))
        .map(status ->
            "%1$s does not vote; run `cluster add %1$s`".formatted(status.node().nodeId()));
  }

  private static ClusterStatus buildStatus(
      List<ClusterStatus.Node> nodes,
      GateStatistics gate,
      List<String> warnings,
      ClusterStatus.@Nullable ObjectStore objectStore) {
    long stagedBytes =
        nodes.stream()
            .filter(node ->
                node.role() == ClusterStatus.Role.STORE && node.state() != ClusterStatus.State.DOWN)
            .mapToLong(node -> node.metrics().getOrDefault("staged_bytes", 0L))
            .sum();
    long activeRunCount =
        gate.activeRunCountByOwner().values().stream().mapToLong(Long::longValue).sum();
    return new ClusterStatus(
        nodes,
        stagedBytes,
        gate.getStaleTokenRejectionCount(),
        gate.commitCount(),
        gate.publishedWindowCount(),
        gate.hashMismatchCount(),
        activeRunCount,
        warnings,
        objectStore,
        null);
  }

  /** Asks no group unless a store has a bucket. */
  private List<CompletableFuture<Optional<TierState>>> askTierStates(List<NodeStatus> nodes) {
    return nodes.stream().anyMatch(node -> TierMetrics.hasBucket(node.metrics()))
        ? context.getConfig().listGroupIds().stream()
            .map(groupId -> askGroup(new TierQuery.GetTierState(groupId)))
            .toList()
        : List.of();
  }

  private List<NodeStatus> listNodes(List<String> warnings) {
    Optional<List<NodeStatus>> nodes = Futures.await(askGroup(new ListNodes(null)));
    if (nodes.isPresent()) {
      lastKnownNodes = nodes.get();
    } else if (lastKnownNodes.isEmpty()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The catalog did not answer: " + context.getGroupClient().describeOutage());
    } else {
      warnings.add(
          "The catalog did not answer: %s. A node counts as up if this gateway reaches it"
              .formatted(context.getGroupClient().describeOutage()));
      return lastKnownNodes.stream().map(this::probeNode).toList().stream()
          .map(Futures::await)
          .toList();
    }
    return lastKnownNodes;
  }

  private CompletableFuture<NodeStatus> probeNode(NodeStatus last) {
    return limitWait(
            context.getTransport().send(last.node().address(), new GetMetrics()), REPLY_TIMEOUT)
        .thenApply(metrics ->
            new NodeStatus(
                last.node(),
                metrics.isPresent(),
                last.isDraining(),
                last.silenceMillis(),
                metrics.orElse(last.metrics())));
  }

  /** Asks coordinators and stores directly, because their heartbeats are seconds old. */
  private List<ClusterStatus.Node> describeNodes(List<NodeStatus> nodes, GateStatistics gate) {
    var replies = new ArrayList<Future<ClusterStatus.Node>>();
    for (NodeStatus node : nodes) {
      long leaseCount = gate.leaseCountByWorker().getOrDefault(node.node().nodeId(), 0L);
      replies.add(
          askNode(node, NodeRole.COORDINATOR, new GetLeadership())
              .thenCombine(
                  askNode(node, NodeRole.STORE, new GetMetrics()),
                  (leadership, metrics) ->
                      describeNode(
                          node,
                          leaseCount,
                          leadership.map(Leadership::ledGroupIds).orElse(List.of()),
                          metrics.orElse(node.metrics()))));
    }
    return replies.stream()
        .map(Futures::await)
        .sorted(
            Comparator.comparing(ClusterStatus.Node::role)
                .thenComparingInt(node -> node.id().length())
                .thenComparing(ClusterStatus.Node::id))
        .toList();
  }

  private static ClusterStatus.Node describeNode(
      NodeStatus status, long leaseCount, List<GroupId> ledGroups, Map<String, Long> metrics) {
    NodeInfo node = status.node();
    ClusterStatus.State upState =
        status.isDraining() ? ClusterStatus.State.DRAINING : ClusterStatus.State.UP;
    return new ClusterStatus.Node(
        node.nodeId().name(),
        ClusterStatus.Role.valueOf(node.role().name()),
        node.address().toString(),
        node.pid(),
        status.isUp() ? upState : ClusterStatus.State.DOWN,
        node.dataDirectory(),
        leaseCount,
        !ledGroups.isEmpty(),
        ledGroups.stream().map(GroupId::toString).toList(),
        node.failureDomain(),
        metrics);
  }

  private static String formatDiskWarning(NodeInfo node) {
    return node.role() == NodeRole.STORE
        ? "The disk of store %s completes no write, so its copies do not count; see its log"
            .formatted(node.nodeId())
        : "The disk of coordinator %s completes no write, so its vote does not count"
            .formatted(node.nodeId());
  }

  private <R> CompletableFuture<Optional<R>> askGroup(GroupRequest<R> request) {
    return limitWait(
        CompletableFuture.supplyAsync(
            () -> context.getGroupClient().call(request, REPLY_TIMEOUT),
            Thread::startVirtualThread),
        REPLY_TIMEOUT);
  }

  private <R> CompletableFuture<Optional<R>> askNode(
      NodeStatus status, NodeRole role, Request<R> request) {
    return status.isUp() && status.node().role() == role
        ? limitWait(
            context.getTransport().send(status.node().address(), request), NODE_REPLY_TIMEOUT)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private static <R> CompletableFuture<Optional<R>> limitWait(
      CompletableFuture<R> reply, Duration timeout) {
    return reply
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS);
  }
}
