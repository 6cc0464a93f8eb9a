package io.fenceline.testing.publication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Joint commits of live streams and partial reads of large results, on real processes. */
class ResultPathIT {
  private static final int STREAM_COUNT = 8;
  private static final int KEY_COUNT = 1_500;
  private static final int DAY_COUNT = 60;

  private static TestCluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).gateShards(1).workers(1).start();
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void deliversEachStreamsOwnWindowsWhileOneIsCancelledAndAStoreRestarts() {
    String rows = "symbol,event_time,price\nA," + Instant.now().minusSeconds(1) + ",1.5\n";
    cluster
        .runCli(
            "feed", "send", "prices", "--repeats=records", cluster.writeFile("prices.csv", rows))
        .requireOutput();
    List<String> runIds =
        IntStream.range(0, STREAM_COUNT).mapToObj(ResultPathIT::startStream).toList();
    List<List<ResultWindow>> received =
        runIds.stream().<List<ResultWindow>>map(_ -> new CopyOnWriteArrayList<>()).toList();
    List<CompletableFuture<Void>> subscribers =
        IntStream.range(1, STREAM_COUNT)
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () ->
                        client
                            .subscribeResults(runIds.get(index), null)
                            .forEachRemaining(received.get(index)::add),
                    Thread::startVirtualThread))
            .toList();
    Runnable awaitWindows =
        () -> {
          int windowCount = received.getLast().size();
          await()
              .atMost(Duration.ofMinutes(2))
              .until(() ->
                  received.stream().skip(1).allMatch(windows -> windows.size() >= windowCount + 3));
        };

    awaitWindows.run();
    client.cancelRun(runIds.getFirst());
    cluster.getNode("store-1").kill();
    awaitWindows.run();
    cluster.startAllNodes();
    awaitWindows.run();
    runIds.stream().skip(1).forEach(runId -> client.stopStream(runId).checkNotFailed());
    subscribers.forEach(CompletableFuture::join);

    for (int index = 1; index < STREAM_COUNT; index++) {
      double expectedValue = 1.5 + index;
      List<ResultWindow> windows = received.get(index);
      assertThat(windows)
          .extracting(ResultWindow::contentHash)
          .containsExactlyElementsOf(client.readHashes(runIds.get(index)).values());
      assertThat(windows)
          .allMatch(window ->
              window.keys().equals(List.of("A"))
                  && window.values().get("value")[0] == expectedValue);
    }
  }

  @Test
  void readsTheSameRowsFromPartsOfBlobsAsFromWholeOnes() throws IOException {
    var rows = new StringBuilder("symbol,event_time,known_time,x\n");
    var random = new SplittableRandom(1);
    for (int day = 0; day < DAY_COUNT; day++) {
      Instant time = Instant.parse("2024-01-01T12:00:00Z").plus(Duration.ofDays(day));
      for (int key = random.nextInt(20); key < KEY_COUNT; key += random.nextInt(20) == 0 ? 2 : 1) {
        rows.append("K%04d,%s,%s,%s\n".formatted(key, time, time, random.nextDouble()));
      }
    }
    cluster
        .runCli("import", "daily", cluster.writeFile("daily.csv", rows.toString()))
        .requireOutput();
    client.sealSnapshot(List.of("daily"), null);
    String flow =
        "flow wide\ninput daily\nbar 1d\nlet x = last(daily.x)\noutput a = x\noutput b = x / 3\noutput c = x / 7\noutput rank = cs_rank(x)\noutput rare = if(x > 0.9, x, null)";
    String runId = client.runFlow(RunRequest.builder(flow).build()).checkNotFailed().runId();
    var gate = new GateClient(cluster.getContext());
    assertThat(gate.streamPublications(gate.getRun(RunId.parse(runId)).flowId(), WindowRange.ALL))
        .anyMatch(publication -> publication.index() != null);
    List<String> allLines = downloadLines(runId, null, null, List.of());
    try (InputStream arrow = client.downloadResults(runId, TableFormat.ARROW);
        var allocator = new RootAllocator();
        var reader = new ArrowStreamReader(arrow, allocator)) {
      List<Object> arrowKeys = new ArrayList<>();
      while (reader.loadNextBatch()) {
        FieldVector vector = reader.getVectorSchemaRoot().getVector("key");
        IntStream.range(0, vector.getValueCount())
            .forEach(row -> arrowKeys.add(vector.getObject(row).toString()));
      }
      assertThat(arrowKeys)
          .isEqualTo(allLines.stream().map(line -> line.split(",", -1)[2]).toList());
    }
    List<String> keys = List.of("K0003", "K0700", "K1499", "absent");

    assertThat(downloadLines(runId, null, null, keys))
        .isNotEmpty()
        .isEqualTo(
            allLines.stream().filter(line -> keys.contains(line.split(",", -1)[2])).toList());
    List<String> windowLines = new ArrayList<>();
    for (Instant end : client.readHashes(runId).keySet()) {
      windowLines.addAll(downloadLines(runId, end.minusSeconds(1), end, List.of()));
    }
    assertThat(windowLines).isEqualTo(allLines);
  }

  private static String startStream(int index) {
    String flow =
        "flow joint\ninput prices\nbar 1s\ndelay 0s\noutput value = latest(prices.price, 1h) + "
            + index;
    return client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
  }

  private static List<String> downloadLines(
      String runId, Instant from, Instant to, List<String> keys) {
    var request =
        ResultApi.DownloadRequest.of(runId, TableFormat.CSV)
            .withFrom(from)
            .withTo(to)
            .withKeys(keys);
    try (InputStream body =
        client.getConnection().openStream(ResultApi.DOWNLOAD_RESULTS, request)) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().skip(1).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
