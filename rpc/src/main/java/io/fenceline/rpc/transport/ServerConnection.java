package io.fenceline.rpc.transport;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Serves the requests of one accepted socket. Confined to that socket's reader thread. */
final class ServerConnection {
  private static final int MIN_BUDGETED_BYTE_COUNT = 1 << 20;

  /** Bounds how long a sender that is paused within a frame holds part of the memory budget. */
  private static final int STALLED_FRAME_TIMEOUT_MILLIS = 5_000;

  private final Connection connection;
  private final RequestRouter router;
  private final Semaphore memoryBudget;
  private int reservedByteCount;

  ServerConnection(Connection connection, RequestRouter router, Semaphore memoryBudget) {
    this.connection = connection;
    this.router = router;
    this.memoryBudget = memoryBudget;
  }

  void serveRequests() {
    try {
      Connection.Inbound inbound = connection.openAsServer();
      var caller = new Caller(inbound.clientId(), connection.getCloseReason());
      while (!caller.closeReason().isDone()) {
        serveRequest(Frame.readFrom(inbound.input(), this::reserveMemory), caller);
      }
    } catch (IOException e) {
      connection.close(e.toString());
    } finally {
      memoryBudget.release(reservedByteCount);
      connection.close("the reader stopped");
    }
  }

  private void serveRequest(Frame request, Caller caller) throws IOException {
    CompletableFuture<Frame> reply = router.routeRequest(request, caller);
    reply.thenAccept(frame -> connection.sendFrame(frame, () -> false));
    int byteCount = reservedByteCount;
    if (byteCount > 0) {
      reservedByteCount = 0;
      reply.whenComplete((_, _) -> memoryBudget.release(byteCount));
      connection.setReadTimeout(0);
    }
  }

  private void reserveMemory(int byteCount) throws IOException {
    if (byteCount >= MIN_BUDGETED_BYTE_COUNT) {
      memoryBudget.acquireUninterruptibly(byteCount);
      reservedByteCount = byteCount;
      connection.setReadTimeout(STALLED_FRAME_TIMEOUT_MILLIS);
    }
  }
}
