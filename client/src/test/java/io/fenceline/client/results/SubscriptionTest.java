package io.fenceline.client.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Two path prefixes of one stub server stand for two gateways. */
class SubscriptionTest {
  private final List<URI> requests = new CopyOnWriteArrayList<>();

  /** Sends one window, and then a retryable error on the first connection or else the end. */
  private void sendEvents(HttpExchange exchange) throws IOException {
    requests.add(exchange.getRequestURI());
    Instant time = Instant.ofEpochSecond(requests.size());
    List<SubscriptionEvent> events =
        List.of(
            SubscriptionEvent.ofStart(
                new SubscriptionEvent.Start("pinned", null, ContentHash.ZERO, List.of()), null),
            SubscriptionEvent.ofWindow(
                new ResultWindow(time, time, ContentHash.ZERO, 0, List.of(), Map.of(), null), null),
            requests.size() == 1
                ? SubscriptionEvent.ofError(
                    ErrorResponse.of(ErrorCode.BLOB_UNAVAILABLE, "No store"))
                : SubscriptionEvent.ofEnd(null));
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      for (SubscriptionEvent event : events) {
        exchange.getResponseBody().write(Codec.encode(event));
      }
    }
  }

  @Test
  void reconnectsIfTheConnectionBreaksBeforeTheStartEvent() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            exchange -> {
              if (requests.isEmpty()) {
                requests.add(exchange.getRequestURI());
                exchange.sendResponseHeaders(200, 0);
                exchange.close();
              } else {
                sendEvents(exchange);
              }
            });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var client = new FencelineClient(ClientConfig.of(List.of(url), "token", null));

    try (Subscription subscription = client.subscribeResults("flow@1", null)) {
      assertThat(subscription).toIterable().hasSize(1);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void leavesAGatewayThatAnswersButCannotReachTheStores() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::sendEvents);
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var client =
        new FencelineClient(ClientConfig.of(List.of(url + "/a", url + "/b"), "token", null));

    try (Subscription subscription = client.subscribeResults("flow@latest", null)) {
      assertThat(subscription)
          .toIterable()
          .map(window -> window.windowEnd().getEpochSecond())
          .containsExactly(1L, 2L);
    } finally {
      server.stop(0);
    }

    assertThat(requests)
        .map(request -> request.getPath().substring(0, 2))
        .containsExactlyInAnyOrder("/a", "/b");
    assertThat(requests.getLast().getPath()).contains("/pinned/");
    assertThat(requests.getLast().getQuery()).contains("after=1970-01-01T00:00:01Z");
  }
}
