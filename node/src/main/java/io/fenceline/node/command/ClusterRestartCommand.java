package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster restart}. */
@Command(
    name = "restart",
    description = {
      "Restart this machine's nodes with this release, one at a time, while the cluster serves.",
      "Run it on one host at a time."
    })
public final class ClusterRestartCommand implements Callable<Integer> {
  /** A coordinator leads its groups again 15 s after its start. */
  private static final Duration PAUSE = Duration.ofSeconds(20);

  @Mixin private DirectoryOption directoryOption;
  @Spec private CommandSpec command;

  @Option(names = "--host", description = "This machine's name in a topology of several hosts.")
  private @Nullable String host;

  @Override
  public Integer call() throws IOException {
    var cluster = new LocalCluster(directoryOption.getDirectory(), host, _ -> ExtraOptions.NONE);
    TierSettings tier = cluster.getDirectory().readTierSettings();
    if (tier != null && !cluster.listNodes(NodeRole.STORE).isEmpty()) {
      // The stores inherit this process's keys, and would all lose the bucket with wrong ones.
      ObjectTier.checkAccess(tier);
    }
    try (var _ = directoryOption.lockDirectory();
        NodeContext context = OperatorContext.open(cluster.getDirectory())) {
      new RollingRestart(cluster, context, PAUSE, command.commandLine().getErr()::println)
          .restartNodes();
    }
    return 0;
  }
}
