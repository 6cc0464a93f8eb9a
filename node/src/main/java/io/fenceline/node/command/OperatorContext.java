package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RpcServer;

/** Gives a command the internal protocol's clients, for work that needs no gateway. */
public final class OperatorContext {
  private OperatorContext() {}

  /** Opens the context of a node that never registers. */
  public static NodeContext open(ClusterDirectory directory) {
    var nodeId = new NodeId("operator");
    ClusterConfig config = directory.readConfig();
    NodeCredentials credentials = directory.loadCredentials(nodeId);
    var address = new Address(LocalCluster.LOOPBACK_HOST, 0);
    NodeInfo node =
        NodeInfo.create(nodeId, NodeRole.GATEWAY, address, nodeId.name(), directory.path());
    return new NodeContext(
        config, node, credentials, RpcServer.start(address, credentials), TimeSource.SYSTEM);
  }
}
