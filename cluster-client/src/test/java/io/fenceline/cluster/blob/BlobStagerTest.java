package io.fenceline.cluster.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.ContentDigest;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.StagingReply;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStagerTest {
  private static final BlobId BLOB_ID = new BlobId(GroupId.CATALOG, "import", 1, 0);
  private static final byte[] CONTENT = {1};
  private static final ContentDigest DIGEST = ContentDigest.of(Payload.of(CONTENT));
  private static final ContentDigest OTHER_DIGEST = ContentDigest.of(Payload.of(new byte[] {2}));
  private static final ClusterSecret SECRET = new ClusterSecret(ClusterSecret.generateText());

  /** In the order in which the blob prefers them. */
  private static final List<NodeInfo> STORES =
      BlobPlacement.rankStores(
          BLOB_ID, IntStream.range(0, 4).mapToObj(BlobStagerTest::createStore).toList());

  /** Covers each observation of the store, before and after the other two have signed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void usesTheSubstituteWheneverAStoreTurnsUnresponsive(int responsiveAnswerCount) {
    var transport = new ScriptedTransport(STORES.get(2), new AtomicInteger(responsiveAnswerCount));

    assertThat(stageBlob(transport).receipts())
        .extracting(Receipt::storeId)
        .containsExactly(STORES.get(0).nodeId(), STORES.get(1).nodeId(), STORES.get(3).nodeId());
  }

  @Test
  void sendsToARestartedStoreWithoutWaitingForIt() {
    var transport = new HeldReceipt(STORES.get(1), new ArrayList<>());

    StagedBlob blob = stageBlob(transport, 3, store -> store.equals(STORES.get(1)) ? 2 : 600);

    assertThat(transport.eventNames).containsExactly("sent", "substitute signed");
    assertThat(blob.receipts())
        .extracting(Receipt::storeId)
        .containsExactly(STORES.get(0).nodeId(), STORES.get(2).nodeId(), STORES.get(3).nodeId());
  }

  @Test
  void usesNoSubstituteInANewCluster() {
    var transport = new SlowDisks(4, new DiskStall(0, 0), new DiskStall(0, 0));

    stageBlob(transport, 3, store -> store.equals(STORES.get(1)) ? 2 : 20);

    assertThat(transport.writtenStores).containsExactlyElementsOf(STORES.subList(0, 3));
  }

  @Test
  void waitsForABusyDiskThatMakesProgress() {
    assertWaitsForThirdStore(new SlowDisks(2, new DiskStall(0, 0), new DiskStall(0, 0)));
  }

  @Test
  void waitsWhenAllDisksAreSlow() {
    assertWaitsForThirdStore(
        new SlowDisks(1, new DiskStall(0, Times.HOUR), new DiskStall(Times.HOUR, Times.HOUR)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replacesAStoreThatReceivedOtherBytes(int storeIndex) {
    StagedBlob blob = stageBlob(new DamagedTransfer(STORES.get(storeIndex), OTHER_DIGEST));

    assertThat(blob.contentHash()).isEqualTo(ContentHash.of(CONTENT));
    assertThat(blob.receipts())
        .hasSize(3)
        .allMatch(receipt -> receipt.isValidFor(blob, SECRET))
        .noneMatch(receipt -> receipt.storeId().equals(STORES.get(storeIndex).nodeId()));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "3, 2"})
  void refusesAnotherHashWithTheSameChecksum(int copyCount, int storeIndex) {
    var digest = new ContentDigest(OTHER_DIGEST.contentHash(), DIGEST.checksum());

    assertThatThrownBy(
            () -> stageBlob(new DamagedTransfer(STORES.get(storeIndex), digest), copyCount))
        .hasMessageContaining("different hashes");
  }

  private static void assertWaitsForThirdStore(SlowDisks transport) {
    assertThat(stageBlob(transport).receipts()).hasSize(3);
    assertThat(transport.writtenStores).containsExactlyElementsOf(STORES.subList(0, 3));
  }

  private static StagedBlob stageBlob(Transport transport) {
    return stageBlob(transport, 3);
  }

  private static StagedBlob stageBlob(Transport transport, int copyCount) {
    return stageBlob(transport, copyCount, _ -> 600);
  }

  private static StagedBlob stageBlob(
      Transport transport, int copyCount, ToLongFunction<NodeInfo> getUptimeSeconds) {
    var stager =
        new BlobStager(
            transport,
            new StallDetector(transport),
            new StagingPolicy(copyCount, Math.min(2, copyCount), false),
            SECRET,
            new StageBlobs(
                List.of(BLOB_ID), List.of(Payload.of(CONTENT)), SpacePriority.BULK, Urgency.SHORT));
    return stager
        .stageBlobs(
            STORES.stream()
                .map(store ->
                    new NodeStatus(
                        store,
                        true,
                        false,
                        0,
                        Map.of(NodeContext.UPTIME_METRIC, getUptimeSeconds.applyAsLong(store))))
                .toList())
        .getFirst();
  }

  private static NodeInfo findStore(Address address) {
    return STORES.stream().filter(node -> node.address().equals(address)).findFirst().orElseThrow();
  }

  private static StagingReply signReceipts(NodeInfo store) {
    return signReceipts(store, DIGEST);
  }

  private static StagingReply signReceipts(NodeInfo store, ContentDigest digest) {
    return new StagingReply(
        List.of(
            Receipt.sign(
                SECRET,
                store.nodeId(),
                store.failureDomain(),
                1,
                BLOB_ID,
                digest.contentHash(),
                CONTENT.length)),
        List.of(digest),
        0);
  }

  private static NodeInfo createStore(int index) {
    return NodeInfo.create(
        new NodeId("store-" + index),
        NodeRole.STORE,
        new Address("localhost", 1 + index),
        "rack-" + index,
        Path.of("."));
  }

  /** Opens no socket. All stores sign at once, and {@code store} signs for {@code digest}. */
  private record DamagedTransfer(NodeInfo store, ContentDigest digest) implements Transport {
    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      return CompletableFuture.completedFuture(
          (R) signReceipts(findStore(address), address.equals(store.address()) ? digest : DIGEST));
    }

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }
  }

  /** Opens no socket. {@code heldStore} is responsive, but signs only once its disk is probed. */
  private record HeldReceipt(
      NodeInfo heldStore, List<String> eventNames, CompletableFuture<?> probe)
      implements Transport {
    HeldReceipt(NodeInfo heldStore, List<String> eventNames) {
      this(heldStore, eventNames, new CompletableFuture<>());
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      NodeInfo store = findStore(address);
      if (!(request instanceof StageBlobs)) {
        probe.complete(null);
        return CompletableFuture.completedFuture((R) new DiskStall(0, 0));
      }
      if (store.equals(heldStore)) {
        eventNames.add("sent");
        return probe.thenApply(_ -> (R) signReceipts(store));
      }
      if (store.equals(STORES.getLast())) {
        eventNames.add("substitute signed");
      }
      return CompletableFuture.completedFuture((R) signReceipts(store));
    }

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }
  }

  /** Opens no socket. All stores sign at once, except {@code silentStore}, which never answers. */
  private record ScriptedTransport(NodeInfo silentStore, AtomicInteger responsiveAnswerCount)
      implements Transport {
    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      if (address.equals(silentStore.address()) || !(request instanceof StageBlobs)) {
        return new CompletableFuture<>();
      }
      return CompletableFuture.completedFuture((R) signReceipts(findStore(address)));
    }

    @Override
    public boolean isResponsive(Address address) {
      return !address.equals(silentStore.address()) || responsiveAnswerCount.getAndDecrement() > 0;
    }
  }

  /**
   * Opens no socket, so no pause of the test makes a store unresponsive. The first {@code
   * promptCount} stores sign at once, and the others once the third has answered three probes.
   */
  private static final class SlowDisks implements Transport {
    final List<NodeInfo> writtenStores = new ArrayList<>();
    private final int promptCount;
    private final DiskStall promptStall;
    private final DiskStall lateStall;
    private final CompletableFuture<?> sync = new CompletableFuture<>();
    private int probeCount;

    SlowDisks(int promptCount, DiskStall promptStall, DiskStall lateStall) {
      this.promptCount = promptCount;
      this.promptStall = promptStall;
      this.lateStall = lateStall;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      NodeInfo store = findStore(address);
      boolean isPrompt = STORES.indexOf(store) < promptCount;
      if (request instanceof StageBlobs) {
        writtenStores.add(store);
        return (isPrompt ? CompletableFuture.completedFuture(null) : sync)
            .thenApply(_ -> (R) signReceipts(store));
      }
      if (store.equals(STORES.get(2)) && ++probeCount == 3) {
        sync.complete(null);
      }
      return CompletableFuture.completedFuture((R) (isPrompt ? promptStall : lateStall));
    }

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }
  }
}
