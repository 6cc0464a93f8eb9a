package io.fenceline.coordinator.lease;

import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.transport.ClusterSecret;

/**
 * What a commit demands of a blob's receipts. It must be equal on all replicas.
 *
 * @param minCopyCount the fewest distinct failure domains that must have signed
 */
public record ReceiptPolicy(ClusterSecret secret, int minCopyCount) {
  public static ReceiptPolicy of(NodeContext context) {
    return new ReceiptPolicy(
        context.getCredentials().secret(), context.getConfig().getMinCopyCount());
  }
}
