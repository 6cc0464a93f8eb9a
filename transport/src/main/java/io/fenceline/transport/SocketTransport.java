package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The {@link Transport} over TCP. It connects at first use and again after a connection closes. */
public final class SocketTransport implements Transport, AutoCloseable {
  private final NodeCredentials credentials;
  private final Map<Address, Peer> peers = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  public SocketTransport(NodeCredentials credentials) {
    this.credentials = credentials;
  }

  @Override
  public <R> CompletableFuture<R> send(Address address, Request<R> request) {
    if (isClosed) {
      return CompletableFuture.failedFuture(
          new FencelineException(ErrorCode.CANCELLED, "The transport is closed"));
    }
    try {
      return getPeer(address).send(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(FencelineException.from(e));
    }
  }

  /** Starts the handshake with {@code address} now, unless it has a connection. Never blocks. */
  public void connect(Address address) {
    if (!isClosed) {
      getPeer(address).connect();
    }
  }

  @Override
  public boolean isResponsive(Address address) {
    return !isClosed && getPeer(address).isResponsive();
  }

  @Override
  public boolean isSuspected(Address address) {
    return isClosed || getPeer(address).isSuspected();
  }

  @Override
  public void abandonCalls(Address address, Predicate<Request<?>> filter) {
    getPeer(address).abandonCalls(filter);
  }

  @Override
  public void close() {
    isClosed = true;
    peers.values().forEach(peer -> peer.closeConnections("the transport is closed"));
  }

  private Peer getPeer(Address address) {
    return peers.computeIfAbsent(address, _ -> new Peer(address, credentials));
  }
}
