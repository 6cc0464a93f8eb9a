package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster discard-lost-blobs}. */
@Command(
    name = "discard-lost-blobs",
    description = {
      "Let the stores delete the blobs of the writes that a forced recovery has lost.",
      "They are the only copies, and a lost coordinator's disk is useless without them."
    })
public final class ClusterDiscardLostBlobsCommand implements Runnable {
  @Mixin private DirectoryOption directoryOption;
  @Spec private CommandSpec command;

  @Option(
      names = "--accept-data-loss",
      required = true,
      description = "Confirm that the loss is final.")
  private boolean isConfirmed;

  @Override
  public void run() {
    if (!isConfirmed) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, "--accept-data-loss must be true");
    }
    try (NodeContext context = OperatorContext.open(directoryOption.getDirectory())) {
      for (GroupId groupId : context.getConfig().listGroupIds()) {
        context.getGroupClient().call(new FencingProtocol.DiscardLostBlobs(groupId));
      }
    }
    command
        .commandLine()
        .getErr()
        .println("The stores delete the lost blobs as they check them again.");
  }
}
