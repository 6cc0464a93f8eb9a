package io.fenceline.store;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.FindCommittedBlobs;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GetStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.MembershipProtocol.HeartbeatReply;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.Request;
import io.fenceline.transport.RequestRouter;
import io.fenceline.transport.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Real stores on loopback sockets, with a scripted coordinator. */
final class StoreFixture implements AutoCloseable {
  static final long CURRENT_TOKEN = 5;

  private record Store(NodeContext context, StoreNode node) {}

  final Map<BlobId, Verdict> verdicts = new ConcurrentHashMap<>();
  final List<BlobRef> committedBlobs = new CopyOnWriteArrayList<>();
  final Set<String> drainingNames = ConcurrentHashMap.newKeySet();
  final Set<String> partitionedNames = ConcurrentHashMap.newKeySet();
  final NodeContext coordinator;
  volatile long replicatedIndex = 1;
  volatile CompletableFuture<?> verdictBarrier = CompletableFuture.completedFuture(null);
  private final Path directory;
  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());
  private final Map<String, Heartbeat> heartbeats = new ConcurrentSkipListMap<>();
  final Map<NodeId, StoreEpoch> epochs = new ConcurrentHashMap<>();
  private final Map<String, Store> stores = new TreeMap<>();
  private ClusterConfig config;

  StoreFixture(Path directory) {
    this.directory = directory;
    coordinator = openContext("coordinator", NodeRole.COORDINATOR, "coordinator", directory);
    RequestRouter router = coordinator.getRouter();
    router.register(
        GetLeadership.class,
        _ -> new Leadership(config.listGroupIds(), List.of(), Map.of(), List.of(), List.of()));
    router.register(
        Heartbeat.class,
        heartbeat -> {
          heartbeats.put(heartbeat.node().nodeId().name(), heartbeat);
          return new HeartbeatReply(
              isDraining(heartbeat),
              List.of(),
              TimeSource.SYSTEM.getWallNanos(),
              FeatureLevel.CURRENT);
        });
    router.register(
        ListNodes.class,
        _ ->
            heartbeats.values().stream()
                .map(heartbeat ->
                    new NodeStatus(
                        heartbeat.node(), true, isDraining(heartbeat), 0, heartbeat.metrics()))
                .toList());
    router.register(
        RaiseStoreEpoch.class,
        request ->
            epochs.merge(
                request.storeId(),
                request.proposed(),
                (current, proposed) -> proposed.epoch() > current.epoch() ? proposed : current));
    router.register(
        GetStoreEpoch.class,
        request -> epochs.getOrDefault(request.storeId(), new StoreEpoch(0, 0)));
    router.register(
        GetGroupStatus.class,
        _ ->
            new GroupStatus(
                new GroupHistory(List.of(1L), List.of(Long.MAX_VALUE), List.of()),
                1,
                1,
                1,
                replicatedIndex,
                0,
                List.of()));
    router.registerAsync(
        CheckTokens.class,
        (request, sender) ->
            partitionedNames.contains(sender.nodeId().name())
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(
                    request.blobIds().stream()
                        .map(blobId -> blobId.fenceToken() == CURRENT_TOKEN)
                        .toList()));
    router.register(
        FindCommittedBlobs.class,
        request ->
            committedBlobs.stream()
                .filter(blob -> request.blobIds().contains(blob.blobId()))
                .toList());
    router.registerAsync(
        GetVerdicts.class,
        (request, _) ->
            verdictBarrier.thenApply(_ ->
                request.blobIds().stream()
                    .map(blobId -> verdicts.getOrDefault(blobId, Verdict.PENDING))
                    .toList()));
  }

  /** Starts a store on an empty directory. */
  void startStore(String name, String failureDomain) throws IOException {
    startStore(
        name, failureDomain, Files.createTempDirectory(directory, name), StoreOptions.DEFAULT);
  }

  void startStore(String name, String failureDomain, Path dataDirectory, StoreOptions options) {
    NodeContext context = openContext(name, NodeRole.STORE, failureDomain, dataDirectory);
    stores.put(name, new Store(context, StoreNode.start(context, options)));
    registerStore(context);
  }

  /** Registers {@code formerName} at the address of the running store {@code name}. */
  void registerFormerName(String name, String formerName) {
    Address address = getContext(name).getNodeInfo().address();
    heartbeats.put(
        formerName,
        new Heartbeat(
            NodeInfo.create(new NodeId(formerName), NodeRole.STORE, address, formerName, directory),
            Map.of()));
  }

  void registerStore(NodeContext context) {
    heartbeats.put(context.getNodeId().name(), new Heartbeat(context.getNodeInfo(), Map.of()));
    context.startHeartbeats();
    coordinator.getNodeDirectory().reloadNodes(NodeRole.STORE);
  }

  void stopStore(String name) throws IOException {
    Store store = stores.remove(name);
    store.context().close();
    store.node().close();
  }

  void removeStore(String name) throws IOException {
    stopStore(name);
    heartbeats.remove(name);
  }

  NodeContext getContext(String name) {
    return stores.get(name).context();
  }

  List<String> listHolders(BlobId blobId) {
    return stores.keySet().stream()
        .filter(name ->
            callStore(name, new FindBlobs(new NodeId(name), List.of(blobId))).getFirst()
                != FindBlobs.NO_COPY)
        .toList();
  }

  <R> R callStore(String name, Request<R> request) {
    return coordinator.getTransport().call(getContext(name).getNodeInfo().address(), request);
  }

  @Override
  public void close() throws IOException {
    for (String name : List.copyOf(stores.keySet())) {
      stopStore(name);
    }
    coordinator.close();
  }

  private boolean isDraining(Heartbeat heartbeat) {
    return drainingNames.contains(heartbeat.node().nodeId().name());
  }

  NodeContext openContext(String name, NodeRole role, String failureDomain, Path dataDirectory) {
    var credentials = new NodeCredentials(new NodeId(name), secret, 1, null);
    RpcServer server = RpcServer.start(new Address("localhost", 0), credentials);
    var address = new Address("localhost", server.getPort());
    if (config == null) {
      config =
          new ClusterConfig(
              ClusterConfig.FORMAT_VERSION,
              List.of(new ClusterConfig.Coordinator(credentials.nodeId(), address)),
              1,
              3);
    }
    return new NodeContext(
        config,
        NodeInfo.create(credentials.nodeId(), role, address, failureDomain, dataDirectory),
        credentials,
        server,
        TimeSource.SYSTEM);
  }
}
