package io.fenceline.cli.datasets;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.OutputOptions;
import io.fenceline.cli.TextTable;
import io.fenceline.cli.ValidityOption;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code dataset} commands. */
public final class DatasetCommands {
  private DatasetCommands() {}

  abstract static class DatasetCommand extends ClientCommand {
    @Parameters(paramLabel = "DATASET", description = "The dataset's name.")
    String name;
  }

  @Command(description = "List the datasets.")
  public static final class ListDatasets extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<Dataset> datasets = createClient().listDatasets();
      var table = new TextTable("NAME", "OWNER", "VERSIONS", "LIVE", "FRONTIER", "COLUMNS");
      for (Dataset dataset : datasets) {
        table.addRow(
            dataset.name(),
            Objects.requireNonNull(dataset.access()).owner(),
            dataset.rowCount(),
            dataset.isLive(),
            dataset.frontier(),
            dataset.columns().stream().map(Schema.Column::name).toList());
      }
      printLine(json.formatOutput(datasets, table));
    }
  }

  @Command(description = "Show a dataset's columns, size and frontier.")
  public static final class Show extends DatasetCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      Dataset dataset = createClient().getDataset(name);
      TextTable properties =
          new TextTable("dataset id", dataset.datasetId())
              .addRow("versions", dataset.rowCount())
              .addRow("live", dataset.isLive())
              .addRow("frontier", dataset.frontier())
              .addRow("sealed frontier", dataset.sealedFrontier())
              .addRow("first event time", dataset.minEventTime())
              .addRow("last event time", dataset.maxEventTime())
              .addRow("assumed known delay", dataset.assumedKnownDelay());
      OwnerCommands.addAccessRows(properties, Objects.requireNonNull(dataset.access()));
      var columns = new TextTable("COLUMN", "TYPE");
      dataset.columns().forEach(column -> columns.addRow(column.name(), column.type()));
      printLine(json.formatOutput(dataset, properties + "\n\n" + columns));
    }
  }

  @Command(description = "Make a dataset live: its frontier follows the cluster's clock.")
  public static final class Open extends DatasetCommand {
    @Override
    protected void execute() {
      Dataset dataset = createClient().openDataset(name);
      printStatus("Dataset %s is live, with frontier %s".formatted(name, dataset.frontier()));
    }
  }

  @Command(
      description = "List the stored specifications by which imports read the dataset's sources.")
  public static final class Specs extends DatasetCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<SourceSpec> specs = createClient().listSpecs(name);
      String text =
          specs.stream()
              .map(spec -> (spec.name() + ": " + spec.flags()).strip())
              .collect(Collectors.joining("\n"));
      printLine(json.formatOutput(specs, text));
    }
  }

  @Command(description = "Stop a live dataset's frontier at the present.")
  public static final class Close extends DatasetCommand {
    @Option(names = "--stop-streams", description = "Stop the live streams that read the dataset.")
    private boolean stopsStreams;

    @Override
    protected void execute() {
      Dataset dataset = createClient().closeDataset(name, stopsStreams);
      printStatus(
          "Dataset %s is closed, with frontier %s"
              .formatted(name, Objects.toString(dataset.frontier(), "none")));
    }
  }

  @Command(description = "Write every version in append order, so that import reads it back.")
  public static final class Export extends DatasetCommand {
    @Option(
        names = "--snapshot",
        paramLabel = "ID",
        description = "Default: the newest snapshot that holds the dataset.")
    private @Nullable ContentHash snapshotId;

    @Mixin private OutputOptions output;

    @Override
    protected void execute() throws IOException {
      downloadResponse(
          DatasetApi.EXPORT_DATASET,
          new DatasetApi.ExportRequest(name, snapshotId, output.getFormat()),
          output);
    }
  }

  abstract static class RecordCommand extends DatasetCommand {
    @Option(names = "--from", paramLabel = "TIME", description = "Only event times after this.")
    @Nullable Instant from;

    @Option(
        names = "--to",
        paramLabel = "TIME",
        description = "Only event times at or before this.")
    @Nullable Instant to;
  }

  /** Selects the records as they were known at a time. */
  abstract static class ViewCommand extends RecordCommand {
    @Option(
        names = "--as-of",
        required = true,
        paramLabel = "TIME",
        description = "At or before the dataset's frontier.")
    Instant asOf;

    @Option(
        names = "--as-stated",
        description = "Read each version from its known time, even if it arrived later.")
    boolean isAsStated;

    @Option(names = "--key", paramLabel = "KEY", description = "Only this key. Repeatable.")
    List<String> keys = new ArrayList<>();
  }

  @Command(description = "Print the URL of a Parquet file of the records as known at a time.")
  public static final class PrintUrl extends ViewCommand {
    @Mixin private ValidityOption validity;

    @Override
    protected void execute() throws IOException {
      var request =
          new ParquetApi.DatasetUrlRequest(
              name, asOf, keys, from, to, validity.getValidity(), isAsStated);
      printLine(createClient().createParquetUrl(request));
    }
  }

  @Command(description = "Write the records as they were known at a time.")
  public static final class Read extends ViewCommand {
    @Mixin private OutputOptions output;

    @Override
    protected void execute() throws IOException {
      downloadResponse(
          DatasetApi.READ_RECORDS,
          new DatasetApi.ReadRequest(name, asOf, keys, from, to, output.getFormat(), isAsStated),
          output);
    }
  }

  @Command(description = "Write every version of a key's records, oldest first.")
  public static final class History extends RecordCommand {
    @Mixin private OutputOptions output;

    @Option(names = "--key", required = true, paramLabel = "KEY", description = "The records' key.")
    private String key;

    @Option(names = "--event-time", paramLabel = "TIME", description = "Only this event time.")
    private @Nullable Instant eventTime;

    @Option(names = "--record-id", paramLabel = "ID", description = "Only this record id.")
    private @Nullable Long recordId;

    @Override
    protected void execute() throws IOException {
      downloadResponse(
          DatasetApi.READ_HISTORY,
          new DatasetApi.HistoryRequest(
              name, key, eventTime, recordId, from, to, output.getFormat()),
          output);
    }
  }
}
