package io.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.NodeId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SharedPayloadTest {
  private static final NodeCredentials CREDENTIALS =
      new NodeCredentials(
          new NodeId("node"), new ClusterSecret(ClusterSecret.generateText()), 1, null);

  record Echo(List<Payload> payloads) implements Request<List<Payload>> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  private final SharedMemory memory = SharedMemory.findProcessMemory();
  private final RpcServer server = RpcServer.start(new Address("localhost", 0), CREDENTIALS);
  private final Address address = new Address("localhost", server.getPort());
  private final SocketTransport transport = new SocketTransport(CREDENTIALS);
  private volatile CompletableFuture<Boolean> resumeSignal =
      CompletableFuture.completedFuture(true);

  @BeforeEach
  void exchangeOffers() {
    server
        .getRouter()
        .registerAsync(
            Echo.class,
            (request, _) -> {
              resumeSignal.join();
              return CompletableFuture.completedFuture(request.payloads());
            });
    transport.call(address, createEcho(0, 1 << 20));
  }

  @AfterEach
  void releasesEveryPage() {
    resumeSignal.complete(true);
    transport.close();
    server.close();
    awaitUsedPages(0);
  }

  @Test
  void carriesPayloadsOfAllSizesConcurrentlyAndFreesTheirPagesWhileIdle() {
    IntStream.range(0, 40)
        .parallel()
        .forEach(seed -> {
          Echo request = createEcho(seed, 0, 128 << 10, 900, (1 << 20) + 40_001 * seed, 77);
          assertEchoed(request, transport.call(address, request));
        });

    awaitUsedPages(0);
  }

  @Test
  void usesTheSocketBeyondTheShareOfAPeerThatDoesNotRead() {
    resumeSignal = new CompletableFuture<>();
    transport.send(address, createEcho(0, 1));
    List<Echo> requests =
        IntStream.range(0, 12).mapToObj(seed -> createEcho(seed, 4 << 20)).toList();
    var replies = requests.stream().map(request -> transport.send(address, request)).toList();

    awaitUsedPages(SharedPayloadSender.MAX_SENT_PAGE_COUNT);
    resumeSignal.complete(true);
    for (int index = 0; index < requests.size(); index++) {
      assertEchoed(requests.get(index), replies.get(index).join());
    }
  }

  @Test
  void copiesARepeatedPayloadOnceAndFreesItWhenTheConnectionCloses() {
    resumeSignal = new CompletableFuture<>();
    transport.send(address, createEcho(0, 1));
    Echo request = createEcho(1, 1 << 20);
    IntStream.range(0, 3).forEach(_ -> transport.send(address, request));
    transport.send(address, createEcho(2, 128 << 10));

    awaitUsedPages(9);
    transport.close();
    awaitUsedPages(0);
  }

  @Test
  void refusesPagesThatWereReusedBeforeTheyWereRead() throws IOException {
    var receiver = new SharedPayloadReceiver();
    assertThat(receiver.openMemory(createOffer(memory.getLocation().name()))).isTrue();
    SharedMemory.Copy copy = memory.copyPayload(createPayload(1, 1 << 20));
    var reference = new ByteArrayOutputStream();
    SharedPayloadSender.writeCopy(copy, new DataOutputStream(reference));
    copy.releaseReference();
    memory.copyPayload(createPayload(2, 1 << 20)).releaseReference();

    var input = new DataInputStream(new ByteArrayInputStream(reference.toByteArray()));
    assertThatThrownBy(() -> receiver.readPayload(input, 1 << 20, Payload.Reader.INTO_ARRAY))
        .hasMessageContaining("reused");
    receiver.closeMemory();
  }

  @Test
  void declinesTheOfferOfAnotherHostWithTheSameProcessId() {
    assertThat(new SharedPayloadReceiver().openMemory(createOffer("other"))).isFalse();
  }

  private Frame createOffer(String name) {
    SharedMemory.Location own = memory.getLocation();
    var location = new SharedMemory.Location(own.processId(), own.descriptor(), name);
    return Frame.encode(0, Frame.MEMORY_OFFER, location, SharedPayloadSender.LOCATION_CODEC);
  }

  private void awaitUsedPages(int pageCount) {
    await().until(() -> SharedMemory.PAGE_COUNT - memory.getFreePageCount() == pageCount);
  }

  private static void assertEchoed(Echo request, List<Payload> reply) {
    assertThat(reply)
        .extracting(Payload::getBytes)
        .containsExactlyElementsOf(request.payloads().stream().map(Payload::getBytes).toList());
  }

  private static Echo createEcho(int seed, int... byteCounts) {
    return new Echo(
        IntStream.of(byteCounts).mapToObj(count -> createPayload(seed, count)).toList());
  }

  private static Payload createPayload(int seed, int byteCount) {
    byte[] content = new byte[byteCount];
    new SplittableRandom(seed).nextBytes(content);
    return Payload.of(content);
  }
}
