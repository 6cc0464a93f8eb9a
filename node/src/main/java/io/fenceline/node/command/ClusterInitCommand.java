package io.fenceline.node.command;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.HostLayout;
import io.fenceline.node.config.Limits;
import io.fenceline.node.config.Topology;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.transport.CertificateGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fenceline cluster init}. */
@Command(
    name = "init",
    description = {
      "Write the configuration, secrets and certificates of a cluster on several hosts.",
      "Copy the directory to each host, and run 'fenceline cluster up --host HOST' there."
    })
public final class ClusterInitCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private ObjectStoreOptions objectStoreOptions;

  @Parameters(
      paramLabel = "FILE",
      description =
          "The hosts, as JSON: {\"hosts\": [{\"host\": \"a\", \"coordinators\": 1, \"stores\": 1,"
              + " \"gateways\": 1, \"workers\": 8}]}")
  private Path layoutFile;

  @Option(names = "--gate-shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int gateShardCount = ClusterConfig.DEFAULT_GATE_SHARD_COUNT;

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("gate-shards", gateShardCount, 1, 256);
    Topology topology = HostLayout.read(layoutFile).toTopology();
    ClusterDirectory directory = directoryOption.getDirectory();
    TierSettings tier = objectStoreOptions.resolveSettings(directory);
    try (var _ = directoryOption.lockDirectory()) {
      if (directory.isInitialized()) {
        throw new FencelineException(
            ErrorCode.ALREADY_EXISTS, directory.path() + " already holds a cluster");
      }
      CertificateGenerator.generateFiles(directory.getTlsFiles(), topology.listHosts());
      if (tier != null) {
        directory.writeTierSettings(tier);
      }
      directory.initialize(topology, gateShardCount);
    }
    return 0;
  }
}
