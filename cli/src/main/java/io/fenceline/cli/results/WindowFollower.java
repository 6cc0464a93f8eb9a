package io.fenceline.cli.results;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.http.BodyWriter;
import io.fenceline.client.results.EventReader;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.SubscriptionEvent;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;

/** Writes the rows of a subscription as they arrive. */
public final class WindowFollower {
  /** Opens the destination, and passes it to {@code body}. */
  public interface OutputWriter {
    void writeBody(BodyWriter body) throws IOException;
  }

  private WindowFollower() {}

  /** {@code statusPrinter} receives a note at each move of an alias. */
  public static void writeWindows(
      FencelineClient client,
      ResultApi.SubscribeRequest request,
      OutputWriter output,
      Consumer<String> statusPrinter)
      throws IOException {
    try (var reader = new EventReader(client.getConnection(), request)) {
      // A refused request must fail before the output file is truncated.
      SubscriptionEvent start = reader.readEvent();
      output.writeBody(destination -> {
        String version = null;
        for (SubscriptionEvent event = start; event != null; event = reader.readEvent()) {
          ResultWindow window = event.window();
          if (window != null && !Objects.equals(window.source(), version)) {
            version = window.source();
            statusPrinter.accept(
                "Note: %s is %s from the window that ends at %s"
                    .formatted(request.source(), version, window.windowEnd()));
          }
          destination.write(Objects.requireNonNull(event.data()));
          destination.flush();
        }
      });
    }
  }
}
