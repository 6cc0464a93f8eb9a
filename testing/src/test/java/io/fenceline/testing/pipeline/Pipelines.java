package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The requests that the tests of pipelines share. */
record Pipelines(TestCluster cluster) {
  FencelineClient getClient() {
    return cluster.getClient();
  }

  /** Imports "symbol,event_time,known_time,price" rows, and returns the command's messages. */
  String importRows(String dataset, List<String> rows, String... options) {
    String text = "symbol,event_time,known_time,price\n" + String.join("\n", rows) + "\n";
    var arguments =
        new ArrayList<Object>(List.of("import", dataset, cluster.writeFile("rows.csv", text)));
    arguments.addAll(List.of(options));
    CliResult result = cluster.runCli(arguments.toArray());
    result.requireOutput();
    return result.stderr();
  }

  /** Imports and seals a row for each day of January 2024 in a range, whose price is the day. */
  void importDays(String dataset, int firstDay, int lastDay) {
    importRows(
        dataset,
        IntStream.rangeClosed(firstDay, lastDay)
            .mapToObj("A,2024-01-%1$02dT00:00Z,2024-01-%1$02dT00:00Z,%1$d"::formatted)
            .toList());
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
  }

  Run runFlow(String text) {
    return getClient().runFlow(RunRequest.builder(text).build());
  }

  Run startStream(String text, Instant from) {
    return getClient()
        .submitRun(RunRequest.builder(text).setMode(Run.Mode.LIVE).setFrom(from).build());
  }

  List<Run> listRunningRuns() {
    var request = RunApi.ListRunsRequest.ALL.withState(Run.State.RUNNING);
    return getClient().getConnection().call(RunApi.LIST_RUNS, request).runs();
  }

  /** Returns each row without its times, as in "A,1.0". */
  List<String> readRows(String source) {
    return cluster
        .runCli("results", "get", source)
        .requireOutput()
        .lines()
        .skip(1)
        .map(line -> line.split(",", 3)[2])
        .toList();
  }

  void awaitEviction(Run run) {
    var gate = new GateClient(cluster.getContext());
    waitUntil(() ->
        gate.streamPublications(run.flowId(), WindowRange.ALL).allMatch(Publication::isEvicted));
  }

  void assertRefused(String text, String... expectedTexts) {
    CliResult result = cluster.runCli("run", cluster.writeFile("refused.flow", text));
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr()).contains(expectedTexts);
  }

  /** The test's timeout ends a wait for something that never happens. */
  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Futures.sleep(Duration.ofMillis(50));
    }
  }
}
