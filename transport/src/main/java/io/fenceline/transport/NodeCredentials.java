package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node presents to its peers.
 *
 * @param gateShardCount must equal the peers', because it assigns each flow to a shard
 * @param tlsContext the node's certificate and the cluster's CA; null limits the node to loopback
 */
public record NodeCredentials(
    NodeId nodeId,
    ClusterSecret secret,
    int gateShardCount,
    @Nullable SSLContext tlsContext,
    ClusterIdentity identity) {
  /** Creates the credentials of a cluster whose identity was never renewed. */
  public NodeCredentials(
      NodeId nodeId, ClusterSecret secret, int gateShardCount, @Nullable SSLContext tlsContext) {
    this(nodeId, secret, gateShardCount, tlsContext, ClusterIdentity.INITIAL);
  }

  /** Refuses unencrypted traffic on any address but loopback. */
  public void checkTlsRequirement(Address address) {
    if (tlsContext == null && !address.isLoopback()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Address %s is not loopback and needs TLS: run 'fenceline cluster certificates'"
              .formatted(address));
    }
  }
}
