package io.fenceline.gateway.http;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.RetryAfterException;
import io.fenceline.core.Times;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.ee10.servlet.HttpOutput;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/** One HTTP request in progress. Confined to its handler's thread. */
public final class HttpCall implements Caller {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int PROBE_BYTE_COUNT = 1 << 10;
  private static final long CONNECTION_CHECK_INTERVAL_NANOS = 2 * Times.SECOND;
  private static final long ACCESS_CHECK_INTERVAL_NANOS = 500 * Times.MILLISECOND;

  private final Context context;
  private final Principal principal;
  private final RequestMemory memory;

  private final Supplier<Principal> accessCheck;
  private final List<Runnable> furtherChecks = new ArrayList<>();
  private GatewayDrain.@Nullable Handover handover;
  private @Nullable Record jsonResponse;
  private @Nullable String changeOutcome = "";
  private long lastCheckNanos = System.nanoTime();

  /** Runs {@code accessCheck}, which returns the caller or throws. */
  HttpCall(Context context, MemoryBudget budget, Supplier<Principal> accessCheck) {
    this.context = context;
    this.accessCheck = accessCheck;
    this.principal = accessCheck.get();
    memory = new RequestMemory(budget, principal.name());
  }

  /**
   * Repeats the access check, so that a long request or response ends when its token is revoked.
   */
  @Override
  public void recheckAccess() {
    if (!accessCheck.get().isAdmin() && principal.isAdmin()) {
      throw new FencelineException(
          ErrorCode.PERMISSION_DENIED,
          "User %s lost the role admin during the request; send it again"
              .formatted(principal.name()));
    }
    furtherChecks.forEach(Runnable::run);
    lastCheckNanos = System.nanoTime();
  }

  void setHandover(GatewayDrain.Handover newHandover) {
    handover = newHandover;
  }

  /** Ends a subscription that can resume, once its gateway's drain has reached it. */
  public void enableHandover() {
    if (handover != null) {
      addAccessCheck(handover::checkNotDue);
    }
  }

  /** Calls {@link #recheckAccess} unless that succeeded within the last 500 ms. */
  @Override
  public void recheckAccessIfDue() {
    if (System.nanoTime() - lastCheckNanos >= ACCESS_CHECK_INTERVAL_NANOS) {
      recheckAccess();
    }
  }

  /**
   * Discards the rest of the request's body, and throws if the client has closed its side of the
   * connection. A pipelined request is discarded too, so the response then closes the connection,
   * which tells the client to send it again. Thread-safe.
   */
  public synchronized void checkConnection() {
    try {
      openRequestBody().transferTo(OutputStream.nullOutputStream());
      ByteBuffer buffer = BufferUtil.allocate(PROBE_BYTE_COUNT);
      int byteCount;
      while ((byteCount = getEndPoint().fill(buffer)) > 0) {
        context.header("Connection", "close");
        BufferUtil.clear(buffer);
      }
      if (byteCount < 0) {
        throw new EofException();
      }
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The client closed its connection before the response", e);
    }
  }

  /** Ends a read that has been delayed, and whose client has given up meanwhile. */
  void checkConnectionIfDelayed() {
    if (System.nanoTime() - getArrivalNanos() > CONNECTION_CHECK_INTERVAL_NANOS) {
      checkConnection();
    }
  }

  /** Waits for {@code result}, but frees the request's slot if the client disconnects first. */
  public <T> T awaitWhileConnected(Future<T> result) {
    while (true) {
      try {
        return result.get(CONNECTION_CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        checkConnection();
      } catch (ExecutionException e) {
        throw FencelineException.from(e);
      } catch (InterruptedException e) {
        throw Futures.toCancellation(e);
      }
    }
  }

  /** Returns the {@link System#nanoTime} at which the server began to read the request. */
  public long getArrivalNanos() {
    return ServletContextRequest.getServletContextRequest(context.req()).getBeginNanoTime();
  }

  @Override
  public void addAccessCheck(Runnable check) {
    furtherChecks.add(check);
  }

  /** Describes the request's change for the audit log. Null means that it changed nothing. */
  public void setChangeOutcome(@Nullable String outcome) {
    changeOutcome = outcome;
  }

  public @Nullable String getChangeOutcome() {
    return changeOutcome;
  }

  public Map<String, String> getPathParameters() {
    return context.pathParamMap();
  }

  public RequestMemory getMemory() {
    return memory;
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  public String getBearerToken() {
    return getBearerToken(context);
  }

  static String getBearerToken(Context context) {
    String header = context.header("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new FencelineException(
          ErrorCode.UNAUTHENTICATED, "The request lacks the header 'Authorization: Bearer TOKEN'");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  /** Returns the body of an upload. Reading throws if the client disconnects before its end. */
  public InputStream openRequestBody() throws IOException {
    return context.req().getInputStream();
  }

  /** Waits for the end of the body, which its parser need not read, and then rechecks access. */
  public void finishUpload() {
    checkConnection();
    recheckAccessIfDue();
  }

  /** Reads the whole body, refusing one of more than {@code maxByteCount} bytes. */
  public byte[] readRequestBody(int maxByteCount) throws IOException {
    return readRequestBody(maxByteCount, MemoryBudget.Priority.REQUEST);
  }

  /** Fails with {@code OVERLOADED} if the body does not fit the memory of {@code priority}. */
  public byte[] readRequestBody(int maxByteCount, MemoryBudget.Priority priority)
      throws IOException {
    if (context.req().getContentLengthLong() <= maxByteCount) {
      byte[] body = memory.readBody(openRequestBody(), maxByteCount + 1, priority);
      if (body.length <= maxByteCount) {
        recheckAccessIfDue();
        return body;
      }
    }
    throw new FencelineException(
        ErrorCode.LIMIT_EXCEEDED,
        "The request body exceeds the limit of %d bytes".formatted(maxByteCount));
  }

  /**
   * Starts a streamed response. Closing the stream has no effect: the response is complete only
   * when the handler returns. If the handler throws after bytes were sent, the connection is
   * aborted without the last chunk, so that no client takes the response for complete. Each write
   * calls {@link #recheckAccessIfDue}.
   */
  public ResponseBody openResponseBody(String mediaType) throws IOException {
    return new ResponseBody(startStream(mediaType), this::recheckAccessIfDue);
  }

  /** As {@link #openResponseBody}, for a handler that rechecks access between its events. */
  public ResponseBody openEventBody(String mediaType) throws IOException {
    return new ResponseBody(startStream(mediaType), () -> {});
  }

  /** Writes the bytes in [start, end) of a file. */
  public interface RangeWriter {
    void writeRange(long start, long end, OutputStream output) throws IOException;
  }

  /** Answers GET or HEAD with an immutable file, or with the range that the request names. */
  public void sendRange(String mediaType, String entityTag, long byteCount, RangeWriter writer)
      throws IOException {
    Optional<RangeHeader> requested = RangeHeader.parse(context.header("Range"), byteCount);
    RangeHeader range = requested.orElse(new RangeHeader(0, byteCount));
    context.header("Accept-Ranges", "bytes").header("ETag", '"' + entityTag + '"');
    if (range.start() >= range.end()) {
      context.status(416).header("Content-Range", "bytes */" + byteCount);
      return;
    }
    if (requested.isPresent()) {
      context
          .status(206)
          .header(
              "Content-Range",
              "bytes %d-%d/%d".formatted(range.start(), range.end() - 1, byteCount));
    }
    context.contentType(mediaType).res().setContentLengthLong(range.end() - range.start());
    if (context.req().getMethod().equals("GET")) {
      writer.writeRange(
          range.start(), range.end(), new ResponseBody(getOutput(), this::recheckAccessIfDue));
    }
  }

  private HttpOutput startStream(String mediaType) {
    if (context.protocol().equals("HTTP/1.0")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "A streamed response requires HTTP/1.1: HTTP/1.0 cannot signal a truncated body");
    }
    context.contentType(mediaType);
    // Without this header, "Connection: close" would delimit the body by the end of the connection.
    context.header("Transfer-Encoding", "chunked");
    return getOutput();
  }

  private HttpOutput getOutput() {
    return ServletContextRequest.getServletContextRequest(context.req()).getHttpOutput();
  }

  /** Declares {@code coding} as the response's content coding, if the request lists it. */
  public boolean selectContentCoding(String coding) {
    String accepted = Objects.requireNonNullElse(context.header("Accept-Encoding"), "");
    boolean isAccepted =
        Arrays.stream(accepted.split(",")).map(String::strip).anyMatch(coding::equalsIgnoreCase);
    if (isAccepted) {
      context.header("Content-Encoding", coding);
    }
    return isAccepted;
  }

  /** Sets {@link Endpoint#NOTE_HEADER}. {@code note} must be ASCII. */
  public void setResponseNote(String note) {
    context.header(Endpoint.NOTE_HEADER, note);
  }

  public void setJsonResponse(Record response) {
    jsonResponse = response;
  }

  /** Sends the JSON response, if the handler has returned one. */
  void finishResponse() throws IOException {
    if (jsonResponse != null) {
      sendJson(jsonResponse);
    }
  }

  private void sendJson(Record response) throws IOException {
    byte[] body = Codec.getJsonMapper().writeValueAsBytes(response);
    context.contentType(Endpoint.JSON_MEDIA_TYPE);
    context.res().setContentLength(body.length);
    context.res().getOutputStream().write(body);
  }

  /** Answers with {@code failure}, or aborts the connection if the response has begun. */
  void sendFailure(FencelineException failure) {
    if (context.res().isCommitted()) {
      abortConnection(failure);
      return;
    }
    try {
      context.res().resetBuffer();
      Stream.of("Transfer-Encoding", "Content-Encoding", "Content-Range", "ETag")
          .forEach(name -> context.res().setHeader(name, null));
      context.status(getHttpStatus(failure.getErrorCode()));
      if (failure.getErrorCode() == ErrorCode.UNAUTHENTICATED) {
        context.header("WWW-Authenticate", "Bearer");
      }
      if (failure instanceof RetryAfterException refusal) {
        context.header(
            RetryAfterException.HEADER_NAME, Long.toString(refusal.getDelay().toSeconds()));
      }
      sendJson(ErrorResponse.of(failure.getErrorCode(), failure.getMessage()));
    } catch (IOException e) {
      abortConnection(e);
    }
  }

  private void abortConnection(Throwable cause) {
    getEndPoint().close(cause);
  }

  private EndPoint getEndPoint() {
    return ServletContextRequest.getServletContextRequest(context.req())
        .getServletChannel()
        .getEndPoint();
  }

  private static int getHttpStatus(ErrorCode errorCode) {
    return switch (errorCode.getCategory()) {
      case USER ->
          switch (errorCode) {
            case NOT_FOUND -> 404;
            case ALREADY_EXISTS -> 409;
            default -> 400;
          };
      case ACCESS -> errorCode == ErrorCode.UNAUTHENTICATED ? 401 : 403;
      case CONFLICT -> 409;
      case RESOURCE ->
          errorCode == ErrorCode.OVERLOADED || errorCode == ErrorCode.QUOTA_EXCEEDED ? 429 : 503;
      case INTERNAL -> 500;
    };
  }
}
