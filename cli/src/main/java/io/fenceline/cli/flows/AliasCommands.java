package io.fenceline.cli.flows;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.flows.AliasApi;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands on the aliases of flows. */
public final class AliasCommands {
  private AliasCommands() {}

  @Command(description = "Set or move an alias, such as production, and keep its history.")
  public static final class SetAlias extends ClientCommand {
    @Parameters(index = "0", paramLabel = "[OWNER:]NAME@VERSION", description = "The version.")
    private String flow;

    @Parameters(index = "1", paramLabel = "ALIAS", description = "Its name after the @.")
    private String alias;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description =
            "Apply to the windows that end after this time. Default: from the next unpublished one.")
    private @Nullable Instant from;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      AliasApi.SetAliasResult result = createClient().setAlias(flow, alias, from);
      result.notes().forEach(note -> printStatus("Note: " + note));
      printLine(json.formatOutput(result, formatMoves(List.of(result.move()))));
    }
  }

  @Command(description = "List the moves of a flow name's aliases, oldest first.")
  public static final class ListAliases extends ClientCommand {
    @Parameters(paramLabel = "[OWNER:]NAME", description = "The owner defaults to you.")
    private String flow;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<AliasApi.AliasMove> moves = createClient().listAliases(flow);
      printLine(json.formatOutput(moves, formatMoves(moves)));
    }
  }

  private static TextTable formatMoves(List<AliasApi.AliasMove> moves) {
    var table = new TextTable("ALIAS", "VERSION", "FIRST WINDOW", "SET", "BY");
    for (AliasApi.AliasMove move : moves) {
      table.addRow(
          move.alias(),
          move.version(),
          move.firstWindowEnd(),
          TerminalText.truncateToSeconds(move.setTime()),
          move.user());
    }
    return table;
  }
}
