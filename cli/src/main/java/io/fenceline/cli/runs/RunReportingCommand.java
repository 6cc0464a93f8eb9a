package io.fenceline.cli.runs;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.client.runs.Run;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command that ends by printing runs: each one's id, or its JSON, on a line. */
public abstract class RunReportingCommand extends ClientCommand {
  @Mixin private JsonOption json;

  protected final void printRun(Run run) throws IOException {
    printLine(json.formatOutput(run, run.runId()));
  }

  protected final void printNotes(List<Run> runs) {
    runs.stream()
        .flatMap(run -> run.notes().stream())
        .distinct()
        .forEach(note -> printStatus("Note: " + note));
  }

  /** Prints {@code runs} when they have ended, and fails unless all succeeded. */
  protected final void awaitAndPrintRuns(List<Run> runs) throws IOException {
    List<Run> endedRuns = new RunProgress(getTerminal()).awaitRuns(createClient(), runs);
    for (Run run : endedRuns) {
      printRun(run);
    }
    endedRuns.forEach(Run::checkNotFailed);
  }
}
