package io.fenceline.cli.datasets;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.LimitOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.SnapshotApi;
import io.fenceline.client.datasets.SnapshotSummary;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code snapshot} commands. */
public final class SnapshotCommands {
  private SnapshotCommands() {}

  @Command(description = "Seal datasets and print the snapshot's id.")
  public static final class Seal extends ClientCommand {
    @Parameters(paramLabel = "DATASET", description = "Default: the datasets that you own.")
    private List<String> datasets = new ArrayList<>();

    @Option(
        names = "--frontier",
        paramLabel = "TIME",
        description = "Seal up to this known time. Default: each dataset's greatest known time.")
    private @Nullable Instant frontier;

    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      SnapshotSummary snapshot = createClient().sealSnapshot(datasets, frontier);
      for (Dataset dataset : snapshot.datasets()) {
        printStatus(
            "Sealed %s up to %s"
                .formatted(
                    dataset.name(),
                    Objects.toString(dataset.frontier(), "no time: it has no rows")));
        if (frontier != null
            && dataset.frontier() != null
            && dataset.frontier().isAfter(frontier)) {
          printStatus(
              "warning: Dataset %s keeps its later frontier %s; limit a run with --to"
                  .formatted(dataset.name(), dataset.frontier()));
        }
      }
      printLine(json.formatOutput(snapshot, snapshot.snapshotId()));
    }
  }

  @Command(description = "List snapshots, newest first.")
  public static final class ListSnapshots extends ClientCommand {
    @Mixin private LimitOption limit;
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<SnapshotSummary> snapshots =
          callEndpoint(
                  SnapshotApi.LIST_SNAPSHOTS,
                  new SnapshotApi.ListSnapshotsRequest(limit.getValue()))
              .snapshots();
      var table = new TextTable("SNAPSHOT", "SEALED", "DATASETS");
      for (SnapshotSummary snapshot : snapshots) {
        table.addRow(
            snapshot.snapshotId(),
            TerminalText.truncateToSeconds(snapshot.sealTime()),
            snapshot.datasets().stream().map(Dataset::name).toList());
      }
      printLine(json.formatOutput(snapshots, table));
    }
  }
}
