package io.fenceline.protocol.cluster;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.transport.Address;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * Describes one running process of a node.
 *
 * @param address the advertised address of its RPC server
 * @param failureDomain names what fails together with it, such as its host or rack
 * @param incarnation a random number drawn at each start
 */
public record NodeInfo(
    NodeId nodeId,
    NodeRole role,
    Address address,
    String failureDomain,
    String dataDirectory,
    long pid,
    long incarnation) {
  /** Describes the current process. */
  public static NodeInfo create(
      NodeId nodeId, NodeRole role, Address address, String failureDomain, Path dataDirectory) {
    return new NodeInfo(
        nodeId,
        role,
        address,
        failureDomain,
        dataDirectory.toAbsolutePath().toString(),
        ProcessHandle.current().pid(),
        new SecureRandom().nextLong());
  }

  /**
   * Throws {@code ALREADY_EXISTS} if this is a store, and {@code running} is another with its name.
   */
  public void checkDistinctStore(NodeInfo running) {
    if (role == NodeRole.STORE
        && nodeId.equals(running.nodeId)
        && !address.equals(running.address)) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "Another store named %s is up at %s. Stop one of them, or give this one another name"
              .formatted(nodeId, running.address));
    }
  }
}
