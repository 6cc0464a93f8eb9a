package io.fenceline.cli.results;

import io.fenceline.cli.OutputOptions;
import io.fenceline.cli.WindowOptions;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write the published rows, ordered by window and then by key.")
public final class GetResultsCommand extends ResultCommand {
  @Mixin private WindowOptions windows;
  @Mixin private OutputOptions output;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key. Repeatable.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--follow",
      description = "Keep writing windows as they are published, until the run ends.")
  private boolean follow;

  @Override
  protected void execute() throws IOException {
    if (follow && output.getFormat() == TableFormat.PARQUET) {
      // A Parquet file is readable only when it is complete.
      awaitWindows();
    } else if (follow) {
      followWindows();
      return;
    } else {
      warnIfIncomplete();
    }
    var request =
        new ResultApi.DownloadRequest(
            source, output.getFormat(), windows.getFrom(), windows.getTo(), keys);
    output.saveDownload(
        createClient().downloadResults(request, note -> printStatus("warning: " + note)),
        getTerminal());
  }

  /** Waits until the windows up to {@code --to} are published, or the run has ended. */
  private void awaitWindows() {
    FencelineClient client = createClient();
    if (isRunId()
        && (windows.getTo() == null || client.getRun(source).state() == Run.State.SUCCEEDED)) {
      client.awaitRun(source).checkNotFailed();
      return;
    }
    var request =
        new ResultApi.SubscribeRequest(
            source, windows.getFrom(), windows.getTo(), keys, false, null, null);
    try (var subscription = new Subscription(client.getConnection(), request)) {
      subscription.forEachRemaining(_ -> {});
    }
  }

  private void followWindows() throws IOException {
    var request =
        new ResultApi.SubscribeRequest(
            source, windows.getFrom(), windows.getTo(), keys, false, output.getFormat(), null);
    WindowFollower.writeWindows(
        createClient(),
        request,
        body -> output.writeIncrementally(getTerminal(), body),
        this::printStatus);
  }
}
