package io.fenceline.testing.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.core.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.utils.DateUtils;

/**
 * A TCP proxy on loopback in front of an S3 server, which injects one {@link Fault} at a time.
 * Thread-safe.
 */
public final class BucketProxy implements AutoCloseable {
  private static final int BUFFER_BYTE_COUNT = 16 << 10;
  private static final Duration CHUNK_DELAY = Duration.ofMillis(200);
  private static final Pattern DATE_HEADER =
      Pattern.compile("(?s)HTTP/1.1 .*?\r\nDate: (.{29})\r\n");

  /** How the object store behaves. */
  public enum Fault {
    NONE,
    /** Every connection is closed. */
    DOWN,
    /** Nothing is forwarded until the fault ends, and then everything is. */
    HUNG,
    /** A connection carries 80 kB a second. */
    SLOW,
    /** Every request is answered with 503 SlowDown. */
    THROTTLING,
    /** Requests take effect, but their responses are lost. */
    LOST_RESPONSES,
    /** Bits flip in the objects that are uploaded. */
    DAMAGED_UPLOADS,
    /** Bits flip in the objects that are downloaded. */
    DAMAGED_DOWNLOADS
  }

  private final int serverPort;
  private final ServerSocket listener =
      new ServerSocket(0, 1_024, InetAddress.getLoopbackAddress());
  private final AtomicLong faultCount = new AtomicLong();
  private volatile Fault fault = Fault.NONE;
  private volatile boolean isAtQuota;
  private volatile Duration clockOffset = Duration.ZERO;

  BucketProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  public void setFault(Fault newFault) {
    fault = newFault;
  }

  /** While {@code isAtQuota} is true, uploads fail as they do at MinIO's hard quota. */
  public void setAtQuota(boolean isAtQuota) {
    this.isAtQuota = isAtQuota;
  }

  /** Adds {@code clockOffset} to the {@code Date} header of every response. */
  public void setClockOffset(Duration clockOffset) {
    this.clockOffset = clockOffset;
  }

  /** Returns how often a fault has affected traffic. */
  public long getFaultCount() {
    return faultCount.get();
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    fault = Fault.DOWN;
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket client) {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> forwardBytes(server, client, false));
      forwardBytes(client, server, true);
    } catch (IOException _) {
      // The client sees a closed connection, as it would without the proxy.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean isRequest) {
    byte[] chunk = new byte[BUFFER_BYTE_COUNT];
    String objectStart = isRequest ? "PUT " : "HTTP/1.1 206";
    boolean carriesObject = false;
    try (source;
        target) {
      for (int length; (length = source.getInputStream().read(chunk)) > 0; ) {
        String start = new String(chunk, 0, Math.min(length, 12), ISO_8859_1);
        boolean isHead = start.matches("(?s)(GET|PUT|DELETE|HTTP/1.1) .*");
        carriesObject = isHead ? start.startsWith(objectStart) : carriesObject;
        // A chunk with only a message's head ends with a line feed.
        boolean endsWithContent = carriesObject && !(isHead && chunk[length - 1] == '\n');
        if (isAtQuota && isUpload(chunk, length)) {
          faultCount.incrementAndGet();
          sendError(source, "400 Bad Request", "XMinioAdminBucketQuotaExceeded");
          return;
        }
        if (!clockOffset.isZero()) {
          shiftDateHeader(chunk, length);
        }
        Fault current = fault;
        if (affectsChunk(current, isRequest, endsWithContent)) {
          faultCount.incrementAndGet();
          if (!injectFault(current, source, chunk, length)) {
            return;
          }
        }
        target.getOutputStream().write(chunk, 0, length);
      }
    } catch (IOException _) {
      // Either side may close its connection.
    }
  }

  private void shiftDateHeader(byte[] chunk, int length) {
    Matcher header = DATE_HEADER.matcher(new String(chunk, 0, length, ISO_8859_1));
    if (header.lookingAt()) {
      Instant time = DateUtils.parseRfc1123Date(header.group(1)).plus(clockOffset);
      byte[] text = DateUtils.formatRfc822Date(time).getBytes(ISO_8859_1);
      System.arraycopy(text, 0, chunk, header.start(1), text.length);
    }
  }

  private static boolean isUpload(byte[] chunk, int length) {
    String head = new String(chunk, 0, length, ISO_8859_1);
    return head.startsWith("PUT ") && !head.contains("x-amz-copy-source:");
  }

  private static void sendError(Socket client, String status, String errorCode) throws IOException {
    String body = "<Error><Code>%s</Code></Error>".formatted(errorCode);
    String response =
        "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(status, body.length(), body);
    client.getOutputStream().write(response.getBytes(ISO_8859_1));
    client.getInputStream().transferTo(OutputStream.nullOutputStream());
  }

  private static boolean affectsChunk(Fault current, boolean isRequest, boolean endsWithContent) {
    return switch (current) {
      case NONE -> false;
      case DOWN, HUNG, SLOW -> true;
      case THROTTLING -> isRequest;
      case LOST_RESPONSES -> !isRequest;
      case DAMAGED_UPLOADS -> isRequest && endsWithContent;
      case DAMAGED_DOWNLOADS -> !isRequest && endsWithContent;
    };
  }

  /** Returns whether the chunk is forwarded. */
  private boolean injectFault(Fault current, Socket source, byte[] chunk, int length)
      throws IOException {
    switch (current) {
      case HUNG -> {
        while (fault == Fault.HUNG) {
          Futures.sleep(CHUNK_DELAY);
        }
      }
      case SLOW -> Futures.sleep(CHUNK_DELAY);
      case DAMAGED_UPLOADS, DAMAGED_DOWNLOADS -> chunk[length - 1] ^= 1;
      case THROTTLING -> {
        sendError(source, "503 Slow Down", "SlowDown");
        return false;
      }
      case NONE, DOWN, LOST_RESPONSES -> {
        return false;
      }
    }
    return true;
  }
}
