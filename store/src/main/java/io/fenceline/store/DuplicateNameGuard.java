package io.fenceline.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.StoreProtocol.GetStoreInfo;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a store whose name is registered to another running store, and refuses its later starts. It
 * would otherwise take the name whenever the other one misses its heartbeats. Thread-safe.
 */
final class DuplicateNameGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateNameGuard.class);

  private final NodeContext context;
  private final Path markerFile;
  private final Map<NodeInfo, Long> uptimesByStore = new ConcurrentHashMap<>();

  DuplicateNameGuard(NodeContext context) {
    this.context = context;
    markerFile = context.getDataDirectory().resolve("duplicate_name");
  }

  void checkNotRefused() {
    if (Files.exists(markerFile)) {
      throw new FencelineException(ErrorCode.ALREADY_EXISTS, formatRefusal());
    }
  }

  void haltIfDuplicate() {
    context.getNodeDirectory().reloadNodes(NodeRole.STORE).stream()
        .filter(store -> isDuplicate(store.node()))
        .filter(store -> recordHeartbeat(store) || hasRunningDuplicate(store.node()))
        .map(NodeStatus::node)
        .forEach(this::haltProcess);
  }

  private boolean isDuplicate(NodeInfo store) {
    return store.nodeId().equals(context.getNodeId())
        && !store.address().equals(context.getNodeInfo().address());
  }

  /** Returns whether {@code store} has sent the catalog a heartbeat since the previous call. */
  private boolean recordHeartbeat(NodeStatus store) {
    Long uptime = store.metrics().get(NodeContext.UPTIME_METRIC);
    Long previousUptime = uptime == null ? null : uptimesByStore.put(store.node(), uptime);
    return previousUptime != null && !previousUptime.equals(uptime);
  }

  /** The address of {@code registered} can belong to another store by now, or to this one. */
  private boolean hasRunningDuplicate(NodeInfo registered) {
    return context
        .getTransport()
        .send(registered.address(), new GetStoreInfo())
        .thenApply(this::isDuplicate)
        .exceptionally(_ -> false)
        .join();
  }

  private void haltProcess(NodeInfo registered) {
    try {
      DurableFiles.writeAtomically(markerFile, (registered.address() + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot write address={} to {}: {}", registered.address(), markerFile, e.toString());
    }
    LOGGER.error(formatRefusal());
    Runtime.getRuntime().halt(StoreNode.HALT_EXIT_CODE);
  }

  private String formatRefusal() {
    return "Another store named %s was running at the address in %s. To use this data directory, stop that store for good or give this one another name, and then delete the file"
        .formatted(context.getNodeId(), markerFile);
  }
}
