package io.fenceline.worker.bars;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import io.fenceline.worker.bars.GetBlocks.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockOwnersTest {
  private static final long PLACEMENT_KEY = 7;
  private static final List<Payload> BLOCKS = List.of(Payload.of(new byte[1]));
  private static final List<NodeInfo> RANKED_WORKERS =
      Rendezvous.rankNodes(
          PLACEMENT_KEY, IntStream.range(0, 5).mapToObj(BlockOwnersTest::createWorker).toList());

  /** The owners that were asked to compute. */
  private final List<Integer> askedRanks = new ArrayList<>();

  private boolean isOnHost;
  private int cachingRank = -1;
  private int spareRank = -1;
  private IntToLongFunction uptimeSeconds = _ -> 0;
  private Duration lookupLatency = Duration.ZERO;
  private Predicate<GetBlocks> timesOut = _ -> false;

  @Test
  void waitsLongerOnlyForTheFirstReplyOfAnOwner() {
    lookupLatency = Duration.ofMillis(1_500);
    cachingRank = 0;
    BlockOwners owners = createOwners(4, _ -> new Reply(BLOCKS, 0));

    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    assertThat(askedRanks).isEmpty();

    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    assertThat(askedRanks).containsExactly(1);
  }

  @Test
  void slowRequesterThatSuspectsEveryOwnerStillAsksTheFirst() {
    lookupLatency = Duration.ofMinutes(1);

    assertThat(fetchBlocks(createOwners(4, _ -> new Reply(BLOCKS, 0)))).contains(BLOCKS);
    assertThat(askedRanks).containsExactly(0);
  }

  @Test
  void restartedOwnerFetchesItsBlocksFromItsSubstitute() {
    cachingRank = 1;

    assertThat(fetchBlocks(createFailingOwners(0, ErrorCode.TIMEOUT))).contains(BLOCKS);
    assertThat(askedRanks).isEmpty();
  }

  @Test
  void asksOnlyTheFirstOwnerOnItsHostAndGetsNoPayload() {
    isOnHost = true;
    cachingRank = 1;

    assertThat(fetchBlocks(createOwners(4, _ -> Reply.SHARED))).contains(List.of());
    assertThat(askedRanks).containsExactly(0);
  }

  @Test
  void givesUpOnASilentOwnerSoonerIfItSharesTheHostCache() {
    var definition = createDefinition();
    var remote = new GetBlocks(List.of(), KeyBucket.ALL, definition, 0, false, false, false);
    var onHost = new GetBlocks(List.of(), KeyBucket.ALL, definition, 0, false, false, true);

    assertThat(onHost.getSilenceTimeout())
        .isLessThanOrEqualTo(remote.getSilenceTimeout().dividedBy(4));
  }

  @Test
  void keepsAnOwnerOnItsHostThatIsNoLaterThanItRecentlyWas() {
    isOnHost = true;
    BlockOwners owners = createOwners(4, _ -> Reply.SHARED);
    fetchBlocks(owners);
    Duration usualDelay = Duration.ofMillis(300);
    timesOut =
        request ->
            usualDelay.compareTo(request.getSilenceTimeout()) > 0
                && !request.toleratesRecentDelays();

    assertThat(fetchBlocks(owners)).contains(List.of());
    assertThat(askedRanks).containsExactly(0, 0);
  }

  @Test
  void keepsAnOwnerOnItsHostWhoseFirstReplyIsSlow() {
    isOnHost = true;
    timesOut = request -> Duration.ofMillis(600).compareTo(request.getSilenceTimeout()) > 0;

    assertThat(fetchBlocks(createOwners(4, _ -> Reply.SHARED))).contains(List.of());
    assertThat(askedRanks).containsExactly(0);
  }

  @Test
  void spareOwnsNothing() {
    spareRank = 0;

    fetchBlocks(createOwners(4, _ -> new Reply(BLOCKS, 0)));

    assertThat(askedRanks).containsExactly(1);
  }

  @Test
  void workerThatJoinsOlderOnesOwnsNothingAtFirst() {
    BlockOwners owners = createOwners(4, _ -> new Reply(BLOCKS, 0));
    fetchBlocks(owners);
    uptimeSeconds = rank -> rank == 0 ? 29 : 600;
    fetchBlocks(createOwners(4, _ -> new Reply(BLOCKS, 0)));

    assertThat(askedRanks).containsExactly(0, 1);
  }

  @Test
  void asksTheNextOwnerAfterADamagedBlock() {
    List<Payload> damaged = List.of(Payload.of(new byte[] {1}));
    Reply intact = new Reply(BLOCKS, 0);
    BlockOwners owners =
        createOwners(
            4, rank -> rank == 0 ? new Reply(damaged, intact.checksums(), 0, false) : intact);

    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    assertThat(askedRanks).containsExactly(0, 1);
  }

  @Test
  void waitsForBusyOwnerThatMakesProgress() {
    BlockOwners owners =
        createOwners(
            4, _ -> new Reply(askedRanks.size() < 50 ? List.of() : BLOCKS, askedRanks.size() / 3));

    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    assertThat(askedRanks).containsOnly(0);
    assertThat(owners.getProgressCount()).isPositive();
  }

  @Test
  void replacesStalledOwnerWithTheNextAndThenSkipsIt() {
    BlockOwners owners = createOwners(4, rank -> new Reply(rank == 0 ? List.of() : BLOCKS, 0));
    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    askedRanks.clear();

    assertThat(fetchBlocks(owners)).contains(BLOCKS);
    assertThat(askedRanks).containsExactly(1);
  }

  @Test
  void computesLocallyWhenItIsTheNextOwner() {
    assertThat(fetchBlocks(createFailingOwners(1, ErrorCode.TIMEOUT))).isEmpty();
    assertThat(askedRanks).containsExactly(0);
  }

  @Test
  void reportsRetiredSegmentWithoutAskingAnotherOwner() {
    assertThatThrownBy(() -> fetchBlocks(createFailingOwners(4, ErrorCode.BLOB_NOT_FOUND)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND);
    assertThat(askedRanks).containsExactly(0);
  }

  private static Optional<List<Payload>> fetchBlocks(BlockOwners owners) {
    return owners.fetchBlocks(PLACEMENT_KEY, false, List.of(), KeyBucket.ALL, createDefinition());
  }

  private static GetBlocks.Definition createDefinition() {
    return new GetBlocks.Definition(
        new BlockRecipe.Bars(
            null, List.of(), new BarBlockGroup.Extent(0, 1, 1, KeyBucket.ALL, Map.of())),
        BlockPriority.BATCH);
  }

  private BlockOwners createFailingOwners(int localRank, ErrorCode errorCode) {
    return createOwners(
        localRank,
        _ -> {
          throw new FencelineException(errorCode, "injected");
        });
  }

  private BlockOwners createOwners(int localRank, IntFunction<Reply> replyByRank) {
    var transport =
        new Transport() {
          @Override
          @SuppressWarnings("unchecked")
          public <R> CompletableFuture<R> send(Address address, Request<R> request) {
            int rank = RANKED_WORKERS.stream().map(NodeInfo::address).toList().indexOf(address);
            if (((GetBlocks) request).definition() == null) {
              return lookupLatency.compareTo(request.getSilenceTimeout()) > 0
                  ? CompletableFuture.failedFuture(
                      new FencelineException(ErrorCode.TIMEOUT, "injected"))
                  : CompletableFuture.completedFuture(
                      (R) new Reply(rank == cachingRank ? BLOCKS : List.of(), 0));
            }
            askedRanks.add(rank);
            return timesOut.test((GetBlocks) request)
                ? CompletableFuture.failedFuture(
                    new FencelineException(ErrorCode.TIMEOUT, "injected"))
                : CompletableFuture.completedFuture((R) replyByRank.apply(rank));
          }

          @Override
          public boolean isResponsive(Address address) {
            return false;
          }
        };
    List<NodeStatus> workers =
        RANKED_WORKERS.stream()
            .map(node ->
                new NodeStatus(
                    node,
                    true,
                    false,
                    0,
                    Map.of(
                        "is_spare",
                        RANKED_WORKERS.indexOf(node) == spareRank ? 1L : 0L,
                        "uptime_seconds",
                        uptimeSeconds.applyAsLong(RANKED_WORKERS.indexOf(node)))))
            .toList();
    return new BlockOwners(RANKED_WORKERS.get(localRank), transport, () -> workers, _ -> isOnHost);
  }

  private static NodeInfo createWorker(int index) {
    return new NodeInfo(
        new NodeId("worker-" + index), NodeRole.WORKER, new Address("mock", index), "", "", 0, 0);
  }
}
