package io.fenceline.rpc.transport;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeFactory;

/** Matches replies to the calls of one connection, and fails those calls when it closes. */
final class ClientConnection {
  private static final ClassValue<JavaType> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> requestType) {
          TypeFactory types = Codec.getBinaryMapper().getTypeFactory();
          return types.findTypeParameters(types.constructType(requestType), Request.class)[0];
        }
      };

  private record Call<R>(JavaType replyType, CompletableFuture<R> reply) {
    @SuppressWarnings("unchecked") // replyType is R.
    void complete(Frame frame) {
      try {
        if (frame.type().equals(Frame.REPLY)) {
          reply.complete((R) frame.decodeBody(replyType));
        } else {
          Frame.Failure failure = Codec.decode(frame.body(), Frame.Failure.class);
          reply.completeExceptionally(
              new FencelineException(failure.errorCode(), failure.message()));
        }
      } catch (RuntimeException e) {
        reply.completeExceptionally(FencelineException.from(e));
      }
    }
  }

  private final Address address;
  private final Connection connection;
  private final Runnable activityListener;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong();
  private volatile boolean wasOpened;

  /** Connects in the background. {@code activityListener} runs whenever the server is heard. */
  ClientConnection(Address address, NodeCredentials credentials, Runnable activityListener) {
    this.address = address;
    this.activityListener = activityListener;
    connection = new Connection(new Socket(Proxy.NO_PROXY), credentials);
    Thread.ofVirtual().name("rpc-client").start(this::readReplies);
  }

  <R> CompletableFuture<R> send(Request<R> request) {
    long callId = nextCallId.getAndIncrement();
    Frame frame = Frame.encode(callId, request.getClass().getSimpleName(), request);
    var reply = new CompletableFuture<R>();
    calls.put(callId, new Call<>(REPLY_TYPES.get(request.getClass()), reply));
    reply.whenComplete((_, _) -> calls.remove(callId));
    connection.sendFrame(frame, reply::isDone);
    if (isClosed()) {
      failCalls();
    }
    return reply;
  }

  boolean isConnecting() {
    return !wasOpened && !isClosed();
  }

  boolean isClosed() {
    return connection.getCloseReason().isDone();
  }

  void close(String reason) {
    // The handshake may be finishing concurrently, so queued requests count as sent.
    wasOpened = true;
    connection.close(reason);
  }

  private void readReplies() {
    try {
      DataInputStream input = connection.openAsClient(address).input();
      wasOpened = true;
      while (!isClosed()) {
        completeCall(Frame.readFrom(input, _ -> activityListener.run()));
      }
    } catch (IOException | RuntimeException e) {
      connection.close(e.toString());
    } finally {
      connection.close("the reader stopped");
      failCalls();
    }
  }

  private void completeCall(Frame frame) {
    Call<?> call = calls.get(frame.callId());
    if (call != null) {
      call.complete(frame);
    }
  }

  private void failCalls() {
    String reason = connection.getCloseReason().join();
    for (Call<?> call : calls.values()) {
      call.reply()
          .completeExceptionally(
              wasOpened
                  ? new FencelineException(
                      ErrorCode.TIMEOUT,
                      "Connection to %s closed before the reply: %s".formatted(address, reason))
                  : new FencelineException(
                      ErrorCode.UNAVAILABLE,
                      "Cannot connect to %s: %s".formatted(address, reason)));
    }
  }
}
