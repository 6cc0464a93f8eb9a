package io.fenceline.cli.runs;

import io.fenceline.cli.flows.FlowOptions;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code live} commands. */
public final class LiveCommands {
  private LiveCommands() {}

  @Command(description = "Start a live stream, and print its run's id.")
  public static final class Start extends RunReportingCommand {
    @Mixin private FlowOptions flow;
    @Mixin private TagOption tags;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description = "Catch up from the first window that ends after this time.")
    private @Nullable Instant from;

    @Override
    protected void execute() throws IOException {
      RunRequest request =
          tags.addTags(flow.createRequestBuilder()).setMode(Run.Mode.LIVE).setFrom(from).build();
      Run run = createClient().submitRun(request);
      printNotes(List.of(run));
      printRun(run);
    }
  }

  @Command(description = "Stop a live stream after its last published window.")
  public static final class Stop extends RunCommands.RunAction {
    @Override
    protected void execute() throws IOException {
      printRun(createClient().stopStream(runId));
    }
  }
}
