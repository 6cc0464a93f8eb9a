package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster renew-identity}. */
@Command(
    name = "renew-identity",
    description = {
      "Give a stopped cluster a new identity and new tokens, which no earlier image of a host accepts.",
      "A cluster of one coordinator needs this before it grows. Run it on one host only."
    })
public final class ClusterRenewIdentityCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    List<NodeSpec> nodes = directory.readTopology().nodes();
    try (var _ = directoryOption.lockDirectory()) {
      // An image of such a configuration would lead alone under the new identity.
      if (directory.readConfig().coordinators().size() == 1) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "cluster.json lists one coordinator; list the new ones there first");
      }
      checkNodesAreStopped(directory, nodes);
      directory.renewIdentity();
    }
    command
        .commandLine()
        .getErr()
        .println(
            "The cluster has a new identity. Copy cluster.json, admin.token and client.json to every host, and start the nodes."
                + " All earlier tokens are void: issue new ones with 'fenceline user token'.");
    return 0;
  }

  private static void checkNodesAreStopped(ClusterDirectory directory, List<NodeSpec> nodes) {
    try (NodeContext context = OperatorContext.open(directory)) {
      List<CompletableFuture<String>> answers =
          nodes.stream()
              .map(node ->
                  context
                      .getTransport()
                      .send(node.address(), new GetMetrics())
                      .handle((_, failure) -> failure == null ? node.nodeId().name() : ""))
              .toList();
      List<String> runningNames =
          answers.stream().map(CompletableFuture::join).filter(name -> !name.isEmpty()).toList();
      if (!runningNames.isEmpty()) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "The nodes %s are running; stop all nodes first".formatted(runningNames));
      }
    }
  }
}
