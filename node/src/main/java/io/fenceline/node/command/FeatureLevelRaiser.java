package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.PrintWriter;

/** Ends an upgrade, by raising every group to this release's feature level. */
final class FeatureLevelRaiser {
  private FeatureLevelRaiser() {}

  static void raiseLevel(NodeContext context, PrintWriter output) {
    // The catalog is first, so that it refuses the previous release's nodes from then on.
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      context
          .getGroupClient()
          .call(new AdminProtocol.RaiseFeatureLevel(groupId, FeatureLevel.CURRENT));
    }
    // The other nodes learn the level from their next heartbeat.
    Futures.sleep(MembershipProtocol.HEARTBEAT_INTERVAL.plusSeconds(1));
    output.printf("The cluster runs at feature level %d.%n", FeatureLevel.CURRENT);
  }

  /**
   * Raises the level of a cluster on one host, all of whose nodes the caller has just started. No
   * node of the previous release is left, so nothing is gained by keeping its rules.
   */
  static void raiseAfterFullStart(LocalCluster cluster, PrintWriter output) {
    ClusterDirectory directory = cluster.getDirectory();
    if (directory.readTopology().listHosts().size() > 1) {
      return;
    }
    try (NodeContext context = OperatorContext.open(directory)) {
      boolean isBehind =
          cluster.listNodes(NodeRole.COORDINATOR).stream()
              .map(node -> context.getTransport().send(node.getSpec().address(), new GetMetrics()))
              .map(reply -> Futures.await(reply).get(NodeStatus.ACTIVE_LEVEL_METRIC))
              .anyMatch(level -> level != null && level < FeatureLevel.CURRENT);
      if (isBehind) {
        raiseLevel(context, output);
      }
    } catch (FencelineException e) {
      output.printf("If the cluster was upgraded, run 'cluster upgrade': %s%n", e.getMessage());
    }
  }
}
