package io.fenceline.rpc.transport;

import io.fenceline.core.NodeId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/**
 * One socket that carries frames. Its owner's thread opens it and reads; a thread of its own
 * writes, so that a paused peer blocks no sender.
 */
final class Connection {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 20_000;
  private static final int BUFFER_BYTE_COUNT = 8 << 10;
  private static final int MAX_QUEUED_FRAME_COUNT = 200_000;

  private record QueuedFrame(Frame frame, BooleanSupplier isObsolete) {}

  private final Socket socket;
  private final NodeCredentials credentials;
  private final BlockingQueue<QueuedFrame> queue =
      new LinkedBlockingQueue<>(MAX_QUEUED_FRAME_COUNT);
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();

  /** The reading side of an authenticated connection. */
  record Inbound(DataInputStream input, NodeId clientId) {}

  Connection(Socket socket, NodeCredentials credentials) {
    this.socket = socket;
    this.credentials = credentials;
  }

  Inbound openAsClient(Address address) throws IOException {
    credentials.checkTlsRequirement(address);
    socket.connect(address.toSocketAddress(), CONNECT_TIMEOUT_MILLIS);
    return open(true);
  }

  Inbound openAsServer() throws IOException {
    return open(false);
  }

  /** Queues {@code frame}, which is dropped if it is obsolete when its turn comes. */
  void sendFrame(Frame frame, BooleanSupplier isObsolete) {
    if (!closeReason.isDone() && !queue.offer(new QueuedFrame(frame, isObsolete))) {
      close("more than %d frames are queued".formatted(MAX_QUEUED_FRAME_COUNT));
    }
  }

  void setReadTimeout(int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
  }

  CompletableFuture<String> getCloseReason() {
    return closeReason;
  }

  void close(String reason) {
    // Closing the TCP socket never blocks, unlike closing the TLS socket above it.
    try {
      socket.close();
      closeReason.complete(reason);
    } catch (IOException e) {
      closeReason.complete(reason + "; " + e);
    }
    queue.clear();
  }

  private Inbound open(boolean isClient) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    setReadTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    Socket stream = applyTls(isClient);
    var input =
        new DataInputStream(new BufferedInputStream(stream.getInputStream(), BUFFER_BYTE_COUNT));
    var output =
        new DataOutputStream(new BufferedOutputStream(stream.getOutputStream(), BUFFER_BYTE_COUNT));
    NodeId clientId = credentials.nodeId();
    if (isClient) {
      Handshake.authenticateAsClient(input, output, credentials);
    } else {
      clientId = Handshake.authenticateAsServer(input, output, credentials);
    }
    setReadTimeout(0);
    Thread writer = Thread.ofVirtual().name("rpc-writer").start(() -> writeFrames(output));
    closeReason.thenRun(writer::interrupt);
    return new Inbound(input, clientId);
  }

  private Socket applyTls(boolean isClient) throws IOException {
    SSLContext tlsContext = credentials.tlsContext();
    if (tlsContext == null) {
      return socket;
    }
    var tlsSocket =
        (SSLSocket)
            tlsContext
                .getSocketFactory()
                .createSocket(
                    socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    tlsSocket.setUseClientMode(isClient);
    tlsSocket.setNeedClientAuth(true);
    return tlsSocket;
  }

  private void writeFrames(DataOutputStream output) {
    try {
      while (!closeReason.isDone()) {
        writeFrame(queue.take(), output);
        if (queue.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      close(e.toString());
    } finally {
      close("the writer stopped");
    }
  }

  private static void writeFrame(QueuedFrame queued, DataOutputStream output) throws IOException {
    if (!queued.isObsolete().getAsBoolean()) {
      queued.frame().writeTo(output);
    }
  }
}
