package io.fenceline.testing.faults.load;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.ServerError;
import io.fenceline.testing.faults.history.Event.SubscriptionEnd;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.ResultRow;
import io.fenceline.testing.faults.history.Span;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import tools.jackson.databind.JsonNode;

/** Follows a run or an alias, resuming on any gateway after the last window. Not thread-safe. */
final class Subscriber {
  private final HttpApi api;
  private final HistoryWriter history;
  private final String source;
  private final LongFunction<FlowSpec> flowsByWindowEnd;
  private long lastWindowEnd;
  private long lastDeliveryTime;

  Subscriber(DatasetClient dataset, RunStatus run) {
    this(dataset, run.runId(), _ -> run.flow(), run.from());
  }

  /** {@code flowsByWindowEnd} gives the flow whose values each window must have. */
  Subscriber(
      DatasetClient dataset, String source, LongFunction<FlowSpec> flowsByWindowEnd, long from) {
    api = dataset.api();
    history = dataset.history();
    this.source = source;
    this.flowsByWindowEnd = flowsByWindowEnd;
    lastWindowEnd = from;
    lastDeliveryTime = history.getTime();
  }

  void followRun() {
    readWindows("");
    history.writeEvent(new SubscriptionEnd(source));
  }

  /** Receives the windows through {@code to}, of a source that has no end. */
  void followUntil(long to) {
    lastDeliveryTime = history.getTime();
    readWindows("&to=" + Times.format(to));
    if (lastWindowEnd != to) {
      throw new IllegalStateException(
          "The subscription of %s to=%s ended at %s"
              .formatted(source, Times.format(to), Times.format(lastWindowEnd)));
    }
  }

  private void readWindows(String parameters) {
    while (!readConnection(parameters)) {
      checkProgress();
      Futures.sleep(HttpApi.RETRY_INTERVAL);
    }
  }

  /** Returns true after the run's end, and false if the subscription must be resumed. */
  private boolean readConnection(String parameters) {
    String path =
        "results/" + source + "/subscription?after=" + Times.format(lastWindowEnd) + parameters;
    try (var reader =
        new BufferedReader(
            new InputStreamReader(
                api.openConnection(api.selectGateway(), path).getInputStream(),
                StandardCharsets.UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        JsonNode event = JsonFields.parseJson(line);
        if (event.has("end")) {
          return true;
        } else if (event.has("window")) {
          recordWindow(event.required("window"));
        } else if (event.has("error")
            && !event.required("error").required("retryable").asBoolean()) {
          history.writeEvent(new ServerError(path, line));
        }
        checkProgress();
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  private void checkProgress() {
    if (history.getTime() - lastDeliveryTime > HttpApi.RETRY_TIMEOUT.toNanos()) {
      throw new IllegalStateException(
          "%s delivered no window after %s within %s"
              .formatted(source, Times.format(lastWindowEnd), HttpApi.RETRY_TIMEOUT));
    }
  }

  private void recordWindow(JsonNode window) {
    lastWindowEnd = JsonFields.getTime(window, "window_end");
    lastDeliveryTime = history.getTime();
    List<ResultRow> rows = new ArrayList<>();
    for (JsonNode key : window.required("keys")) {
      int rowIndex = rows.size();
      rows.add(
          new ResultRow(
              lastWindowEnd,
              key.asString(),
              ResultRow.COLUMNS.stream()
                  .map(column ->
                      JsonFields.toDouble(
                          window.required("values").required(column).required(rowIndex)))
                  .toList()));
    }
    history.writeEvent(
        new Delivery(
            new Span(lastDeliveryTime, lastDeliveryTime),
            source,
            flowsByWindowEnd.apply(lastWindowEnd),
            lastWindowEnd,
            JsonFields.getText(window, "content_hash"),
            rows));
  }
}
