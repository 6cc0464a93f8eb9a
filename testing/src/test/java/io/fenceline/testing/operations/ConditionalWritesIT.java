package io.fenceline.testing.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.utils.Md5Utils;

/** A server that ignores a condition of a {@code PUT} fences no writer, and so is refused. */
class ConditionalWritesIT {
  @AutoClose private static TestCluster cluster;

  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(1)
            .gateShards(1)
            .workers(0)
            .withoutFaults()
            .start();
  }

  @ParameterizedTest
  @CsvSource({"If-Match, true", "If-None-Match, true", "If-Match, false"})
  void refusesABucketThatIgnoresACondition(String ignoredHeader, boolean allowsDelete)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> serveRequest(exchange, ignoredHeader, allowsDelete));
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    Path keys = cluster.writeFile("keys", "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\n");
    String directory = "--dir=" + cluster.getDirectory().path();
    try {
      CliResult setup =
          cluster.runCli(
              "cluster",
              "up",
              directory,
              "--object-store=s3://bucket/tier",
              "--s3-endpoint=" + endpoint,
              "--s3-credentials=" + keys);
      assertThat(objects).hasSize(allowsDelete ? 0 : 1);
      CliResult backup =
          cluster.runCli(
              "cluster",
              "backup",
              directory,
              "s3://bucket/backup",
              "--backup-endpoint=" + endpoint,
              "--backup-credentials=" + keys);

      assertThat(new CliResult[] {backup, setup})
          .allSatisfy(result -> {
            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.stderr()).contains("ignores " + ignoredHeader);
          });
      assertThat(cluster.getDirectory().readTierSettings()).isNull();
    } finally {
      server.stop(0);
    }
  }

  /** Lists no key. */
  private void serveRequest(HttpExchange exchange, String ignoredHeader, boolean allowsDelete)
      throws IOException {
    String key = exchange.getRequestURI().getPath();
    byte[] body = exchange.getRequestBody().readAllBytes();
    byte[] stored = objects.get(key);
    String expectedTag =
        ignoredHeader.equals("If-Match") ? null : exchange.getRequestHeaders().getFirst("If-Match");
    boolean mustBeAbsent =
        !ignoredHeader.equals("If-None-Match")
            && exchange.getRequestHeaders().containsKey("If-None-Match");
    if (exchange.getRequestMethod().equals("DELETE") && !allowsDelete) {
      sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
    } else if (exchange.getRequestMethod().equals("DELETE")) {
      objects.remove(key);
      sendResponse(exchange, 200, "");
    } else if (exchange.getRequestMethod().equals("PUT")) {
      if (stored != null
          && (mustBeAbsent || (expectedTag != null && !expectedTag.equals(formatTag(stored))))) {
        sendResponse(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
      } else {
        objects.put(key, body);
        exchange.getResponseHeaders().set("ETag", formatTag(body));
        sendResponse(exchange, 200, "");
      }
    } else if (exchange.getRequestURI().getQuery() != null) {
      sendResponse(exchange, 200, "<ListBucketResult/>");
    } else if (stored == null) {
      sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else {
      exchange.getResponseHeaders().set("ETag", formatTag(stored));
      exchange.getResponseHeaders().set("Last-Modified", "Tue, 02 Jan 2024 00:00:00 GMT");
      sendResponse(exchange, 200, new String(stored, UTF_8));
    }
  }

  private static String formatTag(byte[] content) {
    return '"' + HexFormat.of().formatHex(Md5Utils.computeMD5Hash(content)) + '"';
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
