package io.fenceline.cli.runs;

import io.fenceline.cli.WindowOptions;
import io.fenceline.cli.flows.FlowOptions;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Publish a flow's windows over a snapshot, wait, and print the run's id.",
      "The run continues if this command is interrupted."
    })
public final class RunCommand extends RunReportingCommand {
  @Mixin private FlowOptions flow;
  @Mixin private WindowOptions windows;

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description = "Default: each input's newest seal.")
  private @Nullable ContentHash snapshotId;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description = "batch (default), or replay, which always recomputes and verifies.")
  private Run.Mode mode = Run.Mode.BATCH;

  @Option(
      names = "--speed",
      paramLabel = "N",
      description = "Replay at N times real time. Default: flat out.")
  private @Nullable Double speed;

  @Option(
      names = "--sweep",
      paramLabel = "NAME=VALUES",
      description = "Start a run for each value: n=10,20,30 or n=10:50:5. Repeat it for a grid.")
  private Map<String, String> sweeps = new LinkedHashMap<>();

  @Option(
      names = "--recompute",
      description = "Compute published windows again, and compare their hashes.")
  private boolean recompute;

  @Option(
      names = "--on-seal",
      description =
          "Publish the new windows whenever the inputs are sealed further, until 'runs cancel'. Does not wait.")
  private boolean onSeal;

  @Option(names = "--detach", description = "Do not wait.")
  private boolean detach;

  @Override
  protected void execute() throws IOException {
    if (mode == Run.Mode.LIVE) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--mode must be batch or replay; start a live run with 'fenceline live start'");
    }
    RunRequest request =
        flow.createRequestBuilder()
            .setSnapshotId(snapshotId)
            .setFrom(windows.getFrom())
            .setTo(windows.getTo())
            .setMode(mode)
            .setSpeed(speed)
            .setRecompute(recompute)
            .setOnSeal(onSeal)
            .build();
    var grid = new LinkedHashMap<String, List<Double>>();
    sweeps.forEach((name, values) -> grid.put(name, SweepGrid.parseValues(name, values)));
    List<Run> runs =
        grid.isEmpty()
            ? List.of(createClient().submitRun(request))
            : createClient().submitSweep(request, grid);
    printNotes(runs);
    for (Run run : runs) {
      printStatus("Run %s: %s".formatted(run.runId(), RunCommands.describeFlow(run)));
      if (detach || onSeal) {
        printRun(run);
      }
    }
    if (!detach && !onSeal) {
      awaitAndPrintRuns(runs);
    }
  }
}
