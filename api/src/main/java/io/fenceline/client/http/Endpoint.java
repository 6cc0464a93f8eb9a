package io.fenceline.client.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The one declaration of an HTTP operation, from which the client's call, the gateway's route, its
 * access check and the OpenAPI description are derived.
 *
 * <p>A request is a record. Components that the path names, as in {@code /v1/runs/{run_id}}, travel
 * in the path. The others are the JSON body of a POST, or query parameters of any other method and
 * of an upload. A component is required unless it is {@code @Nullable}, primitive, a list or a map.
 * Times are {@link Instant}s.
 *
 * <p>Invariant: every operation is idempotent, because the client repeats it on another gateway.
 *
 * @param isUpload whether the request body is raw bytes
 * @param responseMediaTypes the media types that a successful response can have
 * @param readTimeout how long the client waits for the next byte before it fails over
 */
public record Endpoint<Q extends Record, R>(
    String method,
    String path,
    Permission permission,
    String summary,
    Class<Q> requestType,
    Class<R> responseType,
    boolean isUpload,
    List<String> responseMediaTypes,
    Duration readTimeout) {
  /** The response header with a warning about a download, for the client to show. */
  public static final String NOTE_HEADER = "Fenceline-Note";

  /** The response header by which a gateway on a slow host advises a client to use another. */
  public static final String SLOW_HOST_HEADER = "Fenceline-Slow-Host";

  public static final String JSON_MEDIA_TYPE = "application/json";
  public static final String BINARY_MEDIA_TYPE = "application/octet-stream";

  /** The limit of a path with its query: about 20,000 selected keys. */
  public static final int MAX_TARGET_BYTE_COUNT = 256 << 10;

  private static final Duration DEFAULT_READ_TIMEOUT = Duration.ofSeconds(60);

  public static <Q extends Record, R> Endpoint<Q, R> get(
      String path, Permission permission, String summary, Class<Q> request, Class<R> response) {
    return create("GET", path, permission, summary, request, response);
  }

  public static <Q extends Record, R> Endpoint<Q, R> post(
      String path, Permission permission, String summary, Class<Q> request, Class<R> response) {
    return create("POST", path, permission, summary, request, response);
  }

  public static <Q extends Record, R> Endpoint<Q, R> delete(
      String path, Permission permission, String summary, Class<Q> request, Class<R> response) {
    return create("DELETE", path, permission, summary, request, response);
  }

  private static <Q extends Record, R> Endpoint<Q, R> create(
      String method,
      String path,
      Permission permission,
      String summary,
      Class<Q> request,
      Class<R> response) {
    return new Endpoint<>(
        method,
        path,
        permission,
        summary,
        request,
        response,
        false,
        List.of(JSON_MEDIA_TYPE),
        DEFAULT_READ_TIMEOUT);
  }

  /** Makes the request body raw bytes, and moves the request's components to the query. */
  public Endpoint<Q, R> withUpload() {
    return copyWith(true, responseMediaTypes, readTimeout);
  }

  /** Names the media types of a {@link ByteStream} response. */
  public Endpoint<Q, R> withResponseMediaTypes(String... mediaTypes) {
    return copyWith(isUpload, List.of(mediaTypes), readTimeout);
  }

  public Endpoint<Q, R> withReadTimeout(Duration timeout) {
    return copyWith(isUpload, responseMediaTypes, timeout);
  }

  private Endpoint<Q, R> copyWith(boolean upload, List<String> mediaTypes, Duration timeout) {
    return new Endpoint<>(
        method, path, permission, summary, requestType, responseType, upload, mediaTypes, timeout);
  }

  /** Returns whether the path has a credential for its {@code selection}, in place of a token. */
  public boolean isSigned() {
    return path.contains("{credential}");
  }

  public boolean hasJsonBody() {
    return method.equals("POST") && !isUpload;
  }

  /** Returns the snake_case names of the components that travel in the path. */
  public List<String> getPathParameters() {
    var names = new ArrayList<String>();
    for (String segment : path.split("/", -1)) {
      if (segment.startsWith("{")) {
        names.add(segment.substring(1, segment.length() - 1));
      }
    }
    return names;
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
