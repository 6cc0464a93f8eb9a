package io.fenceline.cli.results;

import io.fenceline.cli.OutputOptions;
import io.fenceline.cli.WindowOptions;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Print each published window's end and content hash, empty windows too.")
public final class HashesCommand extends ResultCommand {
  @Mixin private WindowOptions windows;

  @Option(
      names = "--follow",
      description = "Keep printing windows as they are published, until the run ends.")
  private boolean follow;

  @Override
  protected void execute() throws IOException {
    if (!follow) {
      warnIfIncomplete();
      var request = new ResultApi.HashesRequest(source, windows.getFrom(), windows.getTo());
      new OutputOptions().saveDownload(createClient().downloadHashes(request), getTerminal());
      return;
    }
    var request =
        ResultApi.SubscribeRequest.of(source).withAfter(windows.getFrom()).withTo(windows.getTo());
    try (var subscription = new Subscription(createClient().getConnection(), request)) {
      while (subscription.hasNext()) {
        ResultWindow window = subscription.next();
        printLine(window.windowEnd() + " " + window.contentHash());
      }
    }
  }
}
