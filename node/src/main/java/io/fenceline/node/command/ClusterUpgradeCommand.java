package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "End a rolling upgrade: turn on this release's features once every node runs it.",
      "The previous release can no longer join."
    })
public final class ClusterUpgradeCommand implements Runnable {
  @Mixin private DirectoryOption directoryOption;
  @Spec private CommandSpec command;

  @Override
  public void run() {
    try (NodeContext context = OperatorContext.open(directoryOption.getDirectory())) {
      // The catalog is first, so that it refuses the previous release's nodes from then on.
      for (GroupId groupId : context.getConfig().listGroupIds()) {
        context
            .getGroupClient()
            .call(new AdminProtocol.RaiseFeatureLevel(groupId, FeatureLevel.CURRENT));
      }
    }
    // The other nodes learn the level from their next heartbeat.
    Futures.sleep(MembershipProtocol.HEARTBEAT_INTERVAL.plusSeconds(1));
    command
        .commandLine()
        .getErr()
        .printf("The cluster runs at feature level %d.%n", FeatureLevel.CURRENT);
  }
}
