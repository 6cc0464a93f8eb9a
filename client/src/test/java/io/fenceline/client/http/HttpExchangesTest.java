package io.fenceline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.cluster.ClusterApi;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener that never reads stands for a paused gateway. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpExchangesTest {
  private static final Endpoint<Empty, Empty> UPLOAD =
      Endpoint.post("/upload", Permission.FEED, "", Empty.class, Empty.class)
          .withUpload()
          .withReadTimeout(Duration.ofMillis(200));

  @Test
  void givesUpOnABodyThatThePeerDoesNotRead() throws IOException {
    byte[] body = new byte[32 << 20];
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      var exchanges = new HttpExchanges(ClientConfig.of(List.of(url), "token", null));

      assertThatThrownBy(() -> exchanges.sendBytes(url, UPLOAD, body))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> exchanges.sendStream(url, UPLOAD, output -> output.write(body)))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void timesOutOnAUrlThatThePeerDoesNotRead() throws IOException {
    Endpoint<Empty, Empty> download =
        Endpoint.get("/download", Permission.READ, "", Empty.class, Empty.class)
            .withReadTimeout(UPLOAD.readTimeout());
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      var exchanges = new HttpExchanges(ClientConfig.of(List.of(url), "token", null));
      String longUrl = url + "/?key=" + "A".repeat(16 << 20);

      for (Endpoint<Empty, Empty> endpoint : List.of(download, UPLOAD)) {
        assertThatThrownBy(() -> exchanges.sendBytes(longUrl, endpoint, new byte[0]))
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"})
  void endsALongWaitForAGatewayThatAnswersNoPing(String responsePrefix) throws Exception {
    var download =
        Endpoint.get("/download", Permission.READ, "", Empty.class, Empty.class)
            .withReadTimeout(Duration.ofHours(1));
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      var exchanges =
          new HttpExchanges(
              ClientConfig.of(List.of(url, url + "/other"), "token", null),
              ClusterApi.PING.withReadTimeout(UPLOAD.readTimeout()));
      var body =
          new FutureTask<>(() -> {
            try (var input = exchanges.sendBytes(url + download.path(), download, new byte[0])) {
              return input.readAllBytes();
            }
          });
      Thread.startVirtualThread(body);

      try (var socket = listener.accept()) {
        socket.getOutputStream().write(responsePrefix.getBytes(UTF_8));
        assertThatThrownBy(body::get).hasCauseInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void trustsEveryCertificateOfABundle() throws Exception {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init((KeyStore) null);
    var authorities = ((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers();
    var bundle = new StringBuilder();
    for (int index = 0; index < 2; index++) {
      bundle
          .append("-----BEGIN CERTIFICATE-----\n")
          .append(Base64.getMimeEncoder().encodeToString(authorities[index].getEncoded()))
          .append("\n-----END CERTIFICATE-----\n");
    }

    assertThat(HttpExchanges.createTrustStore(bundle.toString()).size()).isEqualTo(2);
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endsAHandshakeWithAGatewayThatAnswersNoPing() throws IOException {
    var upload = UPLOAD.withReadTimeout(Duration.ofHours(1));
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "https://127.0.0.1:" + listener.getLocalPort();
      var exchanges =
          new HttpExchanges(
              ClientConfig.of(List.of(url, url + "/other"), "token", null),
              ClusterApi.PING.withReadTimeout(UPLOAD.readTimeout()));

      for (int byteCount : List.of(0, 1 << 20)) {
        assertThatThrownBy(
                () -> exchanges.sendBytes(url + upload.path(), upload, new byte[byteCount]))
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void refusesTruncatedResponse() throws IOException {
    for (String framing :
        List.of(
            "Content-Length: 2\r\n\r\nok",
            "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")) {
      String response = "HTTP/1.1 200 OK\r\nConnection: close\r\n" + framing;
      for (int length = "HTTP/1.1 200".length(); length < response.indexOf("ok") + 2; length++) {
        String prefix = response.substring(0, length);
        assertThatThrownBy(() -> fetchBody(prefix), "%s", prefix).isInstanceOf(IOException.class);
      }
      assertThat(fetchBody(response)).isEqualTo("ok");
    }
  }

  /** Only a chunked body is written under the write timeout. */
  @Test
  void streamsBodyThatCanExceedSendBuffer() throws IOException {
    var headers = new CompletableFuture<List<String>>();
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = serveResponse(listener, "", headers);
      var exchanges = new HttpExchanges(ClientConfig.of(List.of(url), "token", null));

      assertThatThrownBy(() -> exchanges.sendBytes(url, UPLOAD, new byte[16 << 10]))
          .isInstanceOf(IOException.class);
      assertThat(headers.join()).contains("Transfer-Encoding: chunked");
    }
  }

  private static String fetchBody(String response) throws IOException {
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = serveResponse(listener, response, new CompletableFuture<>());
      var exchanges = new HttpExchanges(ClientConfig.of(List.of(url), "token", null));
      try (var body =
          exchanges.sendBytes(url, UPLOAD.withReadTimeout(Duration.ofSeconds(30)), new byte[0])) {
        return new String(body.readAllBytes(), UTF_8);
      }
    }
  }

  /** Answers one request after its headers, closes the connection, and returns the URL. */
  private static String serveResponse(
      ServerSocket listener, String response, CompletableFuture<List<String>> headers) {
    Thread.startVirtualThread(() -> {
      try (var socket = listener.accept()) {
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        headers.complete(reader.lines().takeWhile(line -> !line.isEmpty()).toList());
        socket.getOutputStream().write(response.getBytes(UTF_8));
      } catch (IOException e) {
        headers.completeExceptionally(e);
      }
    });
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Under TLS, disconnecting waits for the blocked write instead of failing it. */
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void abandonsWriteThatDisconnectingDoesNotFail() throws IOException {
    var connection = (HttpURLConnection) URI.create("http://127.0.0.1").toURL().openConnection();
    var writeCompletion = new CompletableFuture<Boolean>();
    var blockedOutput =
        new OutputStream() {
          @Override
          public void write(int value) {
            writeCompletion.join();
          }
        };
    var watchdog = new WriteWatchdog(connection, Duration.ofMillis(50));

    assertThatThrownBy(() -> watchdog.guardStream(blockedOutput).write(0))
        .isInstanceOf(SocketTimeoutException.class);
    writeCompletion.complete(true);
  }
}
