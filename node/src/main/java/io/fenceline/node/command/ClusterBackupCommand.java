package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.backup.BackupRepository;
import io.fenceline.coordinator.backup.BackupSummary;
import io.fenceline.coordinator.backup.BackupWriter;
import io.fenceline.coordinator.backup.ContinuousBackup;
import io.fenceline.core.Times;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster backup}. */
@Command(
    name = "backup",
    description = {
      "Copy the running cluster's metadata and blobs into a directory or a bucket.",
      "An earlier backup there is replaced, and its blobs are not copied again."
    })
public final class ClusterBackupCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private BackupOptions backupOptions;
  @Spec private CommandSpec command;

  @Option(
      names = "--verify",
      description =
          "Read all blobs of the earlier backup, and fetch the corrupt ones again. Default: a random 1 GiB.")
  private boolean verifiesAll;

  @Option(
      names = "--follow",
      description =
          "Then keep the backup within seconds of the cluster, until this command is ended.")
  private boolean follows;

  @Override
  public Integer call() throws IOException {
    try (NodeContext context = OperatorContext.open(directoryOption.getDirectory());
        BackupRepository backup = backupOptions.openRepository(directoryOption.getDirectory())) {
      var follower = new ContinuousBackup(context, backup);
      if (!follows || verifiesAll || !follower.canResume()) {
        BackupSummary summary = new BackupWriter(context, backup).writeBackup(verifiesAll);
        command
            .commandLine()
            .getErr()
            .printf(
                "%s holds everything acknowledged before %s (%d blobs, %d bytes).%n",
                backup,
                Times.format(summary.startTime()),
                summary.blobCount(),
                summary.blobByteCount());
      }
      if (follows) {
        command.commandLine().getErr().flush();
        follower.followCluster();
      }
    }
    return 0;
  }
}
