package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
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
      FeatureLevelRaiser.raiseLevel(context, command.commandLine().getErr());
    }
  }
}
