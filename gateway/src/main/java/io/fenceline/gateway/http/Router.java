package io.fenceline.gateway.http;

import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Binds handlers to endpoints. A handler runs on a platform thread of its own, after the endpoint's
 * permission has been checked, and rejects a request by throwing {@link FencelineException}.
 */
public final class Router {
  /** Returns the JSON response. */
  @FunctionalInterface
  public interface JsonHandler<Q, R> {
    R handle(HttpCall call, Q request) throws IOException;
  }

  /** Writes the response to {@link HttpCall#openResponseBody}. */
  @FunctionalInterface
  public interface StreamHandler<Q> {
    void handle(HttpCall call, Q request) throws IOException;
  }

  record Route<Q extends Record>(Endpoint<Q, ?> endpoint, StreamHandler<Q> handler) {}

  private final List<Route<?>> routes = new ArrayList<>();
  private final List<RouteFilter> filters;

  /** The first of {@code filters} is the outermost. */
  public Router(RouteFilter... filters) {
    this.filters = List.of(filters);
  }

  public <Q extends Record, R extends Record> void add(
      Endpoint<Q, R> endpoint, JsonHandler<Q, R> handler) {
    addRoute(endpoint, (call, request) -> call.setJsonResponse(handler.handle(call, request)));
  }

  public <Q extends Record> void addStream(
      Endpoint<Q, ByteStream> endpoint, StreamHandler<Q> handler) {
    addRoute(endpoint, handler);
  }

  /** Adds a handler that streams a large JSON response, and sets a small one on its call. */
  public <Q extends Record, R extends Record> void addJsonStream(
      Endpoint<Q, R> endpoint, StreamHandler<Q> handler) {
    addRoute(endpoint, handler);
  }

  /** Lists the endpoints of the API, without the console's pages. */
  public List<Endpoint<?, ?>> listEndpoints() {
    return routes.stream()
        .<Endpoint<?, ?>>map(Route::endpoint)
        .filter(endpoint -> endpoint.path().startsWith("/v1/"))
        .toList();
  }

  List<Route<?>> getRoutes() {
    return routes;
  }

  private <Q extends Record> void addRoute(Endpoint<Q, ?> endpoint, StreamHandler<Q> handler) {
    StreamHandler<Q> filtered = handler;
    for (RouteFilter filter : filters.reversed()) {
      StreamHandler<Q> inner = filtered;
      filtered =
          (call, request) ->
              filter.filterRequest(endpoint, call, request, () -> inner.handle(call, request));
    }
    routes.add(new Route<>(endpoint, filtered));
  }
}
