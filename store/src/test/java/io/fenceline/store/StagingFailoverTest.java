package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.ContentDigest;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import io.fenceline.protocol.blob.StoreProtocol.GetDiskStall;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.StagingReply;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A writer that waited for a stalled store, or for each deferred one, would exceed the timeout. */
@Timeout(45)
class StagingFailoverTest {
  private static final BlobId BLOB_ID = new BlobId(GroupId.CATALOG, "import", 1, 0);

  @TempDir Path directory;
  private final Map<NodeInfo, FakeStore> stores = new HashMap<>();
  private StoreFixture fixture;
  private BlobClient client;

  @BeforeEach
  void startCoordinator() {
    fixture = new StoreFixture(directory);
    client = new BlobClient(fixture.coordinator);
  }

  @AfterEach
  void stopNodes() throws IOException {
    stores.values().forEach(store -> store.context.close());
    fixture.close();
  }

  @Test
  void avoidsAStalledStoreUntilItsDiskRecovers() {
    FakeStore stalledStore = startStores(4, 4).getFirst();
    stalledStore.stallDisk(Times.HOUR);

    assertThat(stageBlob().receipts()).hasSize(3).noneMatch(stalledStore::hasSigned);
    assertThat(stageBlob().receipts()).hasSize(3);
    assertThat(stalledStore.writeCount).hasValue(1);

    stalledStore.resumeDisk();
    waitUntil(() -> stageBlob().receipts().stream().anyMatch(stalledStore::hasSigned));
  }

  @Test
  void sendsOnlySmallBlobsToAStalledStoreWithoutASubstitute() {
    FakeStore stalledStore = startStores(3, 3).getFirst();
    stalledStore.stallDisk(Times.HOUR);

    assertThat(stageBlob().receipts()).hasSize(2);
    assertThat(client.stage(BLOB_ID, new byte[1 << 20]).receipts()).hasSize(2);
    assertThat(stalledStore.writeCount).hasValue(1);
    waitUntil(() -> stageBlob().receipts().size() == 2 && stalledStore.writeCount.get() > 1);
  }

  @Test
  void detectsSeveralStalledStores() {
    startStores(4, 4).subList(0, 2).forEach(store -> store.stallDisk(Times.HOUR));

    assertThat(stageBlob().receipts()).hasSize(2);
  }

  @Test
  void findsASubstituteAmongManyStoresAndSkipsALostFailureDomain() {
    List<FakeStore> ranked = startStores(90, 3);
    List<FakeStore> lastDomain =
        ranked.stream()
            .filter(store -> store.context.getNodeInfo().failureDomain().equals("rack-2"))
            .toList();

    lastDomain.getFirst().context.close();
    assertThat(stageBlob().receipts()).hasSize(3);

    lastDomain.forEach(store -> store.context.close());
    for (int writeCount = 0; writeCount < 2; writeCount++) {
      assertThat(stageBlob().receipts()).hasSize(2);
    }
  }

  /** Returns the stores in the order in which the blob prefers them. */
  private List<FakeStore> startStores(int storeCount, int domainCount) {
    for (int index = 0; index < storeCount; index++) {
      NodeContext context =
          fixture.openContext(
              "store-%02d".formatted(index),
              NodeRole.STORE,
              "rack-" + index * domainCount / storeCount,
              directory);
      stores.put(context.getNodeInfo(), new FakeStore(context));
      fixture.registerStore(context);
      // A slow first handshake would make the writer suspect the store.
      fixture.coordinator.getTransport().call(context.getNodeInfo().address(), new GetDiskStall());
    }
    return BlobPlacement.rankStores(BLOB_ID, stores.keySet()).stream().map(stores::get).toList();
  }

  private StagedBlob stageBlob() {
    return client.stage(BLOB_ID, new byte[1]);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }

  /** Signs a receipt for each write once its scripted disk allows that. */
  private static final class FakeStore {
    final NodeContext context;
    final AtomicInteger writeCount = new AtomicInteger();

    volatile DiskStall stall = new DiskStall(0, 0);
    private volatile CompletableFuture<?> sync = CompletableFuture.completedFuture(null);

    FakeStore(NodeContext context) {
      this.context = context;
      context
          .getRouter()
          .registerAsync(
              StageBlobs.class,
              (request, _) -> {
                writeCount.incrementAndGet();
                return sync.thenApply(_ ->
                    new StagingReply(
                        List.of(signReceipt(request)),
                        List.of(ContentDigest.of(request.contents().getFirst())),
                        0));
              });
      context.getRouter().register(GetDiskStall.class, _ -> stall);
    }

    void stallDisk(long reportedNanos) {
      stall = new DiskStall(reportedNanos, reportedNanos);
      sync = new CompletableFuture<>();
    }

    void resumeDisk() {
      sync.complete(null);
      stall = new DiskStall(0, 0);
    }

    boolean hasSigned(Receipt receipt) {
      return receipt.storeId().equals(context.getNodeId());
    }

    private Receipt signReceipt(StageBlobs request) {
      return Receipt.sign(
          context.getCredentials().secret(),
          context.getNodeId(),
          context.getNodeInfo().failureDomain(),
          1,
          request.blobIds().getFirst(),
          ContentHash.of(request.contents().getFirst().getBytes()),
          request.byteCount());
    }
  }
}
