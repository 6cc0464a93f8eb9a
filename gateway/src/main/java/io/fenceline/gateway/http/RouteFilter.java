package io.fenceline.gateway.http;

import io.fenceline.client.http.Endpoint;
import java.io.IOException;

/** Surrounds the handler of every route, once its request is authenticated and bound. */
public interface RouteFilter {
  /** The handler, with the filters after this one. */
  @FunctionalInterface
  interface Chain {
    void proceed() throws IOException;
  }

  /** Calls {@code chain} or throws. A JSON response is sent only after all filters return. */
  void filterRequest(Endpoint<?, ?> endpoint, HttpCall call, Record request, Chain chain)
      throws IOException;
}
