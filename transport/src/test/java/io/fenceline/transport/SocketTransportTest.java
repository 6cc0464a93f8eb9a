package io.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SocketTransportTest {
  private static final ClusterSecret SECRET = new ClusterSecret(ClusterSecret.generateText());
  private static final NodeCredentials PLAIN =
      new NodeCredentials(new NodeId("node"), SECRET, 1, null);

  /** A cold JVM on a busy machine can be silent for longer than the default timeouts. */
  interface SlowRequest<R> extends Request<R> {
    @Override
    default Duration getTimeout() {
      return Duration.ofMinutes(1);
    }

    @Override
    default Duration getSilenceTimeout() {
      return Duration.ofMinutes(1);
    }
  }

  /** Only the default silence timeout can end this call. */
  record Probe() implements Request<Ack> {
    @Override
    public Duration getTimeout() {
      return Duration.ofDays(1);
    }
  }

  record Echo(List<Payload> payloads) implements SlowRequest<List<Payload>> {}

  record BulkEcho(Payload payload) implements SlowRequest<List<Payload>> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record BackgroundEcho() implements SlowRequest<List<Payload>> {
    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public boolean isBackground() {
      return true;
    }
  }

  record LiveEcho(Payload payload) implements SlowRequest<List<Payload>> {
    @Override
    public boolean isLive() {
      return true;
    }
  }

  record Append(int value) implements SlowRequest<Integer> {}

  record Hang(Duration timeout) implements SlowRequest<Ack> {
    @Override
    public Duration getTimeout() {
      return timeout;
    }
  }

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private RpcServer server;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void carriesLargePayloadsOverTls() throws IOException {
    NodeCredentials credentials = createTlsCredentials();
    Address address = startServer(credentials, 0);
    server.getRouter().register(Echo.class, Echo::payloads);
    byte[] content = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(content);

    List<Payload> reply =
        connect(credentials, address)
            .call(address, new Echo(List.of(Payload.of(new byte[0]), Payload.of(content))));

    assertThat(reply).extracting(Payload::getBytes).containsExactly(new byte[0], content);
  }

  @Test
  void dropsTheReplyOfAnAbandonedCallUnread() {
    Address address = startServer(PLAIN, 0);
    var readCount = new AtomicInteger();
    var firstReply = new CompletableFuture<List<Payload>>();
    var arrival = new CompletableFuture<Boolean>();
    List<Payload> content = List.of(Payload.ofSource(0, _ -> readCount.incrementAndGet()));
    server
        .getRouter()
        .registerAsync(
            BackgroundEcho.class,
            (_, _) -> {
              if (arrival.complete(true)) {
                return firstReply;
              }
              firstReply.complete(content);
              return CompletableFuture.completedFuture(content);
            });
    var transport = connect(PLAIN, address);
    CompletableFuture<?> abandoned = transport.send(address, new BackgroundEcho());
    arrival.join();

    abandoned.cancel(false);

    assertThat(transport.call(address, new BackgroundEcho())).hasSize(1);
    assertThat(readCount).hasValue(1);
  }

  @Test
  void deliversRequestsInOrder() {
    Address address = startServer(PLAIN, 0);
    var arrivalCount = new AtomicInteger();
    server
        .getRouter()
        .registerAsync(
            Append.class,
            (request, _) ->
                CompletableFuture.completedFuture(
                    request.value() - arrivalCount.getAndIncrement()));
    Transport transport = connect(PLAIN, address);

    var replies =
        IntStream.range(0, 2_000)
            .mapToObj(value -> transport.send(address, new Append(value)))
            .toList();

    assertThat(replies).extracting(CompletableFuture::join).containsOnly(0);
  }

  @Test
  void neverBlocksSenderWhileServerDoesNotRead() throws IOException {
    NodeCredentials credentials = createTlsCredentials();
    Address address = startServerThatBlocksAtEcho(credentials);
    Transport transport = connect(credentials, address);
    var request = new Echo(List.of(Payload.of(new byte[16 << 10])));

    // The frames exceed both sockets' buffers, and the gaps keep them from counting as a burst.
    for (int index = 0; index < 1_500; index++) {
      transport.send(address, request);
      LockSupport.parkNanos(100_000);
    }

    assertFails(() -> transport.call(address, new Probe()), ErrorCode.TIMEOUT, "No reply to Probe");
  }

  @Test
  void bulkRequestDoesNotWaitBehindBackgroundRequest() {
    Address address = startServer(PLAIN, 0);
    var arrivalSignal = new CompletableFuture<Void>();
    var resumeSignal = new CompletableFuture<List<Payload>>();
    resources.add(() -> resumeSignal.complete(List.of()));
    server
        .getRouter()
        .registerAsync(
            BackgroundEcho.class,
            (_, _) -> {
              arrivalSignal.complete(null);
              return CompletableFuture.completedFuture(resumeSignal.join());
            });
    server.getRouter().register(BulkEcho.class, request -> List.of(request.payload()));
    Transport transport = connect(PLAIN, address);
    transport.send(address, new BackgroundEcho());
    arrivalSignal.join();

    assertThat(transport.call(address, new BulkEcho(Payload.of(new byte[1])))).hasSize(1);
  }

  @Test
  void liveRequestWaitsBehindNoOtherRequest() {
    Address address = startServerThatBlocksAtEcho(PLAIN);
    server.getRouter().register(LiveEcho.class, request -> List.of(request.payload()));
    Transport transport = connect(PLAIN, address);
    transport.send(address, new Echo(List.of()));
    transport.send(address, new BulkEcho(Payload.of(new byte[1 << 20])));

    assertThat(transport.call(address, new LiveEcho(Payload.of(new byte[2 << 20])))).hasSize(1);
  }

  @Test
  void releasesPayloadOfCancelledCallWhileServerDoesNotRead() {
    Address address = startServerThatBlocksAtEcho(PLAIN);
    Transport transport = connect(PLAIN, address);
    var request = new BulkEcho(Payload.of(new byte[1 << 20]));
    IntStream.range(0, 100).forEach(_ -> transport.send(address, request));

    WeakReference<byte[]> content = sendAndCancelCall(transport, address);

    await()
        .until(() -> {
          System.gc();
          return content.refersTo(null);
        });
  }

  @Test
  void keepsOrderWhenBusyConnectionMovesToPlatformThread() {
    Address address = startServer(PLAIN, 0);
    var arrivalCount = new AtomicInteger();
    var platformArrivalCount = new AtomicInteger();
    server
        .getRouter()
        .registerAsync(
            Append.class,
            (_, _) -> {
              platformArrivalCount.addAndGet(Thread.currentThread().isVirtual() ? 0 : 1);
              return CompletableFuture.completedFuture(arrivalCount.getAndIncrement());
            });
    Transport transport = connect(PLAIN, address);
    List<CompletableFuture<Integer>> replies = new ArrayList<>();

    await()
        .pollInSameThread()
        .until(() -> {
          IntStream.range(0, 100).forEach(_ -> replies.add(transport.send(address, new Append(0))));
          return platformArrivalCount.get() > 0;
        });

    assertThat(replies.stream().map(CompletableFuture::join).toList())
        .isEqualTo(IntStream.range(0, replies.size()).boxed().toList());
  }

  @Test
  void propagatesErrorCodeAndMessage() {
    Address address = startServer(PLAIN, 0);
    server
        .getRouter()
        .register(
            Append.class,
            _ -> {
              throw new FencelineException(ErrorCode.STALE_FENCE_TOKEN, "fenceToken=3");
            });

    assertFails(
        () -> connect(PLAIN, address).call(address, new Append(1)),
        ErrorCode.STALE_FENCE_TOKEN,
        "fenceToken=3");
  }

  @Test
  void refusesAnotherSecretShardCountOrCaAndPlainText() throws IOException {
    NodeCredentials credentials = createTlsCredentials();
    Address address = startServer(credentials, 0);
    var requestCount = new AtomicInteger();
    server.getRouter().register(Append.class, _ -> requestCount.incrementAndGet());
    var otherSecret =
        new NodeCredentials(
            credentials.nodeId(),
            new ClusterSecret(ClusterSecret.generateText()),
            1,
            credentials.tlsContext());

    var otherShardCount =
        new NodeCredentials(
            credentials.nodeId(), credentials.secret(), 2, credentials.tlsContext());

    for (NodeCredentials invalid :
        List.of(otherSecret, otherShardCount, createTlsCredentials(), PLAIN)) {
      assertFails(() -> connect(invalid, address), ErrorCode.UNAVAILABLE, "Cannot connect");
    }
    assertThat(connect(credentials, address).call(address, new Append(1))).isEqualTo(1);
  }

  @Test
  void refusesAnotherIdentityAndReportsOnlyAnAuthenticatedSuccessor() {
    ClusterIdentity identity = ClusterIdentity.INITIAL.createSuccessor();
    Address address = startServer(createCredentials(SECRET, identity), 0);
    var otherSecret = new ClusterSecret(ClusterSecret.generateText());

    for (NodeCredentials invalid :
        List.of(
            PLAIN,
            createCredentials(SECRET, ClusterIdentity.INITIAL.createSuccessor()),
            createCredentials(otherSecret, identity.createSuccessor()))) {
      assertFails(() -> connect(invalid, address), ErrorCode.UNAVAILABLE, "Cannot connect");
    }
    assertThat(server.getSuccessor()).isNotDone();

    NodeCredentials successor = createCredentials(SECRET, identity.createSuccessor());
    assertFails(() -> connect(successor, address), ErrorCode.UNAVAILABLE, "is outdated");
    assertThat(Futures.await(server.getSuccessor())).isEqualTo(successor.nodeId());
  }

  private static NodeCredentials createCredentials(ClusterSecret secret, ClusterIdentity identity) {
    return new NodeCredentials(PLAIN.nodeId(), secret, 1, null, identity);
  }

  @Test
  void refusesToListenOffLoopbackWithoutTls() {
    assertFails(
        () -> RpcServer.start(new Address("0.0.0.0", 0), PLAIN),
        ErrorCode.INVALID_ARGUMENT,
        "needs TLS");
  }

  @Test
  void timesOutAnUnansweredRequest() {
    Address address = startServer(PLAIN, 0);
    server.getRouter().registerAsync(Hang.class, (_, _) -> new CompletableFuture<>());

    assertFails(
        () -> connect(PLAIN, address).call(address, new Hang(Duration.ofMillis(50))),
        ErrorCode.TIMEOUT,
        "No reply to Hang");
  }

  @Test
  void timesOutEarlyWhenThePeerIsSilent() throws IOException {
    var silentListener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    var transport = new SocketTransport(PLAIN);
    resources.addAll(List.of(silentListener, transport));
    var address = new Address("localhost", silentListener.getLocalPort());

    assertFails(() -> transport.call(address, new Probe()), ErrorCode.TIMEOUT, "No reply to Probe");
    assertThat(transport.isResponsive(address)).isFalse();
  }

  @Test
  void reportsUnknownOutcomeOnCloseAndReconnects() {
    Address address = startServer(PLAIN, 0);
    var caller = new CompletableFuture<Caller>();
    server
        .getRouter()
        .registerAsync(
            Hang.class,
            (_, requestCaller) -> {
              caller.complete(requestCaller);
              return new CompletableFuture<>();
            });
    Transport transport = connect(PLAIN, address);
    var reply = transport.send(address, new Hang(Duration.ofDays(1)));
    assertThat(caller.join().nodeId()).isEqualTo(PLAIN.nodeId());

    server.close();

    assertFails(() -> Futures.await(reply), ErrorCode.TIMEOUT, "closed before the reply");
    assertThat(caller.join().closeReason()).isDone();
    await().until(() -> !transport.isResponsive(address));
    await().ignoreExceptions().until(() -> startServer(PLAIN, address.port()).equals(address));
    await().until(() -> transport.isResponsive(address));
  }

  private NodeCredentials createTlsCredentials() throws IOException {
    var files = new TlsFiles(Files.createTempDirectory(directory, "tls"));
    CertificateGenerator.generateFiles(files, List.of("localhost", "127.0.0.1"));
    return new NodeCredentials(PLAIN.nodeId(), SECRET, 1, files.loadContext());
  }

  private Address startServer(NodeCredentials credentials, int port) {
    server = RpcServer.start(new Address("localhost", port), credentials);
    resources.add(server);
    return new Address("localhost", server.getPort());
  }

  private Address startServerThatBlocksAtEcho(NodeCredentials credentials) {
    Address address = startServer(credentials, 0);
    var resumeSignal = new CompletableFuture<List<Payload>>();
    resources.add(() -> resumeSignal.complete(List.of()));
    for (Class<?> requestType : List.of(Echo.class, BulkEcho.class)) {
      server
          .getRouter()
          .registerFamily(
              requestType, (_, _) -> CompletableFuture.completedFuture(resumeSignal.join()));
    }
    return address;
  }

  private static WeakReference<byte[]> sendAndCancelCall(Transport transport, Address address) {
    byte[] content = new byte[1 << 20];
    transport.send(address, new BulkEcho(Payload.of(content))).cancel(false);
    return new WeakReference<>(content);
  }

  private Transport connect(NodeCredentials credentials, Address address) {
    var transport = new SocketTransport(credentials);
    resources.add(transport);
    transport.call(address, new Ping());
    return transport;
  }

  private static void assertFails(
      ThrowingCallable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }
}
