package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.backup.BackupRepository;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.coordinator.backup.BackupSummary;
import io.fenceline.coordinator.backup.CompleteBackup;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster restore}. */
@Command(
    name = "restore",
    description = {
      "Start a new cluster from a backup.",
      "DIR is a new directory, or one from 'cluster init' whose nodes have never run."
    })
public final class ClusterRestoreCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private BackupOptions backupOptions;
  @Mixin private ObjectStoreOptions objectStoreOptions;
  @Mixin private UserTokenOption userTokenOption;
  @Spec private CommandSpec command;

  @Option(names = "--host", description = "This machine's name in a topology of several hosts.")
  private @Nullable String host;

  @Override
  public Integer call() throws IOException {
    try (BackupRepository repository =
            backupOptions.openRepository(directoryOption.getDirectory());
        CompleteBackup backup = repository.openForRestore(this::isRestoreUnfinished)) {
      restoreCluster(backup);
    }
    return 0;
  }

  private boolean isRestoreUnfinished() {
    ClusterDirectory directory = directoryOption.getDirectory();
    return directory.isInitialized()
        && new LocalCluster(directory, host, _ -> LocalCluster.ExtraOptions.NONE)
            .listNodes(NodeRole.COORDINATOR).stream()
                .anyMatch(node -> BackupRestorer.hasUnfinishedRestore(node.getDataDirectory()));
  }

  private void restoreCluster(CompleteBackup backup) throws IOException {
    BackupSummary summary = backup.getSummary();
    ClusterDirectory directory = directoryOption.getDirectory();
    PrintWriter output = command.commandLine().getErr();
    TierSettings tier = objectStoreOptions.resolveSettings(directory);
    try (var _ = directoryOption.lockDirectory()) {
      if (!directory.isInitialized() && host == null) {
        LocalCluster.initialize(directory, NodeCounts.getLocalDefault(), summary.gateShardCount());
      }
      var cluster = new LocalCluster(directory, host, _ -> LocalCluster.ExtraOptions.NONE);
      if (tier == null) {
        cluster.checkBucketCredentials();
      }
      BackupRestorer restorer = restoreMetadata(cluster, backup);
      if (tier != null) {
        directory.writeTierSettings(tier);
      }

      if (directory.readTopology().listHosts().size() > 1) {
        output.println("The metadata is restored. Run 'cluster up' on the other hosts now.");
      }
      // Workers start last, because an unfinished run would fail without its inputs.
      List<NodeProcess> storageNodes = cluster.listStorageNodes();
      cluster.startNodes(storageNodes);
      cluster.awaitReady(storageNodes);
      try (NodeContext context = OperatorContext.open(directory)) {
        userTokenOption.applyOption(context);
        restorer.restoreBlobs(
            context,
            () -> {
              List<NodeProcess> gateways = cluster.listNodes(NodeRole.GATEWAY);
              cluster.startNodes(gateways);
              cluster.awaitReady(gateways);
              output.printf(
                  "The cluster serves reads. Runs wait until its %s of blobs are copied.%n",
                  ByteSizes.format(summary.blobByteCount()));
              output.flush();
            });
      }
      cluster.start();
      FeatureLevelRaiser.raiseAfterFullStart(cluster, output);
    }
    output.printf(
        "The cluster in %s is ready, with the backup of %s.%n",
        directory.path(), Times.format(summary.startTime()));
    output.println(ClusterRecoverCommand.NEW_GENERATION_NOTICE);
    output.println(userTokenOption.describeEffect());
  }

  private static BackupRestorer restoreMetadata(LocalCluster cluster, CompleteBackup backup)
      throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    List<NodeProcess> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
    if (coordinators.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "--host must name a host that has a coordinator");
    }
    var restorer =
        new BackupRestorer(
            backup, directory.readConfig(), coordinators.getFirst().getDataDirectory());
    if (!restorer.isMetadataRestored()) {
      restorer.checkNoOtherRestore();
      if (cluster.listNodes().stream().anyMatch(node -> Files.exists(node.getDataDirectory()))) {
        throw new FencelineException(
            ErrorCode.ALREADY_EXISTS,
            "The cluster in %s already has data; restore into a new --dir, or start it with 'cluster up'"
                .formatted(directory.path()));
      }
      restorer.restoreMetadata();
    }
    return restorer;
  }
}
