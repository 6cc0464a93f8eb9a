package io.fenceline.gateway.http;

/** The handlers of related endpoints. {@code GatewayNode} lists the groups, and closes them. */
public interface RouteGroup extends AutoCloseable {
  void registerRoutes(Router router);

  @Override
  default void close() {}
}
