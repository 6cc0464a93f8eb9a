package io.fenceline.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.client.results.ResultApi;
import io.fenceline.cluster.HostMonitor;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.QuietException;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one path from a connection to a handler: it authenticates, checks the endpoint's permission,
 * binds the request and reports failures. Thread-safe.
 */
public final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
  private static final int MAX_JSON_BYTES = 4 << 20;
  private static final List<String> PROXY_HEADERS = List.of("Forwarded", "X-Forwarded-For", "Via");

  private final Authenticator authenticator;
  private final UrlSigner urlSigner;
  private final NodeMetrics metrics;

  private final RequestLimiter limiter;
  private final MemoryBudget memory;
  private final HostMonitor hostMonitor;
  private final GatewayDrain drain;
  private final PauseMonitor pauseMonitor = PauseMonitor.startMonitor();

  public RequestDispatcher(
      Authenticator authenticator,
      UrlSigner urlSigner,
      NodeMetrics metrics,
      MemoryBudget memory,
      TimeSource timeSource,
      BooleanSupplier isDraining) {
    drain = new GatewayDrain(isDraining, timeSource);
    metrics.registerGauge("is_drained", () -> drain.isDrained() ? 1 : 0);
    this.memory = memory;
    hostMonitor = HostMonitor.register(metrics);
    metrics.registerGauge("buffered_bytes", memory::getUsedByteCount);
    this.limiter = new RequestLimiter(timeSource);
    this.authenticator = authenticator;
    this.urlSigner = urlSigner;
    this.metrics = metrics;
  }

  <Q extends Record> void dispatchRequest(Router.Route<Q> route, Context context) {
    Endpoint<Q, ?> endpoint = route.endpoint();
    metrics.getCounter("http_requests_total").increment();
    if (hostMonitor.isHostSlow() || drain.isDraining()) {
      context.header(Endpoint.SLOW_HOST_HEADER, "1");
    }
    var call = new HttpCall(context, memory, () -> Principal.ANONYMOUS);
    try {
      if (endpoint.permission() != Permission.PUBLIC) {
        call = new HttpCall(context, memory, () -> authorizeCaller(context, endpoint));
      }
      try (var _ = limiter.admitRequest(call.getPrincipal(), RequestClass.of(endpoint));
          var _ = call.getMemory();
          var handover = endpoint.equals(ResultApi.SUBSCRIBE) ? drain.addSubscription() : null) {
        if (handover != null) {
          call.setHandover(handover);
        }
        if (endpoint.method().equals("GET")) {
          call.checkConnectionIfDelayed();
        } else {
          checkProxiedChange(context, call);
        }
        byte[] jsonBody =
            endpoint.hasJsonBody() ? call.readRequestBody(MAX_JSON_BYTES) : new byte[0];
        route.handler().handle(call, bindRequest(endpoint, context, jsonBody));
        call.finishResponse();
      }
    } catch (Throwable failure) {
      // An Error too: left to the server, it would end a streamed response as if it were complete.
      reportFailure(endpoint, call, failure);
    }
  }

  /** A proxy can keep the connection of a client that has given up. One that waits repeats. */
  private void checkProxiedChange(Context context, HttpCall call) {
    if (PROXY_HEADERS.stream().anyMatch(name -> context.header(name) != null)
        && pauseMonitor.isInBacklog(call.getArrivalNanos())) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The gateway was paused, so the client of this proxied request may have given up. Nothing was changed; repeat the request");
    }
  }

  private static <Q extends Record> Q bindRequest(
      Endpoint<Q, ?> endpoint, Context context, byte[] jsonBody) {
    return RequestBinder.bindRequest(
        endpoint.requestType(),
        context.pathParamMap(),
        parseQuery(context.queryString()),
        jsonBody);
  }

  /** Javalin's own parser drops a malformed parameter, which would silently select its default. */
  private static Map<String, List<String>> parseQuery(@Nullable String query) {
    var parameters = new LinkedHashMap<String, List<String>>();
    try {
      UrlEncoded.decodeTo(
          Objects.requireNonNullElse(query, ""),
          (name, value) -> parameters.computeIfAbsent(name, _ -> new ArrayList<>()).add(value),
          UTF_8);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid percent-encoding in the query", e);
    }
    return parameters;
  }

  private Principal authorizeCaller(Context context, Endpoint<?, ?> endpoint) {
    Principal principal =
        endpoint.isSigned()
            ? urlSigner.authenticateUrl(
                context.pathParam("credential"),
                endpoint.path().replace("{selection}", context.pathParam("selection")))
            : authenticator.authenticate(HttpCall.getBearerToken(context));
    Permission permission = endpoint.permission();
    if (permission != Permission.AUTHENTICATED && !principal.hasPermission(permission)) {
      throw new FencelineException(
          ErrorCode.PERMISSION_DENIED,
          "User %s lacks permission %s, which %s requires"
              .formatted(principal.name(), permission, endpoint));
    }
    return principal;
  }

  private void reportFailure(Endpoint<?, ?> endpoint, HttpCall call, Throwable failure) {
    FencelineException coded = FencelineException.from(failure);
    if (isDisconnection(failure)) {
      coded =
          new FencelineException(
              ErrorCode.UNAVAILABLE, "The connection broke or timed out", failure);
    } else {
      String category = coded.getErrorCode().getCategory().name().toLowerCase(Locale.ROOT);
      metrics.getCounter("http_" + category + "_errors_total").increment();
    }
    if (coded.getErrorCode().getCategory() == ErrorCode.Category.INTERNAL) {
      LOGGER.error("{} failed for user {}", endpoint, call.getPrincipal().name(), failure);
    }
    boolean isAuthenticated =
        !call.getPrincipal().equals(Principal.ANONYMOUS)
            || coded.getErrorCode() == ErrorCode.PERMISSION_DENIED;
    if (isAuthenticated) {
      discardRequestBody(call);
    }
    call.sendFailure(coded);
  }

  private static boolean isDisconnection(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof QuietException
            || (failure instanceof IOException && failure.getCause() instanceof TimeoutException)
            || isDisconnection(failure.getCause()));
  }

  /** Most clients read a response only after they have sent the whole request. */
  private static void discardRequestBody(HttpCall call) {
    try {
      call.openRequestBody().transferTo(OutputStream.nullOutputStream());
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("The client disconnected during its request", e);
    }
  }
}
