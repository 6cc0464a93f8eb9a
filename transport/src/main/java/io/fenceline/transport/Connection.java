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
import org.jspecify.annotations.Nullable;

/** One authenticated socket that carries frames. Its owner opens it and reads; any thread sends. */
final class Connection {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 20_000;
  private static final int BUFFER_BYTE_COUNT = 8 << 10;

  private final Socket socket;
  private final NodeCredentials credentials;
  private final FrameWriter writer = new FrameWriter(this::close);
  private final SharedPayloadReceiver sharedPayloads = new SharedPayloadReceiver();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();

  /** The reading side of an authenticated connection. */
  record Inbound(DataInputStream input, NodeId clientId, Lane lane) {}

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
    return open(lane, _ -> {});
  }

  Inbound openAsServer(Consumer<NodeId> successorListener) throws IOException {
    return open(null, successorListener);
  }

  /** Never blocks. Returns an action that withdraws {@code frame} if it is still queued. */
  Runnable sendFrame(Frame frame) {
    return closeReason.isDone() ? FrameWriter.NOT_QUEUED : writer.sendFrame(frame);
  }

  /** Returns the next request or reply. */
  Frame readFrame(DataInputStream input, Frame.Admission admission) throws IOException {
    while (true) {
      if (closeReason.isDone()) {
        throw new SocketException("The connection is closed");
      }
      long peerReceivedByteCount = input.readLong();
      Frame frame = Frame.readFrom(input, admission, sharedPayloads);
      writer.recordReceivedFrame(frame, peerReceivedByteCount);
      boolean isOffer = frame.type().equals(Frame.MEMORY_OFFER);
      if (isOffer ? openSharedMemory(frame) : sharedPayloads.takeAcknowledgementDue()) {
        sendFrame(Frame.MEMORY_RECEIPT);
      }
      if (frame.type().equals(Frame.CANCELLATION)) {
        writer.cancelReply(frame.callId());
      } else if (!isOffer && !frame.type().equals(Frame.MEMORY_RECEIPT.type())) {
        return frame;
      }
    }
  }

  private boolean openSharedMemory(Frame offer) {
    boolean isOpen = sharedPayloads.openMemory(offer);
    closeReason.thenRun(sharedPayloads::closeMemory);
    return isOpen;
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

  /** {@code clientLane} is null on the server. */
  private Inbound open(@Nullable Lane clientLane, Consumer<NodeId> successorListener)
      throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    setReadTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    Socket stream = applyTls(clientLane != null);
    var input =
        new DataInputStream(new BufferedInputStream(stream.getInputStream(), BUFFER_BYTE_COUNT));
    var output =
        new DataOutputStream(new BufferedOutputStream(stream.getOutputStream(), BUFFER_BYTE_COUNT));
    NodeId clientId = credentials.nodeId();
    Lane lane = clientLane;
    if (lane != null) {
      Handshake.authenticateAsClient(input, output, credentials);
      output.writeUTF(lane.name());
      output.flush();
    } else {
      clientId = Handshake.authenticateAsServer(input, output, credentials, successorListener);
      lane = Lane.valueOf(input.readUTF());
    }
    setReadTimeout(0);
    int sendBufferByteCount = socket.getSendBufferSize();
    boolean isLocalPeer =
        socket.getInetAddress().isLoopbackAddress()
            || socket.getInetAddress().equals(socket.getLocalAddress());
    Thread.Builder builder = lane == Lane.LIVE ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
    Thread writerThread =
        builder
            .name("rpc-writer")
            .start(() -> writer.writeQueuedFrames(output, sendBufferByteCount, isLocalPeer));
    closeReason.thenRun(writerThread::interrupt);
    return new Inbound(input, clientId, lane);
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
