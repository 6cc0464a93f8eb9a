package io.fenceline.testing.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.testing.faults.history.Event.ServerError;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.Outcome;
import io.fenceline.testing.faults.history.Span;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A client of the public API that follows docs/http.md. Unlike the Java client, it tells whether a
 * refusal followed a transmission with an unknown outcome. Thread-safe.
 */
final class HttpApi {
  static final Duration RETRY_TIMEOUT = Duration.ofMinutes(4);
  static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration GATEWAY_BACKOFF = Duration.ofSeconds(2);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int READ_TIMEOUT_MILLIS = 4_000;
  private static final int MAX_READ_TIMEOUT_MILLIS = 30_000;

  /** A definite answer: a success, or an error that is not retryable. */
  record Response(String request, Span span, Outcome outcome, String body, boolean wasRepeated) {
    boolean isSuccess() {
      return outcome == Outcome.ACKNOWLEDGED;
    }

    boolean hasErrorCode(String code) {
      return !isSuccess()
          && JsonFields.getText(JsonFields.parseJson(body), "code").equalsIgnoreCase(code);
    }

    String requireBody() {
      if (!isSuccess()) {
        throw new IllegalStateException(request + " was refused: " + body);
      }
      return body;
    }

    JsonNode parseJson() {
      return JsonFields.parseJson(requireBody());
    }

    Stream<JsonNode> parseJsonLines() {
      return requireBody().lines().map(JsonFields::parseJson);
    }
  }

  private final ClientConfig config;
  private final HistoryWriter history;
  private final SSLContext tlsContext;
  private final Map<String, Long> failureTimes = new ConcurrentHashMap<>();

  HttpApi(ClientConfig config, HistoryWriter history) throws IOException {
    this.config = config;
    this.history = history;
    try {
      String certificate = config.caCertificate();
      tlsContext = certificate == null ? SSLContext.getDefault() : createTlsContext(certificate);
    } catch (GeneralSecurityException e) {
      throw new IOException("ca_certificate is invalid", e);
    }
  }

  Response get(String path) {
    return sendUntilAnswered(path, null);
  }

  Response post(String path, Map<String, ?> fields) {
    return sendUntilAnswered(path, Codec.toJson(fields));
  }

  Response upload(String path, String content) {
    return sendUntilAnswered(path, content);
  }

  /** Prefers gateways without a recent failure, so that the load continues while one is paused. */
  String selectGateway() {
    long now = history.getTime();
    List<String> healthy =
        config.gateways().stream()
            .filter(
                gateway -> now - failureTimes.getOrDefault(gateway, 0L) > GATEWAY_BACKOFF.toNanos())
            .toList();
    List<String> candidates = healthy.isEmpty() ? config.gateways() : healthy;
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  HttpURLConnection openConnection(String gateway, String path) throws IOException {
    var connection =
        (HttpURLConnection) URI.create(gateway + "/v1/" + path).toURL().openConnection();
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(tlsContext.getSocketFactory());
    }
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + config.token());
    return connection;
  }

  private Response sendUntilAnswered(String path, @Nullable String content) {
    long sendTime = history.getTime();
    String lastFailure = "";
    for (int retryCount = 0; history.getTime() - sendTime < RETRY_TIMEOUT.toNanos(); retryCount++) {
      String gateway = selectGateway();
      try {
        HttpURLConnection connection = openConnection(gateway, path);
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(history.getTime() - sendTime);
        connection.setReadTimeout(
            Math.clamp(elapsedMillis / 2, READ_TIMEOUT_MILLIS, MAX_READ_TIMEOUT_MILLIS));
        String body = exchangeBodies(connection, content);
        int status = connection.getResponseCode();
        if (status < 500 && status != 429) {
          Outcome refusal = retryCount == 0 ? Outcome.REJECTED : Outcome.UNKNOWN;
          return new Response(
              path,
              new Span(sendTime, history.getTime()),
              status < 300 ? Outcome.ACKNOWLEDGED : refusal,
              body,
              retryCount > 0);
        }
        if (status == 500) {
          history.writeEvent(new ServerError(path, body));
        }
        lastFailure = body;
      } catch (IOException e) {
        lastFailure = e.toString();
      }
      failureTimes.put(gateway, history.getTime());
      Futures.sleep(RETRY_INTERVAL);
    }
    throw new IllegalStateException(
        "%s got no answer within %s: %s".formatted(path, RETRY_TIMEOUT, lastFailure));
  }

  /** Streaming mode keeps the JDK from repeating a POST by itself. */
  private static String exchangeBodies(HttpURLConnection connection, @Nullable String content)
      throws IOException {
    if (content != null) {
      byte[] bytes = content.getBytes(UTF_8);
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(bytes.length);
      connection.setRequestProperty(
          "Content-Type", content.startsWith("{") ? "application/json" : "text/csv");
      try (OutputStream output = connection.getOutputStream()) {
        output.write(bytes);
      }
    }
    try (InputStream input =
        connection.getResponseCode() < 400
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      byte[] bytes = input == null ? new byte[0] : input.readAllBytes();
      if (connection.getResponseCode() < 0 || bytes.length < connection.getContentLength()) {
        throw new EOFException("The response is truncated");
      }
      return new String(bytes, UTF_8);
    }
  }

  private static SSLContext createTlsContext(String certificate)
      throws GeneralSecurityException, IOException {
    var pem = new ByteArrayInputStream(certificate.getBytes(UTF_8));
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null);
    authorities.setCertificateEntry(
        "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(authorities);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }
}
