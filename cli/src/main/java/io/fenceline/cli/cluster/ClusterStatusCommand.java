package io.fenceline.cli.cluster;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.ByteSizes;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Show the nodes and the cluster's counters.")
public final class ClusterStatusCommand extends ClientCommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A local cluster's directory, instead of --config.")
  private @Nullable Path directory;

  @Mixin private JsonOption json;

  @Override
  protected void execute() throws IOException {
    FencelineClient client =
        directory == null
            ? createClient()
            : new FencelineClient(ClientConfig.read(directory.resolve(ClientConfig.FILE_NAME)));
    ClusterStatus status = client.getClusterStatus();
    var nodes = new TextTable("ID", "ROLE", "ADDRESS", "PID", "STATE", "LEASES", "LEADS");
    for (ClusterStatus.Node node : status.nodes()) {
      nodes.addRow(
          node.id(),
          node.role(),
          node.address(),
          node.pid(),
          node.state(),
          node.leaseCount(),
          node.ledGroups());
    }
    TextTable counters =
        new TextTable("active runs", status.activeRunCount())
            .addRow("published windows", status.publishedWindowCount())
            .addRow("staged", ByteSizes.format(status.stagedBytes()))
            .addRow("stale token rejections", status.staleTokenRejectionCount());
    ClusterStatus.ObjectStore objectStore = status.objectStore();
    if (objectStore != null) {
      counters.addRow(
          "in the object store",
          "%s in %d objects"
              .formatted(ByteSizes.format(objectStore.objectBytes()), objectStore.objectCount()));
    }
    if (status.backupAgeSeconds() != null) {
      counters.addRow("backup age", status.backupAgeSeconds() + " s");
    }
    printLine(json.formatOutput(status, nodes + "\n\n" + counters));
    status.warnings().forEach(warning -> printStatus("warning: " + warning));
  }
}
