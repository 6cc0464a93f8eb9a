package io.fenceline.node.command;

import io.fenceline.core.FencelineException;
import java.util.List;
import picocli.CommandLine;

/**
 * Prints the JVM options for the arguments of {@code fenceline node}, one a line, so that {@code
 * bin/fenceline} starts that JVM as {@code cluster up} would.
 */
final class NodeJvmOptions {
  private NodeJvmOptions() {}

  static void main(String[] arguments) {
    listOptions(arguments).forEach(System.out::println);
  }

  /** Returns no options for invalid arguments, which {@code fenceline node} then reports. */
  static List<String> listOptions(String... arguments) {
    var command = new NodeCommand();
    try {
      command.createCommandLine().setUnmatchedArgumentsAllowed(true).parseArgs(arguments);
      return command.listJvmOptions();
    } catch (CommandLine.ParameterException | FencelineException e) {
      return List.of();
    }
  }
}
