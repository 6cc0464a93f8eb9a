package io.fenceline.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.MembershipProtocol.HeartbeatReply;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.WaitSeries;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RequestRouter;
import io.fenceline.transport.RpcServer;
import io.fenceline.transport.SocketTransport;
import io.fenceline.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What every role of node is built on: its identity, clocks, listener and clients. A node opens the
 * context, starts its role on it, and then calls {@link #startHeartbeats}. Thread-safe.
 */
public final class NodeContext implements AutoCloseable {
  public static final String UPTIME_METRIC = "uptime_seconds";

  /** The cores that a worker shares with its host's other nodes. */
  public static final String HOST_CORES_METRIC = "host_core_count";

  /** 1 for a worker whose hypervisor takes much of its host's CPU time. */
  public static final String SLOW_HOST_METRIC = "is_host_slow";

  private static final int UNKNOWN_FEATURE_LEVEL = -1;
  private static final Duration FIRST_REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FIRST_REPLY_POLL_INTERVAL = Duration.ofMillis(10);

  private final ClusterConfig config;
  private final NodeInfo nodeInfo;
  private final NodeCredentials credentials;
  private final TimeSource localTimeSource;
  private final SynchronizedClock timeSource;
  private final RpcServer server;
  private final SocketTransport transport;
  private final GroupClient groupClient;
  private final NodeDirectory nodeDirectory;
  private final NodeMetrics metrics = new NodeMetrics();
  private final CompletableFuture<FencelineException> versionRefusal = new CompletableFuture<>();
  private volatile @Nullable PeriodicTask heartbeats;
  private volatile boolean isDraining;
  private volatile boolean isRegistered;
  private volatile int featureLevel = UNKNOWN_FEATURE_LEVEL;
  private volatile Runnable registrationCheck = () -> {};

  /** Takes ownership of {@code server}, which {@code nodeInfo.address()} must reach. */
  public NodeContext(
      ClusterConfig config,
      NodeInfo nodeInfo,
      NodeCredentials credentials,
      RpcServer server,
      TimeSource timeSource) {
    this.config = config;
    this.nodeInfo = nodeInfo;
    this.credentials = credentials;
    localTimeSource = timeSource;
    this.timeSource = new SynchronizedClock(timeSource);
    this.server = server;
    transport = new SocketTransport(credentials);
    groupClient = new GroupClient(transport, config);
    nodeDirectory = new NodeDirectory(groupClient);
    long startNanos = System.nanoTime();
    metrics.registerGauge(UPTIME_METRIC, () -> (System.nanoTime() - startNanos) / Times.SECOND);
    Runtime runtime = Runtime.getRuntime();
    metrics.registerGauge("heap_used_bytes", () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.registerGauge("heap_cache_limit_bytes", HeapAccount.PROCESS::getCacheLimit);
    metrics.registerGauge("heap_reserved_bytes", HeapAccount.PROCESS::getReservedByteCount);
    server.getRouter().register(GetMetrics.class, _ -> metrics.readValues());
    server.getRouter().register(WaitSeries.ListWaitSeries.class, _ -> metrics.listWaitSeries());
  }

  /**
   * Makes {@code check} run before the first heartbeat, and before each that follows a failed one.
   */
  public void setRegistrationCheck(Runnable check) {
    registrationCheck = check;
  }

  /** Registers the node in the catalog and keeps it marked as up. */
  public void startHeartbeats() {
    heartbeats =
        PeriodicTask.start("heartbeat", MembershipProtocol.HEARTBEAT_INTERVAL, this::sendHeartbeat);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public NodeInfo getNodeInfo() {
    return nodeInfo;
  }

  public NodeId getNodeId() {
    return nodeInfo.nodeId();
  }

  public Path getDataDirectory() {
    return Path.of(nodeInfo.dataDirectory());
  }

  public NodeCredentials getCredentials() {
    return credentials;
  }

  /** Returns the clocks whose wall time is the cluster's, from the first heartbeat on. */
  public TimeSource getTimeSource() {
    return timeSource;
  }

  public TimeSource getLocalTimeSource() {
    return localTimeSource;
  }

  public RequestRouter getRouter() {
    return server.getRouter();
  }

  /** Completes with the first node that contacts this one under a later cluster identity. */
  public CompletableFuture<NodeId> getSuccessor() {
    return server.getSuccessor();
  }

  public Transport getTransport() {
    return transport;
  }

  public GroupClient getGroupClient() {
    return groupClient;
  }

  public NodeDirectory getNodeDirectory() {
    return nodeDirectory;
  }

  public NodeMetrics getMetrics() {
    return metrics;
  }

  /** Completes if the catalog refuses this node, because its release does not fit the cluster's. */
  public CompletableFuture<FencelineException> getVersionRefusal() {
    return versionRefusal;
  }

  /** Returns whether the catalog has answered the last heartbeat. */
  public boolean isRegistered() {
    return isRegistered;
  }

  /** Returns whether the last heartbeat's reply said that the node should take no new work. */
  public boolean isDraining() {
    return isDraining;
  }

  /**
   * Returns whether the cluster had reached {@code minFeatureLevel} at the last heartbeat, so that
   * every node understands the requests and formats of that {@link FeatureLevel}. It waits for the
   * first heartbeat's reply, and throws {@code UNAVAILABLE} without one.
   */
  public boolean isAtLeast(int minFeatureLevel) {
    long deadlineNanos = System.nanoTime() + FIRST_REPLY_TIMEOUT.toNanos();
    while (featureLevel == UNKNOWN_FEATURE_LEVEL) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new FencelineException(
            ErrorCode.UNAVAILABLE, "The catalog has answered no heartbeat of " + getNodeId());
      }
      Futures.sleep(FIRST_REPLY_POLL_INTERVAL);
    }
    return isKnownToBeAtLeast(minFeatureLevel);
  }

  /** Never waits, and is false before the first heartbeat's reply. For optional requests only. */
  public boolean isKnownToBeAtLeast(int minFeatureLevel) {
    return featureLevel >= minFeatureLevel;
  }

  @Override
  public void close() {
    PeriodicTask task = heartbeats;
    if (task != null) {
      task.close();
    }
    server.close();
    transport.close();
  }

  private void sendHeartbeat() {
    if (!isRegistered) {
      registrationCheck.run();
    }
    isRegistered = false;
    long sendNanos = timeSource.getMonotonicNanos();
    HeartbeatReply reply;
    try {
      reply = groupClient.call(new Heartbeat(nodeInfo, metrics.readValues()));
    } catch (FencelineException e) {
      if (e.getErrorCode() == ErrorCode.UNSUPPORTED_FORMAT) {
        versionRefusal.complete(e);
      }
      throw e;
    }
    featureLevel = Math.max(reply.featureLevel(), FeatureLevel.RELEASE_0_6);
    isRegistered = true;
    timeSource.recordSample(reply.wallNanos(), sendNanos);
    isDraining = reply.isDraining();
    groupClient.addCoordinatorAddresses(reply.coordinatorAddresses());
    if (featureLevel >= FeatureLevel.RELEASE_0_7) {
      groupClient.watchCoordinators(reply.coordinatorAddresses());
    }
    // Otherwise all nodes would make their handshakes with a restarted coordinator when it leads.
    reply.coordinatorAddresses().forEach(transport::connect);
  }
}
