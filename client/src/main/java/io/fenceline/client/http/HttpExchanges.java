package io.fenceline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.results.PackedArrowStream;
import io.fenceline.client.results.PackedWindowWriter;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.RetryAfterException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Performs single HTTP exchanges. It uses {@link HttpURLConnection}, which starts 200 ms sooner
 * than {@code java.net.http}. Thread-safe.
 */
final class HttpExchanges {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int UPLOAD_CHUNK_BYTES = 256 << 10;

  /** Such a URL and body fit in a socket's send buffer, so writing them needs no timeout. */
  private static final int MAX_BUFFERED_REQUEST_BYTES = 8 << 10;

  private static final Duration MAX_WRITE_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_ERROR_BYTES = 1 << 20;

  private static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  private volatile Consumer<String> slowHostListener = _ -> {};
  private final List<String> gateways;
  private final String token;
  private final Endpoint<?, ?> ping;
  private final @Nullable SSLSocketFactory socketFactory;

  /** A successful response's body, and its {@link Endpoint#NOTE_HEADER}. */
  static final class Response extends FilterInputStream {
    final @Nullable String note;

    Response(InputStream body, @Nullable String note) {
      super(body);
      this.note = note;
    }

    /** Returns the next bytes, in {@code buffer} unless they exist already, or null at the end. */
    @Nullable ByteBuffer readPart(byte[] buffer) throws IOException {
      if (in instanceof PackedArrowStream packed) {
        return packed.readPart();
      }
      int length = in.read(buffer);
      return length < 0 ? null : ByteBuffer.wrap(buffer, 0, length);
    }
  }

  HttpExchanges(ClientConfig config) {
    this(config, ClusterApi.PING);
  }

  HttpExchanges(ClientConfig config, Endpoint<?, ?> ping) {
    this.ping = ping;
    gateways = config.gateways();
    token = config.token();
    String caCertificate = config.caCertificate();
    socketFactory = caCertificate == null ? null : createSocketFactory(caCertificate);
  }

  /** Sends a request and returns the body of its successful response. */
  Response sendBytes(String url, Endpoint<?, ?> endpoint, byte[] body) throws IOException {
    boolean canBlock = url.length() + body.length > MAX_BUFFERED_REQUEST_BYTES;
    if (canBlock && endpoint.method().equals("POST")) {
      return sendStream(url, endpoint, output -> output.write(body));
    }
    HttpURLConnection connection = openConnection(url, endpoint);
    awaitHandshake(connection, url, endpoint);
    if (connection.getDoOutput()) {
      connection.getOutputStream().write(body);
    } else if (canBlock) {
      // One call of the JDK writes such a request and reads the response's headers.
      var watchdog =
          new WriteWatchdog(connection, getWriteTimeout(endpoint).plus(endpoint.readTimeout()));
      connection.connect();
      watchdog.runWrite(connection::getResponseCode);
    }
    return awaitResponse(connection, url, endpoint);
  }

  /** Sends a request with a chunked body and returns the body of its successful response. */
  Response sendStream(String url, Endpoint<?, ?> endpoint, BodyWriter body) throws IOException {
    HttpURLConnection connection = openConnection(url, endpoint);
    connection.setChunkedStreamingMode(UPLOAD_CHUNK_BYTES);
    awaitHandshake(connection, url, endpoint);
    var watchdog = new WriteWatchdog(connection, getWriteTimeout(endpoint));
    try {
      if (url.length() > MAX_BUFFERED_REQUEST_BYTES) {
        connection.connect();
        watchdog.runWrite(connection::getOutputStream); // Writes the request line.
      }
      OutputStream output = connection.getOutputStream();
      var buffer = new BufferedOutputStream(watchdog.guardStream(output), UPLOAD_CHUNK_BYTES);
      body.writeTo(buffer);
      buffer.flush();
      watchdog.runWrite(output::close);
    } catch (IOException | RuntimeException e) {
      // Closing the output would send the last chunk, and a partial body would look complete.
      watchdog.abortConnection();
      throw e;
    }
    return awaitResponse(connection, url, endpoint);
  }

  private static Duration getWriteTimeout(Endpoint<?, ?> endpoint) {
    return Collections.min(List.of(endpoint.readTimeout(), MAX_WRITE_TIMEOUT));
  }

  private HttpURLConnection openConnection(String url, Endpoint<?, ?> endpoint) throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    if (socketFactory != null && connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    connection.setRequestMethod(endpoint.method());
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(Math.toIntExact(endpoint.readTimeout().toMillis()));
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Accept-Encoding", PackedWindowWriter.CONTENT_CODING);
    if (endpoint.method().equals("POST")) {
      connection.setDoOutput(true);
      connection.setRequestProperty(
          "Content-Type",
          endpoint.isUpload() ? Endpoint.BINARY_MEDIA_TYPE : Endpoint.JSON_MEDIA_TYPE);
    }
    return connection;
  }

  /** A timeout that is longer than a ping's applies only while the gateway answers pings. */
  private @Nullable ReadWatchdog createReadWatchdog(String url, Endpoint<?, ?> endpoint) {
    if (gateways.size() == 1 || endpoint.readTimeout().compareTo(ping.readTimeout()) <= 0) {
      return null;
    }
    return new ReadWatchdog(
        Collections.min(List.of(PING_INTERVAL, ping.readTimeout())),
        () ->
            gateways.stream()
                .filter(gateway -> url.startsWith(gateway + "/"))
                .anyMatch(this::isPingUnanswered));
  }

  /** A TLS handshake has the endpoint's read timeout too. */
  private void awaitHandshake(HttpURLConnection connection, String url, Endpoint<?, ?> endpoint)
      throws IOException {
    ReadWatchdog watchdog = createReadWatchdog(url, endpoint);
    if (watchdog != null && connection instanceof HttpsURLConnection) {
      watchdog.runRead(() -> {
        connection.connect();
        return true;
      });
    }
  }

  private Response awaitResponse(HttpURLConnection connection, String url, Endpoint<?, ?> endpoint)
      throws IOException {
    ReadWatchdog watchdog = createReadWatchdog(url, endpoint);
    return watchdog == null
        ? readResponse(connection, UnaryOperator.identity())
        : watchdog.runRead(() -> readResponse(connection, watchdog::guardStream));
  }

  /** {@code listener} gets the URL of each request whose gateway says that its host is slow. */
  void setSlowHostListener(Consumer<String> listener) {
    slowHostListener = listener;
  }

  private boolean isPingUnanswered(String gateway) {
    try {
      HttpURLConnection connection = openConnection(gateway + ping.path(), ping);
      connection.setConnectTimeout(connection.getReadTimeout());
      connection.getResponseCode();
      connection.disconnect();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  private Response readResponse(HttpURLConnection connection, UnaryOperator<InputStream> guardBody)
      throws IOException {
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_OK) {
      if (connection.getHeaderField(Endpoint.SLOW_HOST_HEADER) != null) {
        slowHostListener.accept(connection.getURL().toString());
      }
      // The JDK takes the end of the stream for the end of the headers.
      if (connection.getContentLengthLong() < 0
          && !"chunked".equalsIgnoreCase(connection.getHeaderField("Transfer-Encoding"))) {
        connection.disconnect();
        throw new IOException(
            "its response has neither Content-Length nor chunked encoding, so it may be truncated");
      }
      InputStream body = guardBody.apply(connection.getInputStream());
      return new Response(
          PackedWindowWriter.CONTENT_CODING.equals(connection.getContentEncoding())
              ? new PackedArrowStream(body)
              : body,
          connection.getHeaderField(Endpoint.NOTE_HEADER));
    }
    try (InputStream body = connection.getErrorStream()) {
      if (body != null) {
        ErrorResponse error =
            Codec.getJsonMapper().readValue(body.readNBytes(MAX_ERROR_BYTES), ErrorResponse.class);
        int delaySeconds = connection.getHeaderFieldInt(RetryAfterException.HEADER_NAME, 0);
        throw delaySeconds > 0 && error.code().equals(ErrorCode.OVERLOADED.name())
            ? new RetryAfterException(error.message(), Duration.ofSeconds(delaySeconds))
            : error.toException();
      }
    } catch (JacksonException e) {
      throw new IOException("HTTP status " + status, e);
    }
    // The JDK discards the body of this status if the request was streamed.
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new FencelineException(ErrorCode.UNAUTHENTICATED, "The token is not valid");
    }
    throw new IOException("HTTP status " + status);
  }

  static KeyStore createTrustStore(String caCertificate)
      throws GeneralSecurityException, IOException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    var certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(caCertificate.getBytes(UTF_8)));
    if (certificates.isEmpty()) {
      throw new CertificateException("it is empty");
    }
    for (var certificate : certificates) {
      trustStore.setCertificateEntry("ca" + trustStore.size(), certificate);
    }
    return trustStore;
  }

  private static SSLSocketFactory createSocketFactory(String caCertificate) {
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(createTrustStore(caCertificate));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "ca_certificate is not a PEM certificate: " + e.getMessage(),
          e);
    }
  }
}
