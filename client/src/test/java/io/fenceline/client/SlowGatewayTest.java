package io.fenceline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against a stub gateway whose requests take long. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowGatewayTest {
  private static final Duration RETRY_TIMEOUT = Duration.ofMillis(200);
  private static final String RUN_JSON =
      """
      {"run_id": "r1-a", "flow_id": "%s", "mode": "batch", "state": "succeeded", "owner": "admin",
       "flow_name": "draft", "submit_time": "2024-01-01T00:00:00Z", "preview": %s}
      """;

  private final HttpServer gateway =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final ClientConfig config;
  private final FencelineClient client;

  SlowGatewayTest() throws IOException {
    gateway.setExecutor(Thread::startVirtualThread);
    gateway.start();
    String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
    config = ClientConfig.of(List.of(url), "token", null);
    client = new FencelineClient(config, RETRY_TIMEOUT);
  }

  @AfterEach
  void stopGateway() {
    gateway.stop(0);
  }

  /** An empty body is sent with the status 503. */
  private void addRoute(String path, Supplier<String> bodySupplier) {
    gateway.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            byte[] body = bodySupplier.get().getBytes(UTF_8);
            exchange.sendResponseHeaders(body.length == 0 ? 503 : 200, 0);
            exchange.getResponseBody().write(body);
          }
        });
  }

  @Test
  void producerRenewsItsLeaseDuringAnAppend() {
    var openRequests = new Semaphore(0);
    String path = "/v1/datasets/ticks/producers/vendor/";
    addRoute(path + "close", () -> "{}");
    addRoute(
        path + "open",
        () -> {
          openRequests.release();
          return "{\"fence_token\": 1, \"next_sequence\": 0}";
        });
    addRoute(
        path + "batches",
        () -> {
          openRequests.drainPermits();
          openRequests.acquireUninterruptibly();
          return "{\"known_time\": \"2024-01-01T00:00:00Z\", \"row_count\": 1}";
        });
    var builder = new RecordBatchBuilder(new Schema(List.of()));
    builder.addRow("A", 1, 1, 1, false);

    try (var producer = new FencelineClient(config).openProducer("ticks", "vendor")) {
      assertThat(producer.appendBatch(builder.build()).join()).isEqualTo(1);
    }
  }

  @Test
  void retryOfALargeBodyWaitsForItsTransfer() {
    var endpoint =
        Endpoint.post("/upload", Permission.READ, "", Empty.class, Empty.class)
            .withUpload()
            .withReadTimeout(Duration.ofMillis(1));
    addRoute(
        endpoint.path(),
        () -> {
          Futures.sleep(Duration.ofSeconds(1));
          return "{}";
        });

    assertThat(
            new FencelineClient(config)
                .getConnection()
                .upload(endpoint, new Empty(), new byte[1 << 20]))
        .isEqualTo(new Empty());
  }

  @Test
  void retryTimeoutStartsAtTheFirstFailure() {
    var endpoint = Endpoint.get("/slow", Permission.READ, "", Empty.class, Empty.class);
    var requestCount = new AtomicInteger();
    addRoute(
        endpoint.path(),
        () -> {
          if (requestCount.incrementAndGet() != 2) {
            return "{}";
          }
          Futures.sleep(RETRY_TIMEOUT.multipliedBy(2));
          return "";
        });

    client.getConnection().call(endpoint, new Empty());
    client.getConnection().call(endpoint, new Empty());

    assertThat(requestCount).hasValue(3);
  }

  @Test
  void sweepMayOutlastTheBaseTimeout() {
    addRoute(
        "/v1/sweeps",
        () -> {
          Futures.sleep(Duration.ofSeconds(1));
          return "{\"runs\": [%s]}".formatted(RUN_JSON.formatted("0".repeat(64), false));
        });
    var grid = Map.of("n", Collections.nCopies(50, 1.0));

    assertThat(
            client.submitSweep(
                RunRequest.builder("flow draft").build(), grid, Duration.ofMillis(1)))
        .hasSize(1);
  }

  @Test
  void onlyAPreviewMayOutlastTheReadTimeout() throws IOException {
    addRoute("/v1/runs/r1-a", () -> RUN_JSON.formatted("0".repeat(64), true));
    addRoute("/v1/runs/r2-b", () -> RUN_JSON.formatted("0".repeat(64), false));
    addRoute(
        "/v1/results",
        () -> {
          Futures.sleep(Duration.ofSeconds(1));
          return "hashes";
        });

    try (InputStream hashes = downloadHashes("r1-a")) {
      assertThat(hashes).hasContent("hashes");
    }
    assertThatThrownBy(() -> downloadHashes("r2-b"))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining("timed out");
  }

  private InputStream downloadHashes(String runId) {
    return client.openDownload(
        ResultApi.DOWNLOAD_HASHES.withReadTimeout(Duration.ofMillis(1)),
        runId,
        new ResultApi.HashesRequest(runId, null, null));
  }
}
