package io.fenceline.cli;

import static java.util.Map.entry;

import io.fenceline.cli.cluster.ClusterStatusCommand;
import io.fenceline.cli.cluster.NodeCommands;
import io.fenceline.cli.datasets.DatasetCommands;
import io.fenceline.cli.datasets.OwnerCommands;
import io.fenceline.cli.datasets.SnapshotCommands;
import io.fenceline.cli.demo.DemoCommand;
import io.fenceline.cli.extensions.AddModelCommand;
import io.fenceline.cli.extensions.PluginCommands;
import io.fenceline.cli.flows.AliasCommands;
import io.fenceline.cli.flows.CalendarCommands;
import io.fenceline.cli.flows.FlowCommands;
import io.fenceline.cli.ingest.CompactCommand;
import io.fenceline.cli.ingest.FeedSendCommand;
import io.fenceline.cli.ingest.GenerateCommand;
import io.fenceline.cli.ingest.ImportCommand;
import io.fenceline.cli.ingest.KafkaCommands;
import io.fenceline.cli.results.DriftCommand;
import io.fenceline.cli.results.ExplainCommand;
import io.fenceline.cli.results.GetResultsCommand;
import io.fenceline.cli.results.HashesCommand;
import io.fenceline.cli.results.PinCommand;
import io.fenceline.cli.results.ResultUrlCommand;
import io.fenceline.cli.results.SinkCommands;
import io.fenceline.cli.results.VerifyCommand;
import io.fenceline.cli.runs.LiveCommands;
import io.fenceline.cli.runs.RunCommand;
import io.fenceline.cli.runs.RunCommands;
import io.fenceline.cli.users.AuditCommand;
import io.fenceline.cli.users.UserCommands;
import io.fenceline.node.command.ClusterBackupCommand;
import io.fenceline.node.command.ClusterCertificatesCommand;
import io.fenceline.node.command.ClusterDiscardLostBlobsCommand;
import io.fenceline.node.command.ClusterDownCommand;
import io.fenceline.node.command.ClusterInitCommand;
import io.fenceline.node.command.ClusterReclaimBucketCommand;
import io.fenceline.node.command.ClusterRecoverCommand;
import io.fenceline.node.command.ClusterRenewIdentityCommand;
import io.fenceline.node.command.ClusterRestartCommand;
import io.fenceline.node.command.ClusterRestoreCommand;
import io.fenceline.node.command.ClusterUpCommand;
import io.fenceline.node.command.ClusterUpgradeCommand;
import io.fenceline.node.command.NodeCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
          entry("dataset", "Inspect, read, share and revert datasets."),
          entry("feed", "Append records to a live dataset."),
          entry("flow", "Check flows, and list and name their versions."),
          entry("kafka", "Feed datasets from Kafka topics."),
          entry("live", "Start and stop live streams."),
          entry("model", "Manage the models that predict() scores."),
          entry("plugin", "Manage users' own operators."),
          entry("results", "Read, follow, explain and verify published results."),
          entry("runs", "Inspect and control runs."),
          entry("sink", "Write results to Kafka topics."),
          entry("snapshot", "Seal and list snapshots."),
          entry("user", "Manage users, roles, tokens and quotas."));

  private static final Map<String, Class<?>> COMMANDS = new TreeMap<>();

  static {
    // Nodes and the local cluster
    COMMANDS.put("node", NodeCommand.class);
    COMMANDS.put("cluster up", ClusterUpCommand.class);
    COMMANDS.put("cluster down", ClusterDownCommand.class);
    COMMANDS.put("cluster restart", ClusterRestartCommand.class);
    COMMANDS.put("cluster upgrade", ClusterUpgradeCommand.class);
    COMMANDS.put("cluster init", ClusterInitCommand.class);
    COMMANDS.put("cluster certificates", ClusterCertificatesCommand.class);

    // Administration
    COMMANDS.put("cluster add", NodeCommands.Add.class);
    COMMANDS.put("cluster check-stop", NodeCommands.CheckStop.class);
    COMMANDS.put("cluster drain", NodeCommands.Drain.class);
    COMMANDS.put("cluster remove", NodeCommands.Remove.class);
    COMMANDS.put("cluster backup", ClusterBackupCommand.class);
    COMMANDS.put("cluster restore", ClusterRestoreCommand.class);
    COMMANDS.put("cluster recover", ClusterRecoverCommand.class);
    COMMANDS.put("cluster discard-lost-blobs", ClusterDiscardLostBlobsCommand.class);
    COMMANDS.put("cluster renew-identity", ClusterRenewIdentityCommand.class);
    COMMANDS.put("cluster reclaim-bucket", ClusterReclaimBucketCommand.class);

    // Data input
    COMMANDS.put("feed send", FeedSendCommand.class);
    COMMANDS.put("generate", GenerateCommand.class);
    COMMANDS.put("import", ImportCommand.class);
    COMMANDS.put("demo", DemoCommand.class);
    COMMANDS.put("dataset compact", CompactCommand.class);
    COMMANDS.put("kafka add", KafkaCommands.Add.class);
    COMMANDS.put("kafka list", KafkaCommands.ListSources.class);
    COMMANDS.put("kafka remove", KafkaCommands.Remove.class);
    COMMANDS.put("kafka resume", KafkaCommands.Resume.class);

    // Operators and models
    COMMANDS.put("model add", AddModelCommand.class);
    COMMANDS.put("plugin add", PluginCommands.Add.class);
    COMMANDS.put("plugin list", PluginCommands.ListPlugins.class);

    // Datasets
    COMMANDS.put("dataset export", DatasetCommands.Export.class);
    COMMANDS.put("dataset grant", OwnerCommands.Grant.class);
    COMMANDS.put("dataset revoke", OwnerCommands.Revoke.class);
    COMMANDS.put("dataset update", OwnerCommands.Update.class);
    COMMANDS.put("dataset revert", OwnerCommands.Revert.class);
    COMMANDS.put("audit", AuditCommand.class);
    COMMANDS.put("dataset history", DatasetCommands.History.class);
    COMMANDS.put("dataset list", DatasetCommands.ListDatasets.class);
    COMMANDS.put("dataset open", DatasetCommands.Open.class);
    COMMANDS.put("dataset specs", DatasetCommands.Specs.class);
    COMMANDS.put("dataset close", DatasetCommands.Close.class);
    COMMANDS.put("dataset read", DatasetCommands.Read.class);
    COMMANDS.put("dataset show", DatasetCommands.Show.class);
    COMMANDS.put("dataset url", DatasetCommands.PrintUrl.class);
    COMMANDS.put("snapshot list", SnapshotCommands.ListSnapshots.class);
    COMMANDS.put("snapshot seal", SnapshotCommands.Seal.class);

    // Flows, runs and results
    COMMANDS.put("calendar add", CalendarCommands.Add.class);
    COMMANDS.put("calendar update", CalendarCommands.Update.class);
    COMMANDS.put("calendar close", CalendarCommands.Close.class);
    COMMANDS.put("calendar list", CalendarCommands.ListCalendars.class);
    COMMANDS.put("flow alias", AliasCommands.SetAlias.class);
    COMMANDS.put("flow aliases", AliasCommands.ListAliases.class);
    COMMANDS.put("flow check", FlowCommands.Check.class);
    COMMANDS.put("flow list", FlowCommands.ListFlows.class);
    COMMANDS.put("flow versions", FlowCommands.ListVersions.class);
    COMMANDS.put("live start", LiveCommands.Start.class);
    COMMANDS.put("live stop", LiveCommands.Stop.class);
    COMMANDS.put("results drift", DriftCommand.class);
    COMMANDS.put("results explain", ExplainCommand.class);
    COMMANDS.put("results get", GetResultsCommand.class);
    COMMANDS.put("results hashes", HashesCommand.class);
    COMMANDS.put("results url", ResultUrlCommand.class);
    COMMANDS.put("results verify", VerifyCommand.class);
    COMMANDS.put("results pin", PinCommand.class);
    COMMANDS.put("run", RunCommand.class);
    COMMANDS.put("runs attempts", RunCommands.ListAttempts.class);
    COMMANDS.put("runs cancel", RunCommands.Cancel.class);
    COMMANDS.put("runs list", RunCommands.ListRuns.class);
    COMMANDS.put("runs retry", RunCommands.Retry.class);
    COMMANDS.put("runs show", RunCommands.Show.class);
    COMMANDS.put("runs wait", RunCommands.Wait.class);
    COMMANDS.put("sink add", SinkCommands.Add.class);
    COMMANDS.put("sink list", SinkCommands.ListSinks.class);
    COMMANDS.put("sink remove", SinkCommands.Remove.class);
    COMMANDS.put("sink resume", SinkCommands.Resume.class);

    // Status and users
    COMMANDS.put("cluster status", ClusterStatusCommand.class);
    COMMANDS.put("user usage", UserCommands.ShowUsage.class);
    COMMANDS.put("user add", UserCommands.Add.class);
    COMMANDS.put("user list", UserCommands.ListUsers.class);
    COMMANDS.put("user remove", UserCommands.Remove.class);
    COMMANDS.put("user token", UserCommands.ReplaceToken.class);
    COMMANDS.put("user update", UserCommands.Update.class);
    COMMANDS.put("user whoami", UserCommands.ShowCurrent.class);

    // Tools
    COMMANDS.put("completion", CompletionCommand.class);
    COMMANDS.put("console", ConsoleCommand.class);
  }

  private CommandTable() {}

  static Set<String> listCommandNames() {
    return COMMANDS.keySet();
  }

  /** Adds the command that {@code arguments} name to {@code root}, or all if they name none. */
  static void addCommands(CommandLine root, List<String> arguments) {
    String words = String.join(" ", removeConfigOption(arguments)) + " ";
    if (words.equals("--version ")) {
      return;
    }
    for (String name : listCommandNames()) {
      if (words.startsWith(name + " ") && !name.equals("completion")) {
        addCommand(root, name);
        return;
      }
    }
    for (String name : listCommandNames()) {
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
