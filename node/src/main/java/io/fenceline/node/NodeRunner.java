package io.fenceline.node;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FatalErrors;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RpcServer;
import io.fenceline.transport.TlsFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ServiceLoader;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifetime of a node in the current process: its directory lock, context and shutdown. */
public record NodeRunner(
    ClusterDirectory directory, NodeSpec spec, Path dataDirectory, Address listenAddress) {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRunner.class);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(4);

  /**
   * Virtual threads are not preempted, and they hash, encrypt and write bulk data. With one carrier
   * a core, that work delays pings and progress reports until healthy nodes are taken for dead.
   */
  private static final int MAX_CARRIER_THREAD_COUNT = 128;

  /** Runs the role until the process is signalled, or the process {@code ownerPid} ends. */
  public void runNode(Function<NodeContext, AutoCloseable> roleStarter, @Nullable Long ownerPid)
      throws IOException {
    if (spec.role() != NodeRole.COORDINATOR) {
      System.getProperties()
          .putIfAbsent(
              "jdk.virtualThreadScheduler.parallelism", Integer.toString(MAX_CARRIER_THREAD_COUNT));
    }
    FatalErrors.enableHalt();
    if (ownerPid != null) {
      exitWithProcess(ownerPid);
    }
    DurableFiles.createDirectories(dataDirectory);
    try (FileChannel lockChannel =
        FileChannel.open(
            dataDirectory.resolve("node.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockDataDirectory(lockChannel);
      NodeContext context = openContext();
      AutoCloseable role = roleStarter.apply(context);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(role, context), "shutdown"));
      context
          .getMetrics()
          .registerGauge(NodeStatus.FEATURE_LEVEL_METRIC, () -> FeatureLevel.CURRENT);
      context.startHeartbeats();
      HeapPrefaulter.startIfEnabled();
      LOGGER.info("Node {} listens on {}", spec.nodeId(), listenAddress);
      throw Futures.await(context.getVersionRefusal());
    }
  }

  /** Fault tests supply a clock that jumps as a {@link TimeSource} service. */
  private NodeContext openContext() throws IOException {
    ClusterConfig config = directory.readConfig();
    NodeCredentials credentials = directory.loadCredentials(spec.nodeId());
    boolean isStorageNode = spec.role() == NodeRole.COORDINATOR || spec.role() == NodeRole.STORE;
    if (isStorageNode) {
      new ClusterFingerprint(credentials.secret(), config.copyCount()).bindDirectory(dataDirectory);
    }
    var context =
        new NodeContext(
            config,
            NodeInfo.create(
                spec.nodeId(), spec.role(), spec.address(), spec.failureDomain(), dataDirectory),
            credentials,
            RpcServer.start(listenAddress, credentials),
            ServiceLoader.load(TimeSource.class).findFirst().orElse(TimeSource.SYSTEM));
    if (credentials.tlsContext() != null) {
      Instant expiryTime = directory.getTlsFiles().readExpiryTime();
      context
          .getMetrics()
          .registerGauge(
              TlsFiles.EXPIRY_METRIC,
              () -> Duration.between(Instant.now(), expiryTime).toSeconds());
    }
    if (isStorageNode) {
      new BucketClaimGuard(directory, context).checkDirectory();
    }
    return context;
  }

  /** Waits briefly, because a killed predecessor holds the lock until the kernel has freed it. */
  private void lockDataDirectory(FileChannel lockChannel) throws IOException {
    long startNanos = System.nanoTime();
    while (lockChannel.tryLock() == null) {
      if (System.nanoTime() - startNanos > LOCK_TIMEOUT.toNanos()) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE, "Another node uses the data directory " + dataDirectory);
      }
      Futures.sleep(Duration.ofMillis(50));
    }
  }

  private static void exitWithProcess(long pid) {
    Runnable halt = () -> Runtime.getRuntime().halt(1);
    ProcessHandle.of(pid).ifPresentOrElse(owner -> owner.onExit().thenRun(halt), halt);
  }

  /** Every role survives a crash, so a shutdown that hangs is cut short. */
  private static void stopNode(AutoCloseable role, NodeContext context) {
    FatalErrors.disableHalt();
    Thread.startVirtualThread(() -> {
      Futures.sleep(SHUTDOWN_TIMEOUT);
      Runtime.getRuntime().halt(1);
    });
    try (context) {
      role.close();
    } catch (Exception e) {
      LOGGER.warn("The node did not stop cleanly", e);
    }
  }
}
