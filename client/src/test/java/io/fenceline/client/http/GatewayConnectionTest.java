package io.fenceline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.cluster.ClusterApi;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GatewayConnectionTest {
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
