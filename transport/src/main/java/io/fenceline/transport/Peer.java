package io.fenceline.transport;

import io.fenceline.core.Times;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private volatile @Nullable ClientConnection controlConnection;
  private volatile @Nullable ClientConnection bulkConnection;
  private volatile boolean isPingPending;
  private volatile long pingStartNanos = System.nanoTime() - MIN_PING_INTERVAL_NANOS;

  Peer(Address address, NodeCredentials credentials) {
    this.address = address;
    this.credentials = credentials;
  }

  <R> CompletableFuture<R> send(Request<R> request) {
    CompletableFuture<R> reply = getConnection(request.isBulk()).send(request);
    watchdog.watchCall(request, reply);
    reply.whenComplete((_, failure) -> {
      if (failure != null && isControlConnectionClosed()) {
        health.recordDisconnect(System.nanoTime());
      }
    });
    return reply;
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
    Stream.of(controlConnection, bulkConnection)
        .filter(Objects::nonNull)
        .forEach(connection -> connection.close(reason));
  }

  Address getAddress() {
    return address;
  }

  /**
   * After a partition, a new connection is faster than TCP's retransmission backoff. A handshake
   * continues, because repeating it would add to the overload that delays it.
   */
  private synchronized void closeSilentConnections() {
    if (controlConnection != null && !controlConnection.isConnecting()) {
      closeConnections("no reply to a ping");
    }
  }

  private synchronized boolean isControlConnectionClosed() {
    return controlConnection != null && controlConnection.isClosed();
  }

  private ClientConnection getConnection(boolean isBulk) {
    ClientConnection connection = isBulk ? bulkConnection : controlConnection;
    return connection == null || connection.isClosed() ? openConnection(isBulk) : connection;
  }

  private synchronized ClientConnection openConnection(boolean isBulk) {
    if (isBulk) {
      bulkConnection = reopenIfClosed(bulkConnection);
      return bulkConnection;
    }
    controlConnection = reopenIfClosed(controlConnection);
    return controlConnection;
  }

  private ClientConnection reopenIfClosed(@Nullable ClientConnection connection) {
    return connection == null || connection.isClosed()
        ? new ClientConnection(address, credentials, this::recordActivity)
        : connection;
  }

  private void recordActivity() {
    long nowNanos = System.nanoTime();
    health.recordMessage(nowNanos);
    if (isPingPending) {
      health.expectMessage(nowNanos);
    }
  }
}
