package io.fenceline.node.launcher;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Times;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.rpc.cluster.CertificateGenerator;
import io.fenceline.rpc.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Records a worker's ahead-of-time configuration on a temporary cluster with TLS. */
final class NodeTraining {
  private static final NodeCounts NODE_COUNTS = new NodeCounts(1, 1, 1, 2);

  private NodeTraining() {}

  /** The arguments are a new cluster directory, and the configuration file to write. */
  static void main(String[] arguments) throws IOException {
    var directory = new ClusterDirectory(Path.of(arguments[0]));
    directory.createDirectory();
    CertificateGenerator.generateFiles(
        directory.getTlsFiles(), List.of(LocalCluster.LOOPBACK_HOST));
    LocalCluster.initialize(directory, NODE_COUNTS, 1);
    var cluster = new LocalCluster(directory, null, node -> createOptions(node, arguments[1]));
    cluster.start();
    var client = new FencelineClient(ClientConfig.read(directory.getClientConfigFile()));
    new TrainingWorkload(client, directory.path().resolve("market")).runSteps();
    NodeProcess worker = cluster.listNodes(NodeRole.WORKER).getFirst();
    worker.findProcess().ifPresent(ProcessHandle::destroy);
    worker.awaitExit(System.nanoTime() + Times.MINUTE);
    cluster.kill();
  }

  private static LocalCluster.ExtraOptions createOptions(NodeSpec node, String configurationFile) {
    return new LocalCluster.ExtraOptions(
        node.nodeId().name().equals("worker-1")
            ? List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + configurationFile)
            : List.of("-XX:TieredStopAtLevel=1"),
        LocalCluster.ExtraOptions.createTemporary().arguments());
  }
}
