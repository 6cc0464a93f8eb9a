package io.fenceline.cli.ingest;

import io.fenceline.cli.ClientCommand;
import io.fenceline.client.ingest.ImportApi;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Merge a dataset's small segments now. Gateways also do this in the background.")
public final class CompactCommand extends ClientCommand {
  @Parameters(paramLabel = "DATASET", description = "The dataset's name.")
  private String dataset;

  @Override
  protected void execute() {
    var result = callEndpoint(ImportApi.COMPACT, new ImportApi.CompactRequest(dataset));
    printStatus("Segments of %s: %d".formatted(dataset, result.segmentCount()));
  }
}
