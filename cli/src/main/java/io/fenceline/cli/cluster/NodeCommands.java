package io.fenceline.cli.cluster;

import io.fenceline.cli.ClientCommand;
import io.fenceline.client.cluster.NodeApi;
import io.fenceline.client.cluster.StopSafety;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code fenceline cluster add|check-stop|drain|remove}. */
public final class NodeCommands {
  private NodeCommands() {}

  abstract static class NamedNodeCommand extends ClientCommand {
    @Parameters(paramLabel = "NODE", description = "The node's id, such as coordinator-4.")
    String node;
  }

  /** {@code cluster add}. */
  @Command(
      description = {
        "Make a running coordinator a voter, or cancel a node's draining.",
        "Other nodes join as soon as they start."
      })
  public static final class Add extends NamedNodeCommand {
    @Override
    protected void execute() {
      callEndpoint(NodeApi.ADD_NODE, new NodeApi.NodeRequest(node));
      printStatus("Node %s is in service.".formatted(node));
    }
  }

  /** {@code cluster check-stop}. */
  @Command(description = "Check that a node is safe to stop. Fails with the reasons if it is not.")
  public static final class CheckStop extends NamedNodeCommand {
    @Override
    protected void execute() {
      var request = new NodeApi.NodeRequest(node);
      StopSafety safety = callEndpoint(NodeApi.CHECK_STOP, request);
      if (safety.isVerifying()) {
        printStatus("Reading the other copies of the blobs of %s.".formatted(node));
      }
      while (safety.isVerifying()) {
        safety = callEndpoint(NodeApi.CHECK_STOP, request);
      }
      if (!safety.isSafe()) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "Node %s is not safe to stop yet: %s"
                .formatted(node, String.join("; ", safety.reasons())));
      }
      printStatus("Node %s is safe to stop.".formatted(node));
    }
  }

  /** {@code cluster drain}. */
  @Command(
      description =
          "Move a node's tasks, blobs or votes to other nodes, and wait until it can be stopped.")
  public static final class Drain extends NamedNodeCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Override
    protected void execute() {
      printStatus("Draining %s...".formatted(node));
      while (!callEndpoint(NodeApi.DRAIN_NODE, new NodeApi.NodeRequest(node)).isDrained()) {
        Futures.sleep(POLL_INTERVAL);
      }
      printStatus(
          "Node %s is drained. Stop it, and then run 'cluster remove %s'.".formatted(node, node));
    }
  }

  /** {@code cluster remove}. */
  @Command(description = "Remove a stopped or lost node from the cluster.")
  public static final class Remove extends NamedNodeCommand {
    @Override
    protected void execute() {
      callEndpoint(NodeApi.REMOVE_NODE, new NodeApi.NodeRequest(node));
      printStatus(
          "Node %s is removed. Delete it from topology.json, or 'cluster up' starts it again."
              .formatted(node));
    }
  }
}
