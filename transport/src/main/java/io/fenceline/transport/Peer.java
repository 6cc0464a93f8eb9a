package io.fenceline.transport;

import io.fenceline.core.Times;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The connections to one address and the evidence that its process is alive. Pings use the control
 * connection, so they never wait behind bulk data. Thread-safe.
 */
final class Peer {
  private static final long MIN_PING_INTERVAL_NANOS = 50 * Times.MILLISECOND;

  private final Address address;
  private final NodeCredentials credentials;
  private final PeerHealth health = new PeerHealth(System.nanoTime());
  private final CallWatchdog watchdog = new CallWatchdog(this);
  private final Map<Lane, ClientConnection> connections = new ConcurrentHashMap<>();
  private volatile boolean isPingPending;
  private volatile long pingStartNanos = System.nanoTime() - MIN_PING_INTERVAL_NANOS;

  Peer(Address address, NodeCredentials credentials) {
    this.address = address;
    this.credentials = credentials;
  }

  <R> CompletableFuture<R> send(Request<R> request) {
    CompletableFuture<R> reply = getConnection(Lane.selectLane(request)).send(request);
    watchdog.watchCall(request, reply);
    reply.whenComplete((_, failure) -> {
      if (failure != null && isControlConnectionClosed()) {
        health.recordDisconnect(System.nanoTime());
      }
    });
    return reply;
  }

  void abandonCalls(Predicate<Request<?>> filter) {
    watchdog.abandonCalls(filter);
  }

  void connect() {
    ClientConnection connection = connections.get(Lane.CONTROL);
    if (connection == null || connection.isClosed()) {
      sendPing();
    }
  }

  boolean isResponsive() {
    if (getSilenceNanos() > MIN_PING_INTERVAL_NANOS) {
      sendPing();
    }
    return !isSuspected();
  }

  boolean isSuspected() {
    if (health.isDisconnected()) {
      sendPing();
    }
    return health.isDisconnected() || (isPingPending && health.isSlow(System.nanoTime()));
  }

  /** Returns whether a ping is later than the peer's own recent delays explain. */
  boolean isFailed() {
    return health.isFailed(System.nanoTime());
  }

  long getSilenceNanos() {
    return health.getSilenceNanos(System.nanoTime());
  }

  /** Returns how long the peer has been silent with a ping pending. */
  long getPingDelayNanos() {
    return isPingPending ? health.getDelayNanos(System.nanoTime()) : 0;
  }

  /** Sends a ping, unless one is pending or was just sent. */
  void sendPing() {
    synchronized (this) {
      if (isPingPending || System.nanoTime() - pingStartNanos < MIN_PING_INTERVAL_NANOS) {
        return;
      }
      pingStartNanos = System.nanoTime();
      health.expectMessage(pingStartNanos);
      isPingPending = true;
    }
    send(new Ping())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            health.recordDisconnect(System.nanoTime());
            closeSilentConnections();
          }
          isPingPending = false;
        });
  }

  synchronized void closeConnections(String reason) {
    connections.values().forEach(connection -> connection.close(reason));
  }

  Address getAddress() {
    return address;
  }

  /**
   * After a partition, a new connection is faster than TCP's retransmission backoff. A handshake
   * continues, because repeating it would add to the overload that delays it.
   */
  private synchronized void closeSilentConnections() {
    ClientConnection controlConnection = connections.get(Lane.CONTROL);
    if (controlConnection != null && !controlConnection.isConnecting()) {
      closeConnections("no reply to a ping");
    }
  }

  private synchronized boolean isControlConnectionClosed() {
    ClientConnection controlConnection = connections.get(Lane.CONTROL);
    return controlConnection != null && controlConnection.isClosed();
  }

  private ClientConnection getConnection(Lane lane) {
    ClientConnection connection = connections.get(lane);
    return connection == null || connection.isClosed() ? openConnection(lane) : connection;
  }

  private synchronized ClientConnection openConnection(Lane lane) {
    ClientConnection connection = connections.get(lane);
    if (connection == null || connection.isClosed()) {
      connection = new ClientConnection(address, lane, credentials, this::recordActivity);
      connections.put(lane, connection);
    }
    return connection;
  }

  private void recordActivity() {
    long nowNanos = System.nanoTime();
    health.recordMessage(nowNanos);
    if (isPingPending) {
      health.expectMessage(nowNanos);
    }
  }
}
