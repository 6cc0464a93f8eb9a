package io.fenceline.cli.flows;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.LimitOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.flows.FlowApi.FlowSummary;
import io.fenceline.client.flows.FlowApi.FlowVersion;
import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.client.http.Empty;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.client.users.UserApi;
import io.fenceline.core.ByteSizes;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code flow} commands. */
public final class FlowCommands {
  private FlowCommands() {}

  @Command(description = "Compile a flow, and print its columns, lookback and estimated memory.")
  public static final class Check extends ClientCommand {
    @Mixin private FlowOptions flow;
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      RunRequest request = flow.createRequestBuilder().build();
      FlowSummary summary = createClient().checkFlow(request.flow(), request.params());
      TextTable table =
          new TextTable("flow", summary.name())
              .addRow("flow id", summary.flowId())
              .addRow("inputs", summary.inputs())
              .addRow("params", summary.params())
              .addRow("columns", summary.columns())
              .addRow("bar", summary.bar())
              .addRow("window", summary.window())
              .addRow("delay", summary.delay())
              .addRow("shared columns", summary.sharedColumns())
              .addRow("lookback", summary.lookbackBars() + " bars")
              .addRow(
                  "estimated memory",
                  "%s for %d keys"
                      .formatted(
                          ByteSizes.format(summary.estimatedMemoryBytes()),
                          summary.estimatedKeyCount()));
      printLine(json.formatOutput(summary, table));
    }
  }

  @Command(description = "List the names of the flows that have run.")
  public static final class ListFlows extends ClientCommand {
    @Option(names = "--owner", paramLabel = "USER", description = "Only this user's flows.")
    private @Nullable String owner;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<NamedFlow> flows =
          callEndpoint(FlowApi.LIST_FLOWS, new FlowApi.ListFlowsRequest(owner)).flows();
      var table = new TextTable("OWNER", "NAME");
      flows.forEach(flow -> table.addRow(flow.owner(), flow.name()));
      printLine(json.formatOutput(flows, table));
    }
  }

  @Command(description = "List the definitions that have run under a flow name, newest first.")
  public static final class ListVersions extends ClientCommand {
    @Parameters(paramLabel = "[OWNER:]NAME", description = "The owner defaults to you.")
    private String name;

    @Option(names = "--before", paramLabel = "VERSION", description = "Only lower versions.")
    private @Nullable Long before;

    @Mixin private LimitOption limit;
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      int colonIndex = name.indexOf(':');
      String owner =
          colonIndex < 0
              ? callEndpoint(UserApi.GET_CURRENT_USER, new Empty()).name()
              : name.substring(0, colonIndex);
      var request =
          new FlowApi.ListVersionsRequest(
              owner, name.substring(colonIndex + 1), before, limit.getValue());
      List<FlowVersion> versions = callEndpoint(FlowApi.LIST_VERSIONS, request).versions();
      var table = new TextTable("VERSION", "FLOW ID", "CREATED", "RUN", "PARAMS", "LATEST");
      for (FlowVersion version : versions) {
        table.addRow(
            version.version(),
            version.flowId(),
            TerminalText.truncateToSeconds(version.createTime()),
            version.runId(),
            version.params(),
            version.isLatest() ? "yes" : "");
      }
      printLine(json.formatOutput(versions, table));
    }
  }
}
