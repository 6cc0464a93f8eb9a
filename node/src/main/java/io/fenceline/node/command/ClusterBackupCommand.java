package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.backup.BackupRegistry;
import io.fenceline.coordinator.backup.BackupRepository;
import io.fenceline.coordinator.backup.BackupSummary;
import io.fenceline.coordinator.backup.BackupWriter;
import io.fenceline.coordinator.backup.ContinuousBackup;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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

  @Option(
      names = "--forget",
      description =
          "Copy nothing, and end the warning of a continuous backup. BACKUP is its name in that warning.")
  private boolean forgets;

  @Override
  public Integer call() throws IOException {
    if (forgets && (follows || verifiesAll)) {
      throw new ParameterException(
          command.commandLine(), "--forget excludes --follow and --verify");
    }
    try (NodeContext context = OperatorContext.open(directoryOption.getDirectory())) {
      if (forgets) {
        new BackupRegistry(context).forgetFollower(backupOptions.getLocation());
      } else {
        writeBackup(context);
      }
    }
    return 0;
  }

  private void writeBackup(NodeContext context) throws IOException {
    try (BackupRepository backup = backupOptions.openRepository(directoryOption.getDirectory())) {
      String destination = backupOptions.formatDestination();
      var follower = new ContinuousBackup(context, backup, destination);
      if (!follows || verifiesAll || !follower.canResume()) {
        printSummary(
            backup,
            new BackupWriter(context, backup, destination).writeBackup(verifiesAll, follows));
      }
      if (follows) {
        follower.followCluster();
      }
    }
  }

  private void printSummary(BackupRepository backup, BackupSummary summary) {
    PrintWriter output = command.commandLine().getErr();
    output.printf(
        "%s holds everything acknowledged before %s (%d blobs, %d bytes)%s.%n",
        backup,
        Times.format(summary.startTime()),
        summary.blobCount(),
        summary.blobByteCount(),
        summary.lostBlobCount() == 0
            ? ""
            : ", except %d blobs that the cluster has lost".formatted(summary.lostBlobCount()));
    output.flush();
  }
}
