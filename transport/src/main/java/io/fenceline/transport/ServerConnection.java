package io.fenceline.transport;

import io.fenceline.core.NodeId;
import io.fenceline.core.memory.HeapAccount;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Serves the requests of one accepted socket. Confined to that socket's {@link ReaderLoop}. */
final class ServerConnection implements Frame.Admission {
  private static final int MIN_BUDGETED_BYTE_COUNT = 1 << 20;

  /** Bounds how long a sender that is paused within a frame holds part of the memory budget. */
  private static final int STALLED_FRAME_TIMEOUT_MILLIS = 5_000;

  private final Connection connection;
  private final RequestRouter router;
  private final Function<Lane, HeapAccount.Budget> memoryBudgets;
  private HeapAccount.Budget memoryBudget;
  private int reservedByteCount;

  ServerConnection(
      Connection connection,
      RequestRouter router,
      Function<Lane, HeapAccount.Budget> memoryBudgets) {
    this.memoryBudgets = memoryBudgets;
    this.connection = connection;
    this.router = router;
    memoryBudget = memoryBudgets.apply(Lane.CONTROL);
  }

  void startReader(Consumer<NodeId> successorListener) {
    ReaderLoop.start("rpc-server", () -> openConnection(successorListener), this::handleReaderStop);
  }

  private ReaderLoop.FrameSource openConnection(Consumer<NodeId> successorListener)
      throws IOException {
    Connection.Inbound inbound = connection.openAsServer(successorListener);
    memoryBudget = memoryBudgets.apply(inbound.lane());
    var caller = new Caller(inbound.clientId(), connection.getCloseReason());
    return () -> serveRequest(connection.readFrame(inbound.input(), this), caller);
  }

  private void handleReaderStop(String reason) {
    memoryBudget.releaseBytes(reservedByteCount);
    connection.close(reason);
  }

  private void serveRequest(Frame request, Caller caller) throws IOException {
    CompletableFuture<Frame> reply = router.routeRequest(request, caller);
    reply.thenAccept(connection::sendFrame);
    if (request.hasStreamedPayload()) {
      reply.whenComplete((_, _) -> request.releasePayloads());
    }
    int byteCount = reservedByteCount;
    if (byteCount > 0) {
      reservedByteCount = 0;
      reply.whenComplete((_, _) -> memoryBudget.releaseBytes(byteCount));
      connection.setReadTimeout(0);
    }
  }

  @Override
  public Payload.Reader getPayloadReader(String type) {
    return router.getPayloadReader(type);
  }

  @Override
  public void admitFrame(int byteCount) throws IOException {
    if (byteCount >= MIN_BUDGETED_BYTE_COUNT) {
      memoryBudget.acquireBytes(byteCount);
      reservedByteCount = byteCount;
      connection.setReadTimeout(STALLED_FRAME_TIMEOUT_MILLIS);
    }
  }
}
