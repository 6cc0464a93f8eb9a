package io.fenceline.node.command;

import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.Topology;
import io.fenceline.transport.CertificateGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code fenceline cluster certificates}. */
@Command(
    name = "certificates",
    description = {
      "Create a new certificate authority and a TLS certificate for the hosts of the topology and of the current certificate.",
      "Then copy ca.crt and node.p12 to every host, restart all nodes, and give clients the new ca.crt."
    })
public final class ClusterCertificatesCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "HOST", description = "More names by which clients reach a gateway.")
  List<String> extraHosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    try (var _ = directoryOption.lockDirectory()) {
      Topology topology = directory.readTopology();
      List<String> hosts = new ArrayList<>(topology.listHosts());
      try {
        hosts.addAll(directory.getTlsFiles().readHosts());
      } catch (FencelineException e) {
        throw new FencelineException(
            e.getErrorCode(),
            e.getMessage() + ". Delete node.p12, and pass its host names again",
            e);
      }
      hosts.addAll(extraHosts);
      CertificateGenerator.generateFiles(
          directory.getTlsFiles(), hosts.stream().distinct().toList());
      directory.writeTopology(topology);
    }
    return 0;
  }
}
