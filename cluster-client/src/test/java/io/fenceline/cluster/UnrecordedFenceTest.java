package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.RequestStamp;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class UnrecordedFenceTest {
  private static final Address LEADER = new Address("leader", 1);
  private static final RequestToken EARLY_TOKEN = new RequestToken(20, 10, 19);

  /** The catalog has applied a request that arrived a day after all others. */
  private static final ReadRequestFence.Reply OVERTAKEN_REPLY =
      new ReadRequestFence.Reply(Times.DAY, Times.DAY + 1, new RequestStamp(Times.DAY, Times.DAY));

  private final GroupClient groups =
      new GroupClient(
          new FakeTransport(),
          new ClusterConfig(
              ClusterConfig.FORMAT_VERSION,
              List.of(new ClusterConfig.Coordinator(new NodeId("leader"), LEADER)),
              1,
              1));
  private boolean isConnected = true;

  @Test
  void youngRequestKeepsItsEarlyToken() {
    assertThat(captureToken(openYoungFence())).isEqualTo(EARLY_TOKEN);
  }

  @Test
  void youngRequestEndsIfItsClientHasGone() {
    isConnected = false;

    assertThatThrownBy(this::openYoungFence).hasMessage("Disconnected");
  }

  @Test
  void oldRequestReadsTheStampsAgain() {
    assertThatThrownBy(() -> openFence(System.nanoTime() - Times.MINUTE))
        .hasMessageContaining("a later request has changed its target");
  }

  @Test
  void checkTimeAdvancesOnlyWhileTheClientIsConnected() {
    RequestFence fence = openYoungFence();

    fence.advanceCheckTime(30);
    fence.advanceCheckTime(25);
    isConnected = false;
    fence.advanceCheckTime(40);

    assertThat(captureToken(fence)).isEqualTo(new RequestToken(20, 30, 19));
  }

  /** The arrival is in the future, so that a slow machine cannot age the request. */
  private RequestFence openYoungFence() {
    return openFence(System.nanoTime() + Times.HOUR);
  }

  private RequestFence openFence(long arrivalNanos) {
    return RequestFence.openUnrecorded(
        groups, this::checkConnection, arrivalNanos, List.of("target"), EARLY_TOKEN);
  }

  private void checkConnection() {
    if (!isConnected) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "Disconnected");
    }
  }

  private static RequestToken captureToken(RequestFence fence) {
    var captured = new AtomicReference<RequestToken>();
    fence.sendCommand(token -> {
      captured.set(token);
      return new CatalogQuery.GetLogTime();
    });
    return captured.get();
  }

  private static final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // Each answer has its request's reply type.
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      Object reply =
          switch (request) {
            case GetLeadership _ ->
                new Leadership(List.of(GroupId.CATALOG), List.of(), Map.of(), List.of(), List.of());
            case ReadRequestFence _ -> OVERTAKEN_REPLY;
            default -> Times.DAY;
          };
      return CompletableFuture.completedFuture((R) reply);
    }

    @Override
    public void abandonCalls(Address address, Predicate<Request<?>> filter) {}

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }
  }
}
