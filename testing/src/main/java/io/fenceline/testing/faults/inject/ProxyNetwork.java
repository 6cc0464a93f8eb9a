package io.fenceline.testing.faults.inject;

import io.fenceline.core.Futures;
import io.fenceline.transport.Address;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * A TCP proxy before each node. A blocked direction holds its bytes, and its end of stream, until
 * it is unblocked, as retransmission would. Thread-safe.
 */
final class ProxyNetwork implements Closeable {
  private static final int HANDSHAKE_PREFIX_BYTE_COUNT = 4;
  private static final int BUFFER_BYTE_COUNT = 32 << 10;
  private static final double REPLY_LOSS_PROBABILITY = 0.1;

  /** One direction between two nodes. */
  record Link(String sender, String receiver) {}

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final List<Predicate<Link>> partitions = new CopyOnWriteArrayList<>();
  private final List<Predicate<Link>> replyLosses = new CopyOnWriteArrayList<>();

  void startProxy(String nodeName, Address address, Address listenAddress) throws IOException {
    var listener = new ServerSocket();
    listeners.add(listener);
    listener.bind(address.toSocketAddress(), 1_000);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket client = listener.accept();
          Thread.startVirtualThread(() -> serveConnection(client, nodeName, listenAddress));
        }
      } catch (IOException _) {
        // The network was closed.
      }
    });
  }

  /** Returns whether the selected links had any traffic. */
  boolean blockLinks(Predicate<Link> selector, Duration duration) {
    return blockLinks(selector, () -> Futures.sleep(duration));
  }

  /** Blocks the selected links while {@code action} runs. */
  boolean blockLinks(Predicate<Link> selector, Runnable action) {
    return applyRule(partitions, selector, action);
  }

  /**
   * Closes connections instead of forwarding some of the replies on the selected links, and returns
   * whether any was lost.
   */
  boolean loseReplies(Predicate<Link> selector, Duration duration) {
    return applyRule(
        replyLosses,
        selector.and(_ -> ThreadLocalRandom.current().nextDouble() < REPLY_LOSS_PROBABILITY),
        () -> Futures.sleep(duration));
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private static boolean applyRule(
      List<Predicate<Link>> rules, Predicate<Link> selector, Runnable action) {
    var hasMatched = new AtomicBoolean();
    Predicate<Link> rule =
        selector.and(_ -> {
          hasMatched.set(true);
          return true;
        });
    rules.add(rule);
    try {
      action.run();
    } finally {
      rules.remove(rule);
    }
    return hasMatched.get();
  }

  private void serveConnection(Socket client, String serverName, Address listenAddress) {
    try (client;
        var server = new Socket(listenAddress.host(), listenAddress.port())) {
      var requests = new DataInputStream(new BufferedInputStream(client.getInputStream()));
      requests.mark(BUFFER_BYTE_COUNT);
      requests.skipNBytes(HANDSHAKE_PREFIX_BYTE_COUNT);
      String clientName = requests.readUTF();
      requests.reset();
      Thread.startVirtualThread(
          () -> forwardBytes(requests, server, new Link(clientName, serverName), List.of()));
      forwardBytes(server.getInputStream(), client, new Link(serverName, clientName), replyLosses);
    } catch (IOException _) {
      // A node is down, which its peer learns from the closed connection.
    }
  }

  private void forwardBytes(
      InputStream input, Socket receiver, Link link, List<Predicate<Link>> losses) {
    byte[] buffer = new byte[BUFFER_BYTE_COUNT];
    try (receiver) {
      receiver.setTcpNoDelay(true);
      while (true) {
        int byteCount = input.read(buffer);
        while (matchesRule(partitions, link)) {
          Futures.sleep(Duration.ofMillis(20));
        }
        if (byteCount < 0 || matchesRule(losses, link)) {
          return;
        }
        receiver.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException _) {
      // Closing the receiver's socket passes the failure on.
    }
  }

  private static boolean matchesRule(List<Predicate<Link>> rules, Link link) {
    return rules.stream().anyMatch(rule -> rule.test(link));
  }
}
