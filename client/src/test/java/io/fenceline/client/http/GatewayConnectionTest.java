package io.fenceline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.RetryAfterException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GatewayConnectionTest {
  @Test
  void waitsForRetryAfterBeyondTheRetryTimeoutUnlessThatIsZero() throws IOException {
    var requestCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isRefused = requestCount.incrementAndGet() <= 2;
            byte[] body =
                (isRefused ? Codec.toJson(ErrorResponse.of(ErrorCode.OVERLOADED, "full")) : "{}")
                    .getBytes(UTF_8);
            exchange.getResponseHeaders().add("Retry-After", "1");
            exchange.sendResponseHeaders(isRefused ? 429 : 200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      var config =
          new ClientConfig(
              1, List.of("http://127.0.0.1:" + server.getAddress().getPort()), "token", null);
      var connection = new GatewayConnection(config, Duration.ofNanos(1));
      List<Duration> delays = new ArrayList<>();
      connection.setDelayListener(refusal -> delays.add(refusal.getDelay()));

      assertThatThrownBy(
              () -> new GatewayConnection(config, Duration.ZERO).call(ClusterApi.PING, new Empty()))
          .isInstanceOf(RetryAfterException.class);
      connection.call(ClusterApi.PING, new Empty());

      assertThat(delays).containsExactly(Duration.ofSeconds(1));
      assertThat(requestCount).hasValue(3);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void leavesAGatewayOnASlowHostButNotAtEveryRequest() throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            paths.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().add(Endpoint.SLOW_HOST_HEADER, "1");
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
          }
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var config = new ClientConfig(1, List.of(url + "/a", url + "/b"), "token", null);
      var connection = new GatewayConnection(config, Duration.ZERO);

      for (int index = 0; index < 3; index++) {
        connection.call(ClusterApi.PING, new Empty());
      }

      assertThat(paths.get(1)).isNotEqualTo(paths.get(0)).isEqualTo(paths.get(2));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void repeatsTheFirstCallAfterATruncatedResponse() throws IOException {
    var requestCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 2);
            exchange
                .getResponseBody()
                .write((requestCount.incrementAndGet() == 1 ? "{" : "{}").getBytes(UTF_8));
            exchange.getResponseBody().flush();
          }
        });
    server.start();
    try {
      var config =
          new ClientConfig(
              1, List.of("http://127.0.0.1:" + server.getAddress().getPort()), "token", null);

      new GatewayConnection(config, GatewayConnection.DEFAULT_RETRY_TIMEOUT)
          .call(ClusterApi.PING, new Empty());

      assertThat(requestCount).hasValue(2);
    } finally {
      server.stop(0);
    }
  }
}
