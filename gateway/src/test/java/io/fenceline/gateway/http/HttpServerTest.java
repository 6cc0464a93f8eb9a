package io.fenceline.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.TableFormat;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.BodyWriter;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.http.Permission;
import io.fenceline.client.users.Quota;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.transport.Address;
import io.fenceline.transport.CertificateGenerator;
import io.fenceline.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the server together with the client's HTTP layer, over loopback. */
class HttpServerTest {
  record Options(String name, int count) {}

  record Echo(
      String id,
      @Nullable Instant time,
      List<String> tag,
      @Nullable TableFormat format,
      @Nullable Options options,
      long count) {}

  record Size(long byteCount) {}

  private static final Endpoint<Echo, Echo> GET_ECHO =
      Endpoint.get("/v1/echo/{id}", Permission.READ, "", Echo.class, Echo.class);
  private static final Endpoint<Echo, Echo> POST_ECHO =
      Endpoint.post("/v1/echo/{id}", Permission.READ, "", Echo.class, Echo.class);
  private static final Endpoint<Empty, Empty> RESTRICTED =
      Endpoint.post("/v1/restricted", Permission.ADMIN, "", Empty.class, Empty.class).withUpload();
  private static final Endpoint<Empty, Size> UPLOAD =
      Endpoint.post("/v1/upload", Permission.READ, "", Empty.class, Size.class).withUpload();
  private static final Endpoint<Size, ByteStream> FAILING_STREAM =
      Endpoint.get("/v1/stream", Permission.READ, "", Size.class, ByteStream.class);
  private static final Endpoint<Empty, Empty> FAILING_PROBE =
      Endpoint.get("/v1/probe", Permission.PUBLIC, "", Empty.class, Empty.class);
  private static final Endpoint<Empty, Empty> CONNECTION_CHECK =
      Endpoint.post("/v1/connection", Permission.PUBLIC, "", Empty.class, Empty.class);
  private static final Echo ECHO =
      new Echo(
          "a b/é+%",
          Instant.parse("2024-01-02T03:04:05.000000006Z"),
          List.of("x,y", "&=?"),
          TableFormat.ARROW,
          new Options("{\"}", 3),
          7);

  private final CompletableFuture<Long> uploadOutcome = new CompletableFuture<>();
  private final CompletableFuture<Empty> uploadStart = new CompletableFuture<>();
  private final CompletableFuture<ErrorCode> disconnection = new CompletableFuture<>();
  @AutoClose private final HttpServer server = startServer(null);
  private final GatewayConnection connection = connect("valid", server);

  private HttpServer startServer(SSLContext tlsContext) {
    var router = new Router();
    router.add(ClusterApi.PING, (_, request) -> request);
    router.add(GET_ECHO, (_, request) -> request);
    router.add(POST_ECHO, (_, request) -> request);
    router.add(
        CONNECTION_CHECK,
        (call, request) -> {
          call.checkConnection();
          uploadStart.complete(request);
          try {
            while (!disconnection.isDone()) {
              call.checkConnection();
            }
          } catch (FencelineException e) {
            disconnection.complete(e.getErrorCode());
          }
          return request;
        });
    router.add(RESTRICTED, (_, request) -> request);
    router.add(
        FAILING_PROBE,
        (_, _) -> {
          throw new FencelineException(ErrorCode.UNAVAILABLE, "Not ready");
        });
    router.add(UPLOAD, (call, _) -> receiveUpload(call));
    router.addStream(
        FAILING_STREAM,
        (call, request) -> {
          try (OutputStream body = call.openResponseBody("text/plain")) {
            body.write(new byte[(int) request.byteCount()]);
          }
          throw new FencelineException(ErrorCode.INVALID_STATE, "Injected failure");
        });
    return new HttpServer(
        new Address("127.0.0.1", 0),
        tlsContext,
        router,
        new RequestDispatcher(
            HttpServerTest::authenticate,
            /* urlSigner= */ null,
            new NodeMetrics(),
            MemoryBudget.createForHeap(),
            TimeSource.SYSTEM,
            () -> false));
  }

  private Size receiveUpload(HttpCall call) throws IOException {
    uploadStart.complete(new Empty());
    try {
      uploadOutcome.complete(call.openRequestBody().transferTo(OutputStream.nullOutputStream()));
      return new Size(uploadOutcome.join());
    } catch (IOException e) {
      uploadOutcome.completeExceptionally(e);
      throw e;
    }
  }

  private static Principal authenticate(String token) {
    if (!token.equals("valid")) {
      throw new FencelineException(ErrorCode.UNAUTHENTICATED, "Invalid token");
    }
    return new Principal("reader", Set.of(Permission.READ), Quota.UNSET);
  }

  private static GatewayConnection connect(String token, HttpServer... servers) {
    List<String> urls =
        Stream.of(servers).map(each -> "http://127.0.0.1:" + each.getPort()).toList();
    return new GatewayConnection(ClientConfig.of(urls, token, null), Duration.ZERO);
  }

  private String sendRawRequest(String requestLine, String body) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String request =
          String.join(
              "\r\n",
              requestLine,
              "Host: localhost",
              "Authorization: Bearer valid",
              "Connection: close",
              "Content-Length: " + body.length(),
              "",
              body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void assertFailsWith(ErrorCode expected, Runnable call) {
    assertThatThrownBy(call::run).hasFieldOrPropertyWithValue("errorCode", expected);
  }

  @Test
  void carriesEveryKindOfFieldInPathQueryAndBody() {
    assertThat(connection.call(GET_ECHO, ECHO)).isEqualTo(ECHO);
    assertThat(connection.call(POST_ECHO, ECHO)).isEqualTo(ECHO);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET /v1/echo/1?tiem=2024-01-01  |                         | Unknown field 'tiem'
          GET /v1/echo/1?time=3023-01-01  |                         | outside the supported years
          GET /v1/echo/1?format=xml       |                         | Invalid format='xml': expected one of [csv,
          GET /v1/echo/1?count=1&count=2  |                         | Field 'count' has 2 values
          GET /v1/echo/1?time=%zz         |                         | Invalid percent-encoding
          POST /v1/echo/1                 | {"options":{"count":1}} | Field 'name' is required
          POST /v1/echo/1                 | {"count":1.5}           | count
          POST /v1/echo/1                 | {"tag":[null]}          | must not contain null
          POST /v1/echo/1                 | {"tag":{"a":1}}         | Field 'tag' has the wrong JSON type
          POST /v1/echo/1                 | [1]                     | must be a JSON object
          POST /v1/echo/1                 | {"count":1,"count":2}   | Duplicate
          POST /v1/echo/1                 | {"count":               | Invalid JSON
          """)
  void namesTheInvalidField(String target, String body, String expectedMessage) throws IOException {
    assertThat(sendRawRequest(target + " HTTP/1.1", body == null ? "" : body))
        .startsWith("HTTP/1.1 400")
        .contains("INVALID_ARGUMENT", expectedMessage);
  }

  @Test
  void refusesOversizedAndDeeplyNestedBodies() throws IOException {
    assertThat(sendRawRequest("POST /v1/echo/1 HTTP/1.1", " ".repeat(5 << 20)))
        .contains("LIMIT_EXCEEDED");
    assertThat(sendRawRequest("POST /v1/echo/1 HTTP/1.1", "[".repeat(100_000)))
        .contains("INVALID_ARGUMENT");
  }

  @Test
  void answersUnknownAndMalformedPathsWithJsonErrors() throws IOException {
    assertThat(sendRawRequest("GET /v1/absent HTTP/1.1", ""))
        .startsWith("HTTP/1.1 404")
        .contains("\"code\":\"NOT_FOUND\"");
    assertThat(sendRawRequest("GET /v1/echo/%00 HTTP/1.1", ""))
        .startsWith("HTTP/1.1 400")
        .contains("\"code\":\"INVALID_ARGUMENT\"");
  }

  @Test
  void neverAnswersHeadWithoutTheHandler() throws IOException {
    assertThat(sendRawRequest("HEAD /v1/probe HTTP/1.1", "")).startsWith("HTTP/1.1 503");
    assertThat(sendRawRequest("HEAD /v1/echo/1 HTTP/1.1", "")).startsWith("HTTP/1.1 404");
  }

  @Test
  void carriesThousandsOfQueryValuesUpToTheLimit() {
    var large = new Echo("1", null, Collections.nCopies(20_000, "S12345"), null, null, 0);
    var oversized = new Echo("1", null, Collections.nCopies(30_000, "S12345"), null, null, 0);

    assertThat(connection.call(GET_ECHO, large)).isEqualTo(large);
    assertFailsWith(ErrorCode.LIMIT_EXCEEDED, () -> connection.call(GET_ECHO, oversized));
  }

  @Test
  void reportsAccessErrorsEvenForLargeUploads() {
    BodyWriter body =
        output -> {
          for (int index = 0; index < 64; index++) {
            output.write(new byte[1 << 20]);
          }
        };

    assertFailsWith(
        ErrorCode.UNAUTHENTICATED, () -> connect("wrong", server).call(POST_ECHO, ECHO));
    assertFailsWith(
        ErrorCode.UNAUTHENTICATED,
        () -> connect("wrong", server).upload(UPLOAD, new Empty(), body));
    assertFailsWith(
        ErrorCode.PERMISSION_DENIED, () -> connection.upload(RESTRICTED, new Empty(), body));
  }

  @Test
  void neverPresentsAnAbandonedUploadAsComplete() {
    BodyWriter failingBody =
        output -> {
          output.write(new byte[1 << 20]);
          uploadStart.join();
          throw new IllegalStateException("Injected failure");
        };

    assertThatThrownBy(() -> connection.upload(UPLOAD, new Empty(), failingBody))
        .isInstanceOf(IllegalStateException.class);

    assertThatThrownBy(uploadOutcome::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void reportsTheCodeOfAStreamThatFailsBeforeItsFirstBuffer() {
    assertFailsWith(
        ErrorCode.INVALID_STATE, () -> connection.openStream(FAILING_STREAM, new Size(10)));
  }

  @Test
  void neverPresentsAFailedStreamAsComplete() throws IOException {
    try (InputStream body = connection.openStream(FAILING_STREAM, new Size(1 << 20))) {
      assertThatThrownBy(body::readAllBytes)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("incomplete");
    }
    String response = sendRawRequest("GET /v1/stream?byte_count=100000 HTTP/1.1", "");
    assertThat(response.replace("\0", ""))
        .contains("Transfer-Encoding: chunked")
        .doesNotEndWith("\r\n0\r\n\r\n");
    assertThat(sendRawRequest("GET /v1/stream HTTP/1.0", "")).contains("requires HTTP/1.1");
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, true, ''",
    "127.0.0.1, false, certification path",
    "other.test, true, No subject alternative names"
  })
  void speaksHttpsOnlyToATrustedCertificateForTheHost(
      String host, boolean isTrusted, String expectedError, @TempDir Path directory)
      throws IOException {
    var files = new TlsFiles(directory);
    CertificateGenerator.generateFiles(files, List.of(host));
    try (HttpServer secureServer = startServer(files.loadContext())) {
      String caCertificate = isTrusted ? Files.readString(files.getCaCertificateFile()) : null;
      var secureConnection =
          new GatewayConnection(
              ClientConfig.of(
                  List.of("https://127.0.0.1:" + secureServer.getPort()), "valid", caCertificate),
              Duration.ZERO);

      if (expectedError.isEmpty()) {
        assertThat(secureConnection.call(POST_ECHO, ECHO)).isEqualTo(ECHO);
      } else {
        assertThatThrownBy(() -> secureConnection.call(POST_ECHO, ECHO))
            .hasMessageContaining(expectedError);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /v1/probe HTTP/1.1\r\n"})
  void detectsATlsDisconnectionAlsoBehindPipelinedBytes(
      String pipelinedText, @TempDir Path directory) throws Exception {
    var files = new TlsFiles(directory);
    CertificateGenerator.generateFiles(files, List.of("127.0.0.1"));
    SSLContext tls = files.loadContext();
    try (HttpServer secureServer = startServer(tls)) {
      try (Socket socket =
          tls.getSocketFactory().createSocket("127.0.0.1", secureServer.getPort())) {
        socket
            .getOutputStream()
            .write(
                "POST /v1/connection HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}"
                    .getBytes(UTF_8));
        uploadStart.get(60, TimeUnit.SECONDS);
        socket.getOutputStream().write(pipelinedText.getBytes(UTF_8));
        assertThat(disconnection).isNotDone();
      }
      assertThat(disconnection.orTimeout(60, TimeUnit.SECONDS).join())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void failsOverToAnotherGateway() {
    HttpServer otherServer = startServer(null);
    List<GatewayConnection> connections =
        Stream.generate(() -> connect("valid", server, otherServer)).limit(16).toList();
    otherServer.close();

    assertThat(connections)
        .allSatisfy(each -> assertThat(each.call(POST_ECHO, ECHO)).isEqualTo(ECHO));

    server.close();
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> connections.getFirst().call(POST_ECHO, ECHO));
  }
}
