package io.fenceline.cli.extensions;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.extensions.ExtensionApi.PluginSummary;
import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.ImportClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code plugin} commands. */
public final class PluginCommands {
  private PluginCommands() {}

  @Command(
      description = "Verify a jar or Python file of operators, and add or replace it under a name.")
  public static final class Add extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name that flows use.")
    private String name;

    @Parameters(index = "1", paramLabel = "FILE", description = "A jar or a Python file.")
    private Path file;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      ImportClient.requireReadableFile(file);
      PluginSummary plugin =
          createClient()
              .getConnection()
              .upload(
                  ExtensionApi.ADD_PLUGIN,
                  new ExtensionApi.PluginName(name),
                  output -> Files.copy(file, output));
      printLine(json.formatOutput(plugin, formatOperators(List.of(plugin))));
    }
  }

  @Command(description = "List the plug-ins and their operators.")
  public static final class ListPlugins extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<PluginSummary> plugins = callEndpoint(ExtensionApi.LIST_PLUGINS, new Empty()).plugins();
      printLine(json.formatOutput(plugins, formatOperators(plugins)));
    }
  }

  private static TextTable formatOperators(List<PluginSummary> plugins) {
    var table = new TextTable("PLUGIN", "OWNER", "OPERATOR");
    for (PluginSummary plugin : plugins) {
      plugin.operators().forEach(operator -> table.addRow(plugin.name(), plugin.owner(), operator));
    }
    return table;
  }
}
