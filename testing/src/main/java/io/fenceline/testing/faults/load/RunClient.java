package io.fenceline.testing.faults.load;

import static io.fenceline.testing.faults.load.JsonFields.findTime;
import static io.fenceline.testing.faults.load.JsonFields.getLong;
import static io.fenceline.testing.faults.load.JsonFields.getText;
import static io.fenceline.testing.faults.load.JsonFields.getTime;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.Attempt;
import io.fenceline.testing.faults.history.Event.HashesRead;
import io.fenceline.testing.faults.history.Event.Provenance;
import io.fenceline.testing.faults.history.Event.RowsRead;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.SharedColumns;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.ResultRow;
import io.fenceline.testing.faults.load.HttpApi.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Submits one run, and records its states, results and attempts. Thread-safe. */
final class RunClient {
  private final HttpApi api;
  private final HistoryWriter history;
  private final FlowSpec flow;
  private final long from;
  private final @Nullable Long to;
  private final String idempotencyKey = UUID.randomUUID().toString();
  private final Map<String, Object> request;
  private final String runId;

  /** {@code options} are the fields of the request besides the flow and its range. */
  RunClient(
      DatasetClient dataset,
      FlowSpec flow,
      long from,
      @Nullable Long to,
      Map<String, Object> options) {
    this(dataset, flow, from, to, options, null);
  }

  private RunClient(
      DatasetClient dataset,
      FlowSpec flow,
      long from,
      @Nullable Long to,
      Map<String, Object> options,
      @Nullable String submittedRunId) {
    api = dataset.api();
    history = dataset.history();
    this.flow = flow;
    this.from = from;
    this.to = to;
    request = createRequest(flow, from, to, options, idempotencyKey);
    runId = submittedRunId == null ? submitRun().runId() : submittedRunId;
  }

  /** Submits {@code flow} with each of {@code offsets}. Its runs cannot use {@link #submitRun}. */
  static List<RunClient> submitSweep(
      DatasetClient dataset,
      FlowSpec flow,
      List<Integer> offsets,
      long from,
      long to,
      Map<String, Object> options) {
    Map<String, Object> run = createRequest(flow, from, to, options, UUID.randomUUID().toString());
    JsonNode runs =
        dataset
            .api()
            .post("sweeps", Map.of("run", run, "grid", Map.of("offset", offsets)))
            .parseJson()
            .get("runs");
    return IntStream.range(0, offsets.size())
        .mapToObj(index ->
            new RunClient(
                dataset,
                flow.withOffset(offsets.get(index)),
                from,
                to,
                options,
                getText(runs.get(index), "run_id")))
        .toList();
  }

  /** Records only the rows, because a preview has no published windows. */
  static void readPreview(
      DatasetClient dataset, FlowSpec flow, long from, long to, String snapshotId) {
    Map<String, Object> options = Map.of("snapshot_id", snapshotId, "preview", true);
    JsonNode run =
        dataset
            .api()
            .post("runs", createRequest(flow, from, to, options, UUID.randomUUID().toString()))
            .parseJson();
    new RunClient(dataset, flow, from, to, options, getText(run, "run_id")).readRows(from, to);
  }

  private static Map<String, Object> createRequest(
      FlowSpec flow,
      long from,
      @Nullable Long to,
      Map<String, Object> options,
      String idempotencyKey) {
    Map<String, Object> request = new HashMap<>(options);
    request.put("flow", Map.of("text", flow.formatSource()));
    request.put("idempotency_key", idempotencyKey);
    request.put("from", Times.format(from));
    if (to != null) {
      request.put("to", Times.format(to));
    }
    return request;
  }

  /** Every call after the first is a repeat with the same idempotency key. */
  RunStatus submitRun() {
    return recordStatus(api.post("runs", request));
  }

  /** Retries the run if it has failed or was cancelled. */
  RunStatus pollStatus(long waitMillis) {
    RunStatus status = recordStatus(api.get("runs/" + runId + "?wait_millis=" + waitMillis));
    if (!status.hasSucceeded() && !status.state().equals("running")) {
      sendAction("retry");
      Futures.sleep(Duration.ofSeconds(1));
    }
    return status;
  }

  /** Sends {@code cancel}, {@code retry} or {@code stop}, which the run's state may not allow. */
  void sendAction(String action) {
    Response response = api.post("runs/" + runId + "/" + action, Map.of());
    if (!response.hasErrorCode("INVALID_STATE")) {
      recordStatus(response);
    }
  }

  RunStatus awaitSuccess() {
    return awaitStatus(RunStatus::hasSucceeded, to == null, 2_000);
  }

  /** Waits until a run without an end has published the window that ends at {@code windowEnd}. */
  void awaitWindow(long windowEnd) {
    awaitStatus(status -> status.publishedThrough() >= windowEnd, false, 250);
  }

  private RunStatus awaitStatus(Predicate<RunStatus> condition, boolean stopsRun, long waitMillis) {
    long deadline = history.getTime() + HttpApi.RETRY_TIMEOUT.toNanos();
    while (true) {
      if (stopsRun) {
        sendAction("stop");
      }
      RunStatus status = pollStatus(waitMillis);
      if (condition.test(status)) {
        return status;
      }
      if (history.getTime() > deadline) {
        throw new IllegalStateException(
            "No success within %s: %s".formatted(HttpApi.RETRY_TIMEOUT, status));
      }
    }
  }

  /** Returns whether the run shares any. */
  boolean readSharedColumns() {
    List<String> expressions =
        api.get("runs/" + runId)
            .parseJson()
            .path("shared_columns")
            .valueStream()
            .map(JsonNode::asString)
            .toList();
    if (!expressions.isEmpty()) {
      history.writeEvent(new SharedColumns(runId, expressions));
    }
    return !expressions.isEmpty();
  }

  void readHashes(long rangeFrom, long rangeTo) {
    Response response = api.get("results/" + runId + "/hashes?" + formatRange(rangeFrom, rangeTo));
    List<String[]> lines =
        response.requireBody().lines().map(line -> line.split("[\\s,]+", 2)).toList();
    history.writeEvent(
        new HashesRead(
            response.span(),
            runId,
            flow,
            rangeFrom,
            rangeTo,
            lines.stream().map(fields -> Times.parse(fields[0])).toList(),
            lines.stream().map(fields -> fields[1]).toList()));
  }

  void readRows(long rangeFrom, long rangeTo) {
    Response response =
        api.get("results/" + runId + "?format=jsonl&" + formatRange(rangeFrom, rangeTo));
    history.writeEvent(
        new RowsRead(
            runId,
            flow,
            rangeFrom,
            rangeTo,
            response.parseJsonLines().map(RunClient::parseRow).toList()));
  }

  /** Also reads the provenance of the windows on both sides of each change of a task's owner. */
  void readAttempts(long publishedThrough) {
    Set<Long> taskIds = new HashSet<>();
    for (JsonNode node : api.get("runs/" + runId + "/attempts").parseJson().required("attempts")) {
      Attempt attempt = history.writeEvent(parseAttempt(node));
      Long windowEnd = attempt.firstWindowEnd();
      if (!taskIds.add(attempt.taskId()) && windowEnd != null) {
        Stream.of(windowEnd - flow.getBarNanos(), windowEnd)
            .filter(end -> end > from && end <= publishedThrough)
            .forEach(this::readProvenance);
      }
    }
  }

  void readProvenance(long windowEnd) {
    JsonNode node =
        api.get(
                "results/%s/explain?limit=1&key=%s&window_end=%s"
                    .formatted(runId, VersionGenerator.KEYS.getLast(), Times.format(windowEnd)))
            .parseJson();
    history.writeEvent(
        new Provenance(
            flow,
            windowEnd,
            getText(node, "content_hash"),
            getText(node, "run_id"),
            getLong(node, "fence_token"),
            getTime(node, "commit_time")));
  }

  private RunStatus recordStatus(Response response) {
    JsonNode run = response.parseJson();
    return history.writeEvent(
        new RunStatus(
            response.span(),
            idempotencyKey,
            getText(run, "run_id"),
            flow,
            Stream.of("recompute", "on_seal")
                .filter(request::containsKey)
                .findFirst()
                .orElseGet(() -> getText(run, "mode")),
            from,
            to,
            getText(run, "state"),
            Objects.requireNonNullElse(findTime(run, "published_through"), from),
            findTime(run, "finish_time"),
            run.hasNonNull("error") ? run.required("error").toString() : ""));
  }

  private Attempt parseAttempt(JsonNode node) {
    return new Attempt(
        runId,
        flow,
        getLong(node, "task_id"),
        getText(node, "kind"),
        getLong(node, "fence_token"),
        findTime(node, "first_window_end"),
        findTime(node, "last_window_end"),
        findTime(node, "renewal_time"),
        findTime(node, "end_time"),
        findTime(node, "abandon_time"),
        getText(node, "outcome"),
        node.required("rejected_writes")
            .valueStream()
            .map(write -> getText(write, "operation"))
            .toList());
  }

  static ResultRow parseRow(JsonNode row) {
    return new ResultRow(
        getTime(row, "window_end"),
        getText(row, "key"),
        ResultRow.COLUMNS.stream()
            .map(column -> JsonFields.toDouble(row.required(column)))
            .toList());
  }

  static String formatRange(long from, long to) {
    return "from=" + Times.format(from) + "&to=" + Times.format(to);
  }
}
