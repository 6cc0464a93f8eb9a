package io.fenceline.node;

import io.fenceline.core.FencelineException;
import io.fenceline.node.command.NodeCommand;

/** The main class of a node that the launcher starts: {@code fenceline node} without the rest. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new NodeCommand()
            .createCommandLine()
            .setExecutionExceptionHandler((failure, command, _) -> {
              if (!(failure instanceof FencelineException)) {
                throw failure;
              }
              command.getErr().println("error: " + failure.getMessage());
              return 1;
            })
            .execute(arguments));
  }
}
