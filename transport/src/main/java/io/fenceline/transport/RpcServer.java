package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's listener for internal requests. Large requests in progress take at most a third of the
 * heap, and background ones a sixth and live ones the size of one frame besides; past that, the
 * server stops reading and TCP pushes back on the senders.
 */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
  private static final int BACKLOG = 4_096;
  private static final int MAX_CONNECTION_COUNT = 20_000;

  private final ServerSocket listener;
  private final NodeCredentials credentials;
  private final RequestRouter router = new RequestRouter();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<NodeId> successor = new CompletableFuture<>();
  private final HeapAccount.Budget memoryBudget =
      HeapAccount.PROCESS.openBudget(MemoryUse.RPC_REQUESTS, Long.MAX_VALUE);
  private final HeapAccount.Budget liveMemoryBudget =
      HeapAccount.PROCESS.openBudget(MemoryUse.RPC_REQUESTS, Frame.MAX_BYTE_COUNT);
  private final HeapAccount.Budget backgroundMemoryBudget =
      HeapAccount.PROCESS.openBudget(MemoryUse.RPC_REQUESTS, memoryBudget.getLimit() / 2);

  private RpcServer(ServerSocket listener, NodeCredentials credentials) {
    this.listener = listener;
    this.credentials = credentials;
  }

  /** Listens on {@code address}; port 0 chooses a free port. */
  public static RpcServer start(Address address, NodeCredentials credentials) {
    credentials.checkTlsRequirement(address);
    try {
      var listener = new ServerSocket();
      listener.setReuseAddress(true);
      listener.bind(address.toSocketAddress(), BACKLOG);
      var server = new RpcServer(listener, credentials);
      Thread.ofVirtual().name("rpc-acceptor").start(server::acceptConnections);
      return server;
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot listen on %s: %s".formatted(address, e.getMessage()), e);
    }
  }

  public RequestRouter getRouter() {
    return router;
  }

  /** Completes with the first client that is refused because it has a later cluster identity. */
  public CompletableFuture<NodeId> getSuccessor() {
    return successor;
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    connections.forEach(connection -> connection.close("the server is closed"));
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        serveConnection(new Connection(listener.accept(), credentials));
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOGGER.warn("Cannot accept a connection on port {}", getPort(), e);
          Futures.sleep(Duration.ofMillis(100));
        }
      }
    }
  }

  /** A request never waits for the memory of less urgent ones, which wait for the disk. */
  private HeapAccount.Budget getMemoryBudget(Lane lane) {
    return switch (lane) {
      case CONTROL, BULK -> memoryBudget;
      case LIVE -> liveMemoryBudget;
      case BACKGROUND -> backgroundMemoryBudget;
    };
  }

  private void serveConnection(Connection connection) {
    connections.add(connection);
    connection.getCloseReason().thenRun(() -> connections.remove(connection));
    if (listener.isClosed() || connections.size() > MAX_CONNECTION_COUNT) {
      connection.close("the server takes no more connections");
      return;
    }
    new ServerConnection(connection, router, this::getMemoryBudget)
        .startReader(successor::complete);
  }
}
