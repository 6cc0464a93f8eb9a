package io.fenceline.transport;

import io.fenceline.core.NodeId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** One authenticated socket that carries frames. Its owner opens it and reads; any thread sends. */
final class Connection {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 20_000;
  private static final int BUFFER_BYTE_COUNT = 8 << 10;

  private final Socket socket;
  private final NodeCredentials credentials;
  private final FrameWriter writer = new FrameWriter(this::close);
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();

  /** The reading side of an authenticated connection. */
  record Inbound(DataInputStream input, NodeId clientId) {}

  Connection(Socket socket, NodeCredentials credentials) {
    this.socket = socket;
    this.credentials = credentials;
  }

  Inbound openAsClient(Address address, Lane lane) throws IOException {
    credentials.checkTlsRequirement(address);
    if (lane.receiveBufferByteCount > 0) {
      socket.setReceiveBufferSize(lane.receiveBufferByteCount);
    }
    socket.connect(address.toSocketAddress(), CONNECT_TIMEOUT_MILLIS);
    return open(true, _ -> {});
  }

  Inbound openAsServer(Consumer<NodeId> successorListener) throws IOException {
    return open(false, successorListener);
  }

  /** Never blocks. Returns an action that withdraws {@code frame} if it is still queued. */
  Runnable sendFrame(Frame frame) {
    return closeReason.isDone() ? FrameWriter.NOT_QUEUED : writer.sendFrame(frame);
  }

  Frame readFrame(DataInputStream input, Frame.Admission admission) throws IOException {
    if (closeReason.isDone()) {
      throw new SocketException("The connection is closed");
    }
    long peerReceivedByteCount = input.readLong();
    Frame frame = Frame.readFrom(input, admission);
    writer.recordReceivedFrame(frame, peerReceivedByteCount);
    return frame;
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
    writer.discardQueuedFrames();
  }

  private Inbound open(boolean isClient, Consumer<NodeId> successorListener) throws IOException {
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
      clientId = Handshake.authenticateAsServer(input, output, credentials, successorListener);
    }
    setReadTimeout(0);
    int sendBufferByteCount = socket.getSendBufferSize();
    Thread writerThread =
        Thread.ofVirtual()
            .name("rpc-writer")
            .start(() -> writer.writeQueuedFrames(output, sendBufferByteCount));
    closeReason.thenRun(writerThread::interrupt);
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
}
