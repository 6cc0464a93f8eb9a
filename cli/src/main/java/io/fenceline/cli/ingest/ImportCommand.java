package io.fenceline.cli.ingest;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.PrivateOption;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Overlap;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.ImportApi.Ties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Append files of history atomically, creating the dataset at first use.")
public final class ImportCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "DATASET", description = "The dataset's name.")
  private String dataset;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Delimited text or JSON Lines, also in gzip, Zstandard or ZIP; Parquet; Arrow IPC.")
  private List<Path> files;

  @Option(
      names = "--spec",
      paramLabel = "NAME",
      description =
          "Read by the dataset's specification of this name, and store any other flags in it.")
  private @Nullable String specName;

  @Mixin private ReadFlags readFlags;

  @Option(
      names = "--known-delay",
      paramLabel = "DURATION",
      description =
          "For files without known times: assume that each row was known this long after its event time, such as 15m or 1d.")
  private @Nullable String knownDelay;

  @Mixin private RepeatsOption repeats;

  @Option(
      names = "--ties",
      paramLabel = "last",
      description = "Of revisions with one key, event time and known time, keep the last.")
  private @Nullable Ties ties;

  @Option(
      names = "--overlap",
      paramLabel = "skip|keep",
      description =
          "With --repeats records: skip rows that equal stored ones, or store them again. With record ids, keep adds a row whose id is the index of a numbered record.")
  private @Nullable Overlap overlap;

  @Option(
      names = "--missing-columns",
      paramLabel = "keep|null",
      description = "What a revision does to the columns that its file omits.")
  private @Nullable MissingColumns missingColumns;

  @Option(
      names = "--backfill",
      description = "Accept versions known at or before the frontier, into a new generation.")
  private boolean isBackfill;

  @Option(
      names = "--stop-streams",
      description = "Let a backfill stop the live streams that read the dataset.")
  private boolean stopsStreams;

  @Mixin private PrivateOption privacy;

  @Option(
      names = "--sparse",
      description =
          "The dataset has few records, such as splits or sectors: each seal gives it the least frontier of the other datasets sealed with it.")
  private boolean isSparse;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean isJson;

  @Override
  protected void execute() throws IOException {
    var request =
        ImportRequest.of(dataset)
            .withOptions(readFlags.toOptions())
            .withSpec(specName)
            .withKnownDelay(knownDelay)
            .withRepeats(repeats.getValue())
            .withBackfill(isBackfill)
            .withTies(ties)
            .withOverlap(overlap)
            .withMissingColumns(missingColumns)
            .withSparse(isSparse)
            .withPrivate(privacy.isSet())
            .withStopStreams(stopsStreams);
    ImportResult result = createClient().importFiles(request, files);
    result.notes().forEach(note -> printStatus("Note: " + note));
    SourceSpec spec = result.spec();
    if (spec != null && !spec.flags().isEmpty()) {
      printStatus(
          "%s the specification '%s': %s"
              .formatted(result.storedSpec() ? "Stored" : "Read by", spec.name(), spec.flags()));
    }
    result.skippedFiles().forEach(file -> printStatus("Skipped " + file + ": already imported"));
    if (result.skippedRowCount() > 0) {
      printStatus(
          String.format(
              Locale.ROOT, "Skipped %,d rows that equal stored ones", result.skippedRowCount()));
    }
    printStatus(describeResult(result));
    if (isJson) {
      printJson(result);
    }
  }

  private static String describeResult(ImportResult result) {
    if (result.rowCount() == 0) {
      return "No new rows; dataset %s is unchanged".formatted(result.dataset());
    }
    String columns =
        result.columns().stream()
            .map(column -> column.name() + ": " + column.type().name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "));
    return String.format(
        Locale.ROOT,
        "Imported %,d rows into %s (%s)",
        result.rowCount(),
        result.dataset(),
        columns.isEmpty() ? "no value columns" : columns);
  }
}
