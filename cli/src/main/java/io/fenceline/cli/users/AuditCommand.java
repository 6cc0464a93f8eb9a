package io.fenceline.cli.users;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.LimitOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.users.AuditApi;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "List who changed what, newest first.")
public final class AuditCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "TARGET",
      description = "Only the changes of this dataset, model, run or user.")
  private @Nullable String target;

  @Option(names = "--user", paramLabel = "USER", description = "Only this user's changes.")
  private @Nullable String user;

  @Option(
      names = "--action",
      paramLabel = "ACTION",
      description = "Only this action, such as seal.")
  private @Nullable String action;

  @Option(names = "--before", paramLabel = "TIME", description = "Only changes before this time.")
  private @Nullable Instant before;

  @Mixin private LimitOption limit;
  @Mixin private JsonOption json;

  @Override
  protected void execute() throws IOException {
    List<AuditApi.Change> changes =
        createClient()
            .listChanges(
                new AuditApi.ListChangesRequest(user, action, target, before, limit.getValue()));
    var table = new TextTable("TIME", "USER", "ACTION", "TARGET", "DETAILS");
    for (AuditApi.Change change : changes) {
      String outcome = Objects.requireNonNullElse(change.outcome(), "(outcome unknown)");
      table.addRow(
          TerminalText.truncateToSeconds(change.time()),
          change.user(),
          change.action(),
          String.join(", ", change.targets()),
          (outcome + " " + change.request()).strip());
    }
    printLine(json.formatOutput(changes, table));
  }
}
