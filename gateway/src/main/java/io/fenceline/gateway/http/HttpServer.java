package io.fenceline.gateway.http;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.Address;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/**
 * Serves a router's endpoints, and nothing else. Handlers run on platform threads: they encode and
 * parse for seconds at a time, which on virtual threads would starve the node's RPC.
 */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = RequestClass.countAllSlots() + 200;
  private static final int MIN_THREAD_COUNT = 8;
  private static final int ACCEPT_QUEUE_SIZE = 1_024;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final Javalin javalin;

  /** Starts listening, with HTTPS unless {@code tlsContext} is null. */
  public HttpServer(
      Address address,
      @Nullable SSLContext tlsContext,
      Router router,
      RequestDispatcher dispatcher) {
    javalin =
        Javalin.create(config -> {
          config.startup.showJavalinBanner = false;
          config.startup.showOldJavalinVersionWarning = false;
          config.startup.startupWatcherEnabled = false;
          config.http.compressionStrategy = CompressionStrategy.NONE;
          config.jetty.threadPool = new QueuedThreadPool(MAX_THREAD_COUNT, MIN_THREAD_COUNT);
          config.jetty.addConnector(
              (server, http) -> createConnector(server, http, address, tlsContext));
          config.jetty.modifyServer(server -> server.setErrorHandler(new JsonErrorHandler()));
          addRoutes(config, router, dispatcher);
        });
    try {
      javalin.start();
    } catch (RuntimeException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot listen on %s: %s".formatted(address, e.getMessage()), e);
    }
  }

  public int getPort() {
    return javalin.port();
  }

  @Override
  public void close() {
    javalin.stop();
  }

  private static void addRoutes(JavalinConfig config, Router router, RequestDispatcher dispatcher) {
    config.routes.before(HttpServer::addSecurityHeaders);
    for (Router.Route<?> route : router.getRoutes()) {
      Endpoint<?, ?> endpoint = route.endpoint();
      Handler handler = context -> dispatcher.dispatchRequest(route, context);
      config.routes.addHttpHandler(
          HandlerType.findOrCreate(endpoint.method()), endpoint.path(), handler);
      // By default Javalin answers HEAD with 200, also for a readiness check that would fail.
      if (endpoint.method().equals("GET")) {
        config.routes.head(
            endpoint.path(),
            endpoint.permission() == Permission.PUBLIC || endpoint.isSigned()
                ? handler
                : HttpServer::reportUnknownEndpoint);
      }
    }
    config.routes.exception(
        HttpResponseException.class, (_, context) -> reportUnknownEndpoint(context));
  }

  private static void addSecurityHeaders(Context context) {
    context.header("Cache-Control", "no-store");
    context.header("X-Content-Type-Options", "nosniff");
    context.header("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  }

  private static void reportUnknownEndpoint(Context context) {
    new HttpCall(context, new MemoryBudget(0), () -> Principal.ANONYMOUS)
        .sendFailure(
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "No endpoint %s %s; GET /v1/openapi.json lists them"
                    .formatted(context.req().getMethod(), context.path())));
  }

  private static ServerConnector createConnector(
      Server server, HttpConfiguration http, Address address, @Nullable SSLContext tlsContext) {
    http.setOutputBufferSize(BUFFER_BYTES);
    http.setInputBufferSize(BUFFER_BYTES);
    http.setRequestHeaderSize(Endpoint.MAX_TARGET_BYTE_COUNT + http.getRequestHeaderSize());
    SslContextFactory.Server tls = null;
    if (tlsContext != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(tlsContext);
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    var connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
    connector.setHost(address.host());
    connector.setPort(address.port());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    return connector;
  }
}
