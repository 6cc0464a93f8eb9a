package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.WatchLeadership;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class GroupClientTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);

  private record Locate(GroupId groupId, boolean isValid) implements GroupRequest<Address> {}

  private final List<Address> attempts = new ArrayList<>();
  private final GroupClient client =
      new GroupClient(
          new FakeTransport(),
          new ClusterConfig(
              ClusterConfig.FORMAT_VERSION,
              List.of(
                  new ClusterConfig.Coordinator(new NodeId("first"), FIRST),
                  new ClusterConfig.Coordinator(new NodeId("second"), SECOND)),
              1,
              1));
  private final Map<Address, CompletableFuture<List<GroupId>>> watches = new ConcurrentHashMap<>();
  private final Map<Request<?>, CompletableFuture<?>> unansweredCalls = new ConcurrentHashMap<>();
  private Address leader = FIRST;
  private boolean isFirstSilent;

  @Test
  void sendsAgainToNewLeaderAfterCachedOneRefuses() {
    sendRequest(true);
    leader = SECOND;

    assertThat(sendRequest(true)).isEqualTo(SECOND);
    assertThat(attempts).containsExactly(FIRST, FIRST, SECOND);
  }

  @Test
  void leavesSilentLeaderWhenItsSuccessorAnswersTheWatch() {
    client.watchCoordinators(List.of(FIRST, SECOND));
    sendRequest(true);
    isFirstSilent = true;
    CompletableFuture<Address> reply = client.send(new Locate(GroupId.CATALOG, true));
    watches.get(SECOND).complete(List.of(GroupId.ofGateShard(0)));
    assertThat(unansweredCalls.values()).singleElement().matches(call -> !call.isDone());

    leader = SECOND;
    watches.get(SECOND).complete(List.of(GroupId.ofGateShard(0), GroupId.CATALOG));

    assertThat(unansweredCalls.values()).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(Futures.await(reply)).isEqualTo(SECOND);
  }

  @Test
  void idleNodeWatchesNoCoordinator() {
    client.setIdleCheck(() -> true);
    client.watchCoordinators(List.of(FIRST, SECOND));
    assertThat(watches).isEmpty();

    client.setIdleCheck(() -> false);
    client.watchCoordinators(List.of(FIRST, SECOND));
    assertThat(watches).containsOnlyKeys(FIRST, SECOND);
  }

  @Test
  void doesNotRepeatRejectedRequest() {
    sendRequest(true);

    assertThatThrownBy(() -> sendRequest(false))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.STALE_FENCE_TOKEN);
    assertThat(attempts).containsExactly(FIRST, FIRST);
  }

  @Test
  void namesCoordinatorThatOthersWaitFor() {
    leader = new Address("third", 1);

    assertThatThrownBy(() -> client.call(new Locate(GroupId.CATALOG, true), Duration.ZERO))
        .hasMessageEndingWith("the quorum is waiting for the coordinator at third:1");
  }

  private Address sendRequest(boolean isValid) {
    return Futures.await(client.send(new Locate(GroupId.CATALOG, isValid)));
  }

  private final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // Each answer has its request's reply type.
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      var reply = new CompletableFuture<R>();
      if (request instanceof WatchLeadership) {
        watches.put(address, (CompletableFuture<List<GroupId>>) reply);
      } else if (isFirstSilent && address.equals(FIRST)) {
        unansweredCalls.put(request, reply);
      } else {
        return reply.completeAsync(() -> (R) answerRequest(address, request), Runnable::run);
      }
      return reply;
    }

    @Override
    public void abandonCalls(Address address, Predicate<Request<?>> filter) {
      unansweredCalls.forEach((request, reply) -> {
        if (address.equals(FIRST) && filter.test(request)) {
          reply.completeExceptionally(new FencelineException(ErrorCode.TIMEOUT, "Abandoned"));
        }
      });
    }

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }

    private Object answerRequest(Address address, Request<?> request) {
      boolean isLeader = address.equals(leader);
      if (request instanceof GetLeadership) {
        return new Leadership(
            isLeader ? List.of(GroupId.CATALOG) : List.of(),
            List.of(),
            Map.of(),
            isLeader ? List.of() : List.of(leader),
            List.of());
      }
      attempts.add(address);
      if (!isLeader || !((Locate) request).isValid()) {
        throw new FencelineException(
            isLeader ? ErrorCode.STALE_FENCE_TOKEN : ErrorCode.NOT_LEADER, "Refused by " + address);
      }
      return address;
    }
  }
}
