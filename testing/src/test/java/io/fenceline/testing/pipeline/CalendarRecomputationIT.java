package io.fenceline.testing.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Windows are verified and restored after their calendar has got a longer session. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CalendarRecomputationIT {
  private static final Duration RETENTION = Duration.ofSeconds(1);
  private static final String GROUPED_FLOW =
      """
      input futures
      calendar GROUPS
      bar 1h
      let root = key_part(1)
      let total = cs_sum(sum(futures.price), by = root)
      key root
      output traded = coalesce(total, 0)
      output usual = ts_mean(total, 3, scope = "time_of_day")
      """;

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  /** NQ stops trading after 4 sessions, and CL after 11. */
  @BeforeAll
  static void importFutures() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(1)
            .workers(1)
            .gateShards(1)
            .withoutFaults()
            .start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
    pipelines.importRows(
        "futures",
        Stream.of(listRows("ES:H", 18), listRows("NQ:H", 4), listRows("CL:H", 11))
            .flatMap(List::stream)
            .toList());
    cluster.runCli("snapshot", "seal", "futures").requireOutput();
  }

  @Test
  void storedFlowRepeatsEachWindowUnderTheCalendarThatPublishedIt() {
    client.addCalendar("GROUPS", formatSessions(1, 20, 11));
    Run first = repeatAsVersion5(runThrough(GROUPED_FLOW, 10));
    List<String> firstRows = pipelines.readRows(first.runId());
    client.updateCalendar("GROUPS", formatSessions(21, 21, 14));
    Run current = runThrough(GROUPED_FLOW, 17);
    pipelines.awaitEviction(first);
    assertThat(pipelines.readRows(first.runId())).isEqualTo(firstRows);
    cluster.runCli("results", "pin", first.runId()).requireOutput();

    Run second = repeatAsVersion5(current);

    List<String> rows = pipelines.readRows(second.runId());
    assertThat(rows).startsWith(firstRows.toArray(String[]::new));
    // The earlier rule keeps a group's row for twice the bars of the longest session.
    assertThat(rows).filteredOn(row -> row.startsWith("NQ,0.0")).hasSize(4);
    assertThat(rows).filteredOn(row -> row.startsWith("CL,0.0")).hasSize(10);
    assertThat(pipelines.readRows(current.runId()))
        .filteredOn(row -> row.startsWith("CL,0.0"))
        .hasSize(4);
    for (Run run : List.of(first, second, current)) {
      cluster.runCli("results", "verify", run.runId()).requireOutput();
    }
  }

  @Test
  void storedFlowResumesFromNoCheckpointThatLacksBarsOfItsGroups() {
    client.addCalendar("STATES", formatSessions(1, 18, 11));
    String text =
        GROUPED_FLOW
            .replace(
                "calendar GROUPS",
                "calendar STATES\nstart 2024-01-01\nstate x = sum(futures.price)")
            .replace("cs_sum(sum(futures.price)", "cs_sum(x");
    Run first = repeatAsVersion5(runThrough(text, 8));
    cluster.runCli("results", "pin", first.runId()).requireOutput();
    client.updateCalendar("STATES", formatSessions(21, 21, 15));

    Run second = repeatAsVersion5(runThrough(text, 12));

    cluster.runCli("results", "verify", second.runId()).requireOutput();
  }

  @Test
  void readerIsRestoredFromTheInputWindowsThatItFirstRead() {
    client.addCalendar("CHAIN", formatSessions(1, 19, 11));
    String header = "calendar CHAIN\nbar 1h\n";
    client.runFlow(
        RunRequest.builder(
                "flow totals\ninput futures\n" + header + "output x = sum(futures.price)")
            .setFrom(Instant.parse("2024-01-11T00:00:00Z"))
            .build());
    Run reader =
        client.runFlow(
            RunRequest.builder(
                    "input \"totals@1\" as totals\n"
                        + header
                        + "output usual = ts_mean(last(totals.x), 3, scope = \"time_of_day\")")
                .setFrom(Instant.parse("2024-01-10T00:00:00Z"))
                .setRetain(RETENTION)
                .build());
    List<String> expected = pipelines.readRows(reader.runId());
    Object[] explain = {
      "results", "explain", reader.runId(), "--key=ES:H", "--window=2024-01-14T10:00Z"
    };
    String explanation = cluster.runCli(explain).requireOutput();

    client.updateCalendar("CHAIN", formatSessions(21, 21, 14));
    pipelines.awaitEviction(reader);

    assertThat(pipelines.readRows(reader.runId())).isEqualTo(expected).isNotEmpty();
    assertThat(cluster.runCli(explain).requireOutput()).isEqualTo(explanation);
  }

  @Test
  void explainsAGroupWithAStateInWindowsOfSeveralBars() {
    Run run =
        pipelines.runFlow(
            """
            input futures
            bar 1h
            window 1d
            start 2024-01-01
            let root = key_part(1)
            key root
            state total = coalesce(prior(total), 0) + coalesce(sum(futures.price), 0)
            output volume = cs_sum(total, by = root)
            """);

    for (int day = 3; day <= 6; day++) {
      Object[] explain = {
        "results", "explain", run.runId(), "--key=ES", "--window=2024-01-0" + day
      };
      assertThat(cluster.runCli(explain).requireOutput()).contains("ES:H");
    }
  }

  private static Run runThrough(String text, int day) {
    return client.runFlow(
        RunRequest.builder(text)
            .setTo(Instant.parse("2024-01-%02dT11:00:00Z".formatted(day)))
            .build());
  }

  /** Runs the windows of {@code run} with a retention, as release 0.6.0 would have stored it. */
  private static Run repeatAsVersion5(Run run) {
    var gate = new GateClient(cluster.getContext());
    RunSpec spec = gate.getRunSpec(RunId.parse(run.runId()));
    FlowDefinition current = FlowDefinition.decode(spec.flow().definition());
    var stored =
        new FlowDefinition(
            5,
            current.source(),
            current.parameters(),
            current.datasets(),
            current.calendars(),
            current.plugins(),
            current.calendarChanges());
    ContentHash flowId = FlowCompiler.compile(stored).getFlowId();
    FlowDescriptor flow = spec.flow();
    RunId runId = gate.createRunId(flowId, spec.owner(), run.runId());
    gate.submitRun(
        new RunSpec(
                runId,
                spec.owner(),
                new FlowDescriptor(
                    flowId, stored.encode(), flow.kernelVersion(), flow.inputKey(), flow.cost()),
                spec.snapshotId(),
                spec.mode(),
                spec.windows(),
                false,
                0,
                spec.metadata(),
                null,
                null)
            .withRetention(RETENTION.toNanos()));
    Pipelines.waitUntil(() -> client.getRun(runId.text()).checkNotFailed().finishTime() != null);
    return client.getRun(runId.text());
  }

  private static List<String> listRows(String key, int dayCount) {
    return IntStream.range(0, 2 * dayCount)
        .mapToObj(index -> "2024-01-%02dT%02d:30Z".formatted(1 + index / 2, 9 + index % 2))
        .map(time -> String.join(",", key, time, time, "1.5"))
        .toList();
  }

  private static byte[] formatSessions(int firstDay, int lastDay, int closeHour) {
    return IntStream.rangeClosed(firstDay, lastDay)
        .mapToObj(day -> "2024-01-%1$02dT09:00Z,2024-01-%1$02dT%2$d:00Z".formatted(day, closeHour))
        .collect(joining("\n", "open,close\n", "\n"))
        .getBytes(UTF_8);
  }
}
