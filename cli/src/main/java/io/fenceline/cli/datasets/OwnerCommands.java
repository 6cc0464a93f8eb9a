package io.fenceline.cli.datasets;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.datasets.SnapshotSummary;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code dataset} commands with which an owner shares, hands over and reverts a dataset. */
public final class OwnerCommands {
  private OwnerCommands() {}

  abstract static class AccessCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "DATASET", description = "The dataset or model.")
    String name;

    @Mixin private JsonOption json;

    abstract DatasetApi.AccessChange createChange();

    @Override
    protected void execute() throws IOException {
      DatasetApi.Access access = createClient().changeAccess(createChange());
      printLine(json.formatOutput(access, addAccessRows(new TextTable("dataset", name), access)));
    }
  }

  static TextTable addAccessRows(TextTable table, DatasetApi.Access access) {
    return table
        .addRow("owner", access.owner())
        .addRow("private", access.isPrivate())
        .addRow("writers", access.writers())
        .addRow("readers", access.readers());
  }

  @Command(description = "Let users change a dataset or model, or read a private one.")
  public static final class Grant extends AccessCommand {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "USER", description = "The users.")
    private List<String> users;

    @Option(names = "--read", description = "Only let them read it.")
    private boolean isReadOnly;

    @Override
    DatasetApi.AccessChange createChange() {
      return isReadOnly
          ? DatasetApi.AccessChange.grantReading(name, users)
          : DatasetApi.AccessChange.grantWriting(name, users);
    }
  }

  @Command(description = "Remove users' grants.")
  public static final class Revoke extends AccessCommand {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "USER", description = "The users.")
    private List<String> users;

    @Override
    DatasetApi.AccessChange createChange() {
      return DatasetApi.AccessChange.revokeGrants(name, users);
    }
  }

  @Command(description = "Hand over a dataset or model, or make it private or public.")
  public static final class Update extends AccessCommand {
    @Option(names = "--owner", paramLabel = "USER", description = "The new owner.")
    private @Nullable String owner;

    @Option(
        names = "--private",
        negatable = true,
        description =
            "Only the owner, granted users and admins read it and results computed from it.")
    private @Nullable Boolean isPrivate;

    @Override
    DatasetApi.AccessChange createChange() {
      return new DatasetApi.AccessChange(name, owner, isPrivate, List.of(), List.of(), List.of());
    }
  }

  @Command(
      description =
          "Start a new generation with a snapshot's content, and print its snapshot's id.")
  public static final class Revert extends DatasetCommands.DatasetCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "SNAPSHOT|empty",
        description = "The content to return to. Earlier snapshots and results stay.")
    private String target;

    @Option(names = "--stop-streams", description = "Stop the live streams that read the dataset.")
    private boolean stopsStreams;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      SnapshotSummary snapshot =
          createClient()
              .revertDataset(
                  DatasetApi.RevertRequest.of(name, target).withStopStreams(stopsStreams));
      printStatus(
          "Dataset %s has %d rows".formatted(name, snapshot.datasets().getFirst().rowCount()));
      printLine(json.formatOutput(snapshot, snapshot.snapshotId()));
    }
  }
}
