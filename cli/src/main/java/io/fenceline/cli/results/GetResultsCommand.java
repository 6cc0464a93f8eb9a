package io.fenceline.cli.results;

import io.fenceline.cli.OutputOptions;
import io.fenceline.cli.WindowOptions;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write the published rows, ordered by window and then by key.")
public final class GetResultsCommand extends ResultCommand {
  /** A time at which no window ends. */
  private static final Instant NO_WINDOW_END = Instant.EPOCH.plusNanos(1);

  @Mixin private WindowOptions windows;
  @Mixin private OutputOptions output;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key. Repeatable.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--column",
      paramLabel = "NAME",
      split = ",",
      description = "Only these outputs, in this order. Repeatable.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--latest",
      description = "Only the newest published window. With --follow and no --from, begin with it.")
  private boolean latest;

  @Option(
      names = "--follow",
      description = "Keep writing windows as they are published, until the run ends.")
  private boolean follow;

  @Override
  protected void execute() throws IOException {
    if (!follow) {
      warnIfIncomplete();
      downloadWindows(source, windows.getFrom(), windows.getTo());
    } else if (output.getFormat() == TableFormat.PARQUET) {
      // A Parquet file is readable only when it is complete.
      downloadFollowedWindows();
    } else {
      followWindows();
    }
  }

  private void downloadWindows(String reference, @Nullable Instant from, @Nullable Instant to)
      throws IOException {
    var request =
        new ResultApi.DownloadRequest(
            reference, output.getFormat(), from, to, keys, latest && !follow ? 1 : null, columns);
    output.saveDownload(
        createClient().downloadResults(request, note -> printStatus("warning: " + note)),
        getTerminal());
  }

  /** Waits for the end of the subscription, and downloads exactly the windows that it had. */
  private void downloadFollowedWindows() throws IOException {
    FencelineClient client = createClient();
    if (isRunId()
        && !latest
        && (windows.getTo() == null || client.getRun(source).state() == Run.State.SUCCEEDED)) {
      client.awaitRun(source).checkNotFailed();
      downloadWindows(source, windows.getFrom(), windows.getTo());
      return;
    }
    try (var subscription = new Subscription(client.getConnection(), createSubscription(null))) {
      Instant firstEnd = subscription.hasNext() ? subscription.next().windowEnd() : NO_WINDOW_END;
      Instant lastEnd = firstEnd;
      while (subscription.hasNext()) {
        lastEnd = subscription.next().windowEnd();
      }
      downloadWindows(subscription.getSource(), firstEnd.minusNanos(1), lastEnd);
    }
  }

  private ResultApi.SubscribeRequest createSubscription(@Nullable TableFormat rowFormat) {
    return new ResultApi.SubscribeRequest(
        source, windows.getFrom(), windows.getTo(), keys, false, rowFormat, null, columns, latest);
  }

  private void followWindows() throws IOException {
    WindowFollower.writeWindows(
        createClient(),
        createSubscription(output.getFormat()),
        body -> output.writeIncrementally(getTerminal(), body),
        this::printStatus);
  }
}
