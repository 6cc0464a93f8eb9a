package io.fenceline.cli;

import static java.util.Map.entry;

import io.fenceline.cli.ingest.FeedSendCommand;
import io.fenceline.cli.ingest.GenerateCommand;
import io.fenceline.cli.ingest.ImportCommand;
import io.fenceline.node.command.ClusterCertificatesCommand;
import io.fenceline.node.command.ClusterDownCommand;
import io.fenceline.node.command.ClusterInitCommand;
import io.fenceline.node.command.ClusterUpCommand;
import io.fenceline.node.command.NodeCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Lists the commands, and builds the part of the command tree that an invocation needs: picocli
 * inspects a command by reflection, which is too slow to do for all of them at every start.
 */
final class CommandTable {
  /** The first words of the commands that have two, with their descriptions. */
  private static final Map<String, String> GROUPS =
      Map.ofEntries(
          entry("calendar", "Manage trading calendars."),
          entry("cluster", "Start, stop, inspect and administer a cluster."),
          entry("dataset", "Inspect, read, open and export datasets."),
          entry("feed", "Append records to a live dataset."),
          entry("flow", "Check flows and list their versions."),
          entry("kafka", "Feed datasets from Kafka topics."),
          entry("live", "Start and stop live streams."),
          entry("model", "Manage the models that predict() scores."),
          entry("operator", "Manage users' own operators."),
          entry("results", "Read, follow, explain and verify published results."),
          entry("runs", "Inspect and control runs."),
          entry("snapshot", "Seal and list snapshots."),
          entry("user", "Manage users, roles, tokens and quotas."));

  private static final Map<String, Class<?>> COMMANDS = new TreeMap<>();

  static {
    // Nodes and the local cluster
    COMMANDS.put("node", NodeCommand.class);
    COMMANDS.put("cluster up", ClusterUpCommand.class);
    COMMANDS.put("cluster down", ClusterDownCommand.class);
    COMMANDS.put("cluster init", ClusterInitCommand.class);
    COMMANDS.put("cluster certificates", ClusterCertificatesCommand.class);

    // Administration

    // Data input
    COMMANDS.put("feed send", FeedSendCommand.class);
    COMMANDS.put("generate", GenerateCommand.class);
    COMMANDS.put("import", ImportCommand.class);

    // Operators and models

    // Flows, runs and results

    // Tools
    COMMANDS.put("completion", CompletionCommand.class);
  }

  private CommandTable() {}

  /** Adds the command that {@code arguments} name to {@code root}, or all if they name none. */
  static void addCommands(CommandLine root, List<String> arguments) {
    String words = String.join(" ", removeConfigOption(arguments)) + " ";
    for (String name : COMMANDS.keySet()) {
      if (words.startsWith(name + " ") && !name.equals("completion")) {
        addCommand(root, name);
        return;
      }
    }
    for (String name : COMMANDS.keySet()) {
      addCommand(root, name);
    }
  }

  private static List<String> removeConfigOption(List<String> arguments) {
    var words = new ArrayList<String>();
    for (int index = 0; index < arguments.size(); index++) {
      boolean isValue = index > 0 && arguments.get(index - 1).equals("--config");
      if (!isValue && !arguments.get(index).startsWith("--config")) {
        words.add(arguments.get(index));
      }
    }
    return words;
  }

  private static void addCommand(CommandLine root, String name) {
    int spaceIndex = name.indexOf(' ');
    CommandLine parent = spaceIndex < 0 ? root : getOrAddGroup(root, name.substring(0, spaceIndex));
    parent.addSubcommand(name.substring(spaceIndex + 1), COMMANDS.get(name));
  }

  private static CommandLine getOrAddGroup(CommandLine root, String name) {
    CommandLine group = root.getSubcommands().get(name);
    if (group == null) {
      CommandSpec spec = CommandSpec.create();
      spec.usageMessage().description(Objects.requireNonNull(GROUPS.get(name), name));
      group = new CommandLine(spec);
      root.addSubcommand(name, group);
    }
    return group;
  }
}
