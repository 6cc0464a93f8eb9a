package io.fenceline.cli.results;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.TerminalText;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.Run;
import picocli.CommandLine.Parameters;

/** A command that reads the results of a run, or of a version of a flow. */
abstract class ResultCommand extends ClientCommand {
  @Parameters(paramLabel = "RUN", description = "A run's id, or a flow as [OWNER:]NAME@VERSION.")
  String source;

  final boolean isRunId() {
    return ResultApi.isRunId(source);
  }

  /** Warns if the source is a run that has not published all its windows. */
  final void warnIfIncomplete() {
    if (!isRunId()) {
      return;
    }
    Run run = createClient().getRun(source);
    if (!run.preview()
        && (run.publishedWindowCount() < run.windowCount() || run.state() == Run.State.FAILED)) {
      printStatus(
          "warning: the results are incomplete: run %s has state %s, with %d of %d windows published"
              .formatted(
                  source,
                  TerminalText.formatValue(run.state()),
                  run.publishedWindowCount(),
                  run.windowCount()));
    }
  }
}
