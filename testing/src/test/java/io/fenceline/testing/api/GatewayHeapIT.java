package io.fenceline.testing.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests within the limits, whose data would not fit a small gateway all at once. */
@Timeout(300)
class GatewayHeapIT {
  @AutoClose
  private final TestCluster cluster =
      ApiCluster.createSmallCluster()
          .withoutFaults()
          .extraOptions(node ->
              node.role() == NodeRole.GATEWAY
                  ? new ExtraOptions(List.of("-Xmx256m"), List.of())
                  : ExtraOptions.NONE)
          .start();

  @Test
  void survivesStalledSubscribersOfWideWindows() throws IOException {
    String runId = runWideFlow();
    List<Socket> sockets = new ArrayList<>();
    int servedCount = 0;

    try {
      for (int index = 0; index < 12; index++) {
        sockets.add(openSubscription(runId, index % 3 == 2 ? "?row_format=csv" : ""));
      }
      for (Socket socket : sockets) {
        String start = new String(socket.getInputStream().readNBytes(20_000), UTF_8);
        assertThat(start).containsAnyOf("\"content_hash\"", "OVERLOADED");
        servedCount += start.contains("OVERLOADED") ? 0 : 1;
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThat(servedCount).isPositive();
    assertThat(cluster.getNode("gateway-1").isRunning()).isTrue();
  }

  @Test
  void stalledSubscriberOfWideWindowsBlocksNoDownload() throws IOException {
    String runId = runWideFlow();
    ClientConfig config = ApiCluster.readConfig(cluster);

    try (Socket socket = openSubscription(runId, "?row_format=csv")) {
      assertThat(new String(socket.getInputStream().readNBytes(20_000), UTF_8))
          .contains("content_hash");

      assertThat(
              ApiCluster.sendRequest(
                      cluster, config.token(), "GET", "/v1/results/" + runId + "?key=K1", "")
                  .body())
          .contains(",K1,");
    }
  }

  @Test
  void manyStalledSubscribersBlockNoOtherUsersDownload() throws IOException {
    String runId = runWideFlow();
    String token = ClientConfig.read(ApiCluster.addUser(cluster, "bob", "analyst")).token();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int count = 0; count < 40; count++) {
        sockets.add(openSubscription(runId, ""));
        assertThat(new String(sockets.getLast().getInputStream().readNBytes(500), UTF_8))
            .contains("start");
      }

      assertThat(
              ApiCluster.sendRequest(cluster, token, "GET", "/v1/results/" + runId + "?key=K1", "")
                  .body())
          .contains(",K1,");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void severalUsersStalledSubscribersBlockNoDownloadOrSmallSubscription() throws IOException {
    String runId = runWideFlow(400, 31);
    String smallFlow = "input prices\nbar 1d\noutput x = last(prices.price)";
    String smallRunId = cluster.getClient().runFlow(RunRequest.builder(smallFlow).build()).runId();
    List<String> tokens = addAnalysts(5);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 40; index++) {
        sockets.add(openSubscription(runId, "", tokens.get(index % 4)));
        assertThat(new String(sockets.getLast().getInputStream().readNBytes(500), UTF_8))
            .contains("start");
      }

      for (String target : List.of(runId + "?key=K1", smallRunId + "/subscription?key=K1")) {
        assertThat(
                ApiCluster.sendRequest(
                        cluster, tokens.getLast(), "GET", "/v1/results/" + target, "")
                    .body())
            .contains("K1", "2024-01-31")
            .doesNotContain("OVERLOADED");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"200000, 1, arrow", "200000, 1, csv", "8000, 200, arrow"})
  void survivesStalledDownloadsOfLargeWindows(int keyCount, int outputCount, String format)
      throws IOException {
    importPrices(keyCount, 1);
    String text =
        "input prices\nbar 1d\nfor n in %s\noutput x_{n} = if(last(prices.price) < 9, n, null)\nend"
            .formatted(IntStream.range(0, outputCount).boxed().toList());
    String runId = cluster.getClient().runFlow(RunRequest.builder(text).build()).runId();
    List<String> tokens = addAnalysts(20);
    List<Socket> sockets = new ArrayList<>();
    List<String> statusLines = new ArrayList<>();

    try {
      for (String token : tokens) {
        sockets.add(openResults(runId + "?format=" + format, token));
      }
      for (Socket socket : sockets) {
        statusLines.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThat(statusLines).contains("HTTP/1.1 200").isSubsetOf("HTTP/1.1 200", "HTTP/1.1 429");
    assertThat(cluster.getNode("gateway-1").isRunning()).isTrue();
  }

  @Test
  void survivesConcurrentSweeps() {
    importPrices(2, 1);
    String features =
        IntStream.range(2, 62)
            .mapToObj("cs_zscore(ts_mean(price, %1$d) / ts_std(price, %1$d))"::formatted)
            .collect(Collectors.joining(" + "));
    String text =
        "input prices\nbar 1d\nparam k = 1\nlet price = last(prices.price)\noutput x = k * (%s)"
            .formatted(features);
    List<Double> values = IntStream.range(1, 81).asDoubleStream().boxed().toList();
    String body =
        Codec.toJson(
            new RunApi.SweepRequest(RunRequest.builder(text).build(), Map.of("k", values)));
    List<String> tokens = addAnalysts(20);

    List<Integer> statusCodes =
        tokens.stream()
            .gather(
                Gatherers.mapConcurrent(
                    tokens.size(),
                    token ->
                        ApiCluster.sendRequest(cluster, token, "POST", "/v1/sweeps", body)
                            .statusCode()))
            .toList();

    assertThat(statusCodes).contains(200).isSubsetOf(200, 429);
  }

  @Test
  void listsManyWideDatasets() {
    var schema =
        new Schema(
            IntStream.range(0, 4_000)
                .mapToObj(index -> new Schema.Column("x".repeat(50) + index, ColumnType.FLOAT64))
                .toList());
    List<String> names = IntStream.range(100, 300).mapToObj("wide%d"::formatted).toList();
    var groups = cluster.getContext().getGroupClient();
    names.forEach(name ->
        groups.call(new CatalogCommand.OpenProducer(name, schema, "feed", "session", false)));

    var datasets = cluster.getClient().listDatasets();

    assertThat(datasets.stream().map(dataset -> dataset.name())).isEqualTo(names);
    assertThat(datasets.getLast().columns()).isEqualTo(schema.columns());
  }

  @Test
  void sendsAWindowThatExceedsTheMemoryBudgetToASoleSubscriber() throws IOException {
    try (Socket socket = openSubscription(runWideFlow(), "?row_format=jsonl")) {
      assertThat(new String(socket.getInputStream().readNBytes(20_000), UTF_8))
          .contains("content_hash");
    }
  }

  @Test
  void survivesConcurrentExplanationsOfWideRecords() {
    String header =
        IntStream.range(0, 400)
            .mapToObj("item_%d"::formatted)
            .collect(Collectors.joining(",", "symbol,event_time,known_time,record_id,", "\n"));
    String rows =
        IntStream.range(0, 1_000)
            .mapToObj(id -> "A,2024-01-01T00:00Z,2024-01-01T00:00Z," + id + ",0.5".repeat(400))
            .collect(Collectors.joining("\n", header, ""));
    cluster.runCli("import", "wide", cluster.writeFile("wide.csv", rows)).requireOutput();
    cluster.runCli("snapshot", "seal", "wide").requireOutput();
    Run run =
        cluster
            .getClient()
            .runFlow(RunRequest.builder("input wide\nbar 1d\noutput x = sum(wide.item_0)").build());
    String token = ApiCluster.readConfig(cluster).token();
    String target =
        "/v1/results/%s/explain?window_end=2024-01-01T00:00:00Z&key=A&limit=1000"
            .formatted(run.runId());

    List<Integer> statusCodes =
        IntStream.range(0, 12)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    12,
                    _ -> ApiCluster.sendRequest(cluster, token, "GET", target, "").statusCode()))
            .toList();

    assertThat(statusCodes).contains(200).isSubsetOf(200, 429);
  }

  @Test
  void repeatsAnImportOfManyFilesWithLongFlags() {
    List<Object> arguments =
        new ArrayList<>(
            List.of("import", "prices", "--known-delay=0s", "--null-value=" + "x".repeat(100_000)));
    for (int index = 0; index < 1_500; index++) {
      arguments.add(
          cluster.writeFile(
              index + ".csv",
              "symbol,event_time,price\nK%d,2024-01-01T00:00Z,1\n".formatted(index)));
    }
    cluster.runCli(arguments.toArray()).requireOutput();

    cluster.runCli(arguments.toArray()).requireOutput();

    assertThat(cluster.getClient().getDataset("prices").rowCount()).isEqualTo(1_500);
  }

  /** Returns their tokens. */
  private List<String> addAnalysts(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> ApiCluster.addUser(cluster, "user" + index, "analyst"))
        .map(file -> ClientConfig.read(file).token())
        .toList();
  }

  private String runWideFlow() {
    return runWideFlow(8_000, 1);
  }

  private String runWideFlow(int keyCount, int dayCount) {
    importPrices(keyCount, dayCount);
    String text =
        "input prices\nbar 1d\nfor n in %s\noutput x_{n} = sqrt(last(prices.price) + n)\nend"
            .formatted(IntStream.range(0, 100).boxed().toList());
    return cluster.getClient().runFlow(RunRequest.builder(text).build()).runId();
  }

  private Socket openSubscription(String runId, String query) throws IOException {
    return openSubscription(runId, query, ApiCluster.readConfig(cluster).token());
  }

  private Socket openSubscription(String runId, String query, String token) throws IOException {
    return openResults(runId + "/subscription" + query, token);
  }

  private Socket openResults(String target, String token) throws IOException {
    ClientConfig config = ApiCluster.readConfig(cluster);
    URI gateway = URI.create(config.gateways().getFirst());
    var socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
    socket
        .getOutputStream()
        .write(
            "GET /v1/results/%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(target, token)
                .getBytes(UTF_8));
    return socket;
  }

  private void importPrices(int keyCount, int dayCount) {
    String rows =
        IntStream.range(0, keyCount * dayCount)
            .mapToObj(index ->
                "K%1$d,2024-01-%2$02dT00:00Z,2024-01-%2$02dT00:00Z,%3$d\n"
                    .formatted(index % keyCount, index / keyCount + 1, index))
            .collect(Collectors.joining("", "symbol,event_time,known_time,price\n", ""));
    cluster.runCli("import", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
    cluster.runCli("snapshot", "seal", "prices").requireOutput();
  }
}
