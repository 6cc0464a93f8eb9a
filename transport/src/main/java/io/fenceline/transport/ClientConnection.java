package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.codec.CompactCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Matches replies to the calls of one connection, and fails those calls when it closes. */
final class ClientConnection {
  private record Call<R>(CompactCodec replyCodec, CompletableFuture<R> reply) {
    @SuppressWarnings("unchecked") // replyCodec decodes an R.
    void complete(Frame frame) {
      try {
        if (frame.type().equals(Frame.REPLY)) {
          reply.complete((R) frame.decodeBody(replyCodec));
        } else {
          var failure = (Frame.Failure) frame.decodeBody(Frame.Failure.CODEC);
          reply.completeExceptionally(
              new FencelineException(failure.errorCode(), failure.message()));
        }
      } catch (RuntimeException e) {
        reply.completeExceptionally(FencelineException.from(e));
      }
    }
  }

  private final Address address;
  private final Lane lane;
  private final Connection connection;
  private final Runnable activityListener;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong();
  private volatile boolean wasOpened;

  /** Connects in the background. {@code activityListener} runs whenever the server is heard. */
  ClientConnection(
      Address address, Lane lane, NodeCredentials credentials, Runnable activityListener) {
    this.address = address;
    this.lane = lane;
    this.activityListener = activityListener;
    connection = new Connection(new Socket(Proxy.NO_PROXY), credentials);
    ReaderLoop.start("rpc-client", this::openConnection, this::handleReaderStop);
  }

  <R> CompletableFuture<R> send(Request<R> request) {
    long callId = nextCallId.getAndIncrement();
    RequestCodecs codecs = RequestCodecs.of(request.getClass());
    Frame frame =
        Frame.encode(callId, request.getClass().getSimpleName(), request, codecs.request());
    var reply = new CompletableFuture<R>();
    calls.put(callId, new Call<>(codecs.reply(), reply));
    Runnable withdrawal = connection.sendFrame(frame);
    reply.whenComplete((_, _) -> {
      boolean isAbandoned = calls.remove(callId) != null;
      withdrawal.run();
      if (isAbandoned && lane != Lane.CONTROL) {
        connection.sendFrame(new Frame(callId, Frame.CANCELLATION, new byte[0], List.of()));
      }
    });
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

  private ReaderLoop.FrameSource openConnection() throws IOException {
    DataInputStream input = connection.openAsClient(address, lane).input();
    wasOpened = true;
    return () -> completeCall(connection.readFrame(input, _ -> activityListener.run()));
  }

  private void handleReaderStop(String reason) {
    connection.close(reason);
    failCalls();
  }

  private void completeCall(Frame frame) {
    Call<?> call = calls.remove(frame.callId());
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
