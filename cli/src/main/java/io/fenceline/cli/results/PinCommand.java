package io.fenceline.cli.results;

import io.fenceline.cli.ClientCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(description = "Keep a run's rows stored for ever. Recomputes those that have expired.")
public final class PinCommand extends ClientCommand {
  @Parameters(paramLabel = "RUN", description = "The run's id.")
  private String runId;

  @Override
  protected void execute() {
    createClient().pinResults(runId);
    printStatus("The results of run %s never expire".formatted(runId));
  }
}
