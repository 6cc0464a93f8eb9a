package io.fenceline.cli.results;

import io.fenceline.cli.WindowOptions;
import io.fenceline.cli.runs.RunReportingCommand;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(description = "Recompute a run's published windows. Fails if any hash differs.")
public final class VerifyCommand extends RunReportingCommand {
  @Parameters(paramLabel = "RUN", description = "The run's id.")
  private String runId;

  @Mixin private WindowOptions windows;

  @Override
  protected void execute() throws IOException {
    Run verification =
        callEndpoint(
            RunApi.VERIFY_RUN,
            new RunApi.VerifyRequest(
                runId, windows.getFrom(), windows.getTo(), IdempotencyKeys.generateKey()));
    awaitAndPrintRuns(List.of(verification));
    printStatus(
        "All %d recomputed windows equal the published ones".formatted(verification.windowCount()));
  }
}
