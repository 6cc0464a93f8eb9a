package io.fenceline.cluster.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStagerTest {
  private static final BlobId BLOB_ID = new BlobId(GroupId.CATALOG, "import", 1, 0);
  private static final byte[] CONTENT = {1};
  private static final ClusterSecret SECRET = new ClusterSecret(ClusterSecret.generateText());

  /** Covers each observation of the store, before and after the other two have signed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void usesTheSubstituteWheneverAStoreTurnsUnresponsive(int responsiveAnswerCount) {
    List<NodeInfo> stores =
        BlobPlacement.rankStores(
            BLOB_ID, IntStream.range(0, 4).mapToObj(BlobStagerTest::createStore).toList());
    var transport =
        new ScriptedTransport(stores, stores.get(2), new AtomicInteger(responsiveAnswerCount));
    var stager =
        new BlobStager(
            transport,
            new StallDetector(transport),
            new StagingPolicy(3, 2, false),
            SECRET,
            new StageBlobs(List.of(BLOB_ID), List.of(Payload.of(CONTENT)), SpacePriority.BULK));

    StagedBlob blob =
        stager
            .stageBlobs(
                stores.stream()
                    .map(store -> new NodeStatus(store, true, false, 0, Map.of()))
                    .toList())
            .getFirst();

    assertThat(blob.receipts())
        .extracting(Receipt::storeId)
        .containsExactly(stores.get(0).nodeId(), stores.get(1).nodeId(), stores.get(3).nodeId());
  }

  private static NodeInfo createStore(int index) {
    return NodeInfo.create(
        new NodeId("store-" + index),
        NodeRole.STORE,
        new Address("localhost", 1 + index),
        "rack-" + index,
        Path.of("."));
  }

  /** Opens no socket. All stores sign at once, except {@code silentStore}, which never answers. */
  private record ScriptedTransport(
      List<NodeInfo> stores, NodeInfo silentStore, AtomicInteger responsiveAnswerCount)
      implements Transport {
    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      if (address.equals(silentStore.address()) || !(request instanceof StageBlobs)) {
        return new CompletableFuture<>();
      }
      NodeInfo store =
          stores.stream().filter(node -> node.address().equals(address)).findFirst().orElseThrow();
      return CompletableFuture.completedFuture(
          (R)
              List.of(
                  Receipt.sign(
                      SECRET,
                      store.nodeId(),
                      store.failureDomain(),
                      1,
                      BLOB_ID,
                      ContentHash.of(CONTENT),
                      CONTENT.length)));
    }

    @Override
    public boolean isResponsive(Address address) {
      return !address.equals(silentStore.address()) || responsiveAnswerCount.getAndDecrement() > 0;
    }
  }
}
