package io.fenceline.cli.runs;

import io.fenceline.cli.OutputOptions;
import io.fenceline.cli.WindowOptions;
import io.fenceline.cli.flows.FlowOptions;
import io.fenceline.cli.results.WindowFollower;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.time.Duration;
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
  @Mixin private TagOption tags;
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

  @Option(
      names = "--preview",
      description = "Write the rows, as 'results get' does, and publish nothing.")
  private boolean preview;

  @Option(
      names = "--retain",
      paramLabel = "DURATION",
      description =
          "Store the rows only this long after the run's end. A later read recomputes them. Default: for ever.")
  private @Nullable Duration retain;

  @Mixin private OutputOptions output;

  @Option(names = "--detach", description = "Do not wait.")
  private boolean detach;

  @Override
  protected void execute() throws IOException {
    if (mode == Run.Mode.LIVE) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--mode must be batch or replay; start a live run with 'fenceline live start'");
    }
    if (preview ? !sweeps.isEmpty() && !detach : output.isGiven()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          preview
              ? "--preview writes one run's rows; with --sweep, add --detach and read each id with 'results get'"
              : "--format and --output need --preview; read published rows with 'results get'");
    }
    RunRequest request =
        tags.addTags(flow.createRequestBuilder())
            .setSnapshotId(snapshotId)
            .setFrom(windows.getFrom())
            .setTo(windows.getTo())
            .setMode(mode)
            .setSpeed(speed)
            .setRecompute(recompute)
            .setOnSeal(onSeal)
            .setPreview(preview)
            .setRetain(retain)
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
    if (!detach && preview) {
      writePreview(runs.getFirst().runId());
    } else if (!detach && !onSeal) {
      awaitAndPrintRuns(runs);
    }
  }

  private void writePreview(String runId) throws IOException {
    TableFormat format = output.getFormat();
    if (format == TableFormat.PARQUET) {
      output.saveDownload(createClient().downloadResults(runId, format), getTerminal());
    } else {
      var request = ResultApi.SubscribeRequest.of(runId).withRowFormat(format);
      WindowFollower.writeWindows(
          createClient(),
          request,
          body -> output.writeAtomically(getTerminal(), body),
          this::printStatus);
    }
  }
}
