package io.fenceline.cli.ingest;

import io.fenceline.cli.ClientCommand;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.client.ingest.ImportApi.Repeats;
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
      description = "Delimited text (also gzip), Parquet, Arrow IPC or JSON Lines.")
  private List<Path> files;

  @Mixin private ReadFlags readFlags;

  @Option(
      names = "--known-delay",
      paramLabel = "DURATION",
      description =
          "For files without known times: assume that each row was known this long after its event time, such as 15m or 1d.")
  private @Nullable String knownDelay;

  @Option(
      names = "--repeats",
      paramLabel = "revisions|records",
      description = "What a repeated key and event time means, without a record id column.")
  private @Nullable Repeats repeats;

  @Option(
      names = "--backfill",
      description = "Accept versions known at or before the frontier, into a new generation.")
  private boolean isBackfill;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean isJson;

  @Override
  protected void execute() throws IOException {
    var request =
        new ImportRequest(
            dataset, null, true, readFlags.toOptions(), knownDelay, repeats, isBackfill);
    ImportResult result = createClient().importFiles(request, files);
    result.notes().forEach(note -> printStatus("Note: " + note));
    result.skippedFiles().forEach(file -> printStatus("Skipped " + file + ": already imported"));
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
