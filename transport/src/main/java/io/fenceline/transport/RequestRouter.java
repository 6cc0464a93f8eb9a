package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps request types to their handlers. Registering a sealed interface registers all its records. A
 * request without a handler fails with {@code UNAVAILABLE}, as it does while its node starts.
 */
public final class RequestRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestRouter.class);

  /** A handler that runs on its connection's reader thread, in arrival order, and never blocks. */
  public interface AsyncHandler<Q, R> {
    CompletableFuture<? extends R> handleRequest(Q request, Caller caller);
  }

  private record Route(Class<?> requestType, AsyncHandler<Object, ?> handler) {}

  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final Map<String, Payload.Reader> payloadReaders = new ConcurrentHashMap<>();

  RequestRouter() {
    registerAsync(Ping.class, (_, _) -> CompletableFuture.completedFuture(Ack.INSTANCE));
  }

  /** Registers a handler that may block. Each request runs on its own virtual thread. */
  public <R, Q extends Request<R>> void register(Class<Q> requestType, Function<Q, R> handler) {
    register(requestType, Thread::startVirtualThread, handler);
  }

  /** Registers a handler that runs on {@code executor}. */
  public <R, Q extends Request<R>> void register(
      Class<Q> requestType, Executor executor, Function<Q, R> handler) {
    registerAsync(
        requestType,
        (request, _) -> CompletableFuture.supplyAsync(() -> handler.apply(request), executor));
  }

  public <R, Q extends Request<R>> void registerAsync(
      Class<Q> requestType, AsyncHandler<Q, R> handler) {
    registerFamily(requestType, handler::handleRequest);
  }

  /** Registers one handler for a sealed interface whose records have different reply types. */
  public <Q> void registerFamily(Class<Q> familyType, AsyncHandler<Q, Object> handler) {
    addRoutes(
        familyType, (request, caller) -> handler.handleRequest(familyType.cast(request), caller));
  }

  /** Makes {@code reader} receive the payloads of {@code requestType}. */
  public void registerPayloadReader(Class<?> requestType, Payload.Reader reader) {
    payloadReaders.put(requestType.getSimpleName(), reader);
  }

  Payload.Reader getPayloadReader(String typeName) {
    return payloadReaders.getOrDefault(typeName, Payload.Reader.INTO_ARRAY);
  }

  /** Returns the frame that answers {@code request}. The future never fails. */
  CompletableFuture<Frame> routeRequest(Frame request, Caller caller) {
    long callId = request.callId();
    String type = request.type();
    return invokeHandler(request, caller)
        .exceptionally(failure -> encodeFailure(callId, type, FencelineException.from(failure)));
  }

  Class<?> getRequestType(String typeName) {
    return getRoute(typeName).requestType();
  }

  private Route getRoute(String typeName) {
    Route route = routes.get(typeName);
    if (route == null) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The node has no handler for " + typeName);
    }
    return route;
  }

  private CompletableFuture<Frame> invokeHandler(Frame request, Caller caller) {
    try {
      Route route = getRoute(request.type());
      RequestCodecs codecs = RequestCodecs.of(route.requestType());
      long callId = request.callId();
      return route
          .handler()
          .handleRequest(request.decodeBody(codecs.request()), caller)
          .thenApply(reply -> Frame.encode(callId, Frame.REPLY, reply, codecs.reply()));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Frame encodeFailure(long callId, String type, FencelineException failure) {
    if (failure.getErrorCode() == ErrorCode.INTERNAL) {
      LOGGER.error("Request {} failed", type, failure);
    }
    return Frame.encode(
        callId,
        Frame.FAILURE,
        new Frame.Failure(failure.getErrorCode(), failure.getMessage()),
        Frame.Failure.CODEC);
  }

  private void addRoutes(Class<?> requestType, AsyncHandler<Object, ?> handler) {
    if (requestType.isSealed()) {
      for (Class<?> subtype : requestType.getPermittedSubclasses()) {
        addRoutes(subtype, handler);
      }
      return;
    }
    var route = new Route(requestType, handler);
    Route existing = routes.putIfAbsent(requestType.getSimpleName(), route);
    if (existing != null && !existing.equals(route)) {
      throw new IllegalStateException("Two handlers for request " + requestType.getSimpleName());
    }
  }
}
