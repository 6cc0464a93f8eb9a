package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.StoreProtocol;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobAvailabilityTest {
  private static final BlobRef BLOB =
      new BlobRef(
          new BlobId(GroupId.CATALOG, "import", 1, 0),
          ContentHash.ZERO,
          1,
          List.of(new NodeId("a"), new NodeId("b")));

  @Test
  void reportsBlobAsLostOnlyIfEveryStoreAnswers(@TempDir Path directory) throws IOException {
    try (var fixture = new StoreFixture(directory)) {
      fixture.startStore("a", "a");
      fixture.startStore("b", "b");
      var client = new BlobClient(fixture.coordinator);
      assertThatThrownBy(() -> client.read(BLOB))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND);

      fixture.stopStore("b");

      assertThatThrownBy(() -> client.read(BLOB))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_UNAVAILABLE);
    }
  }

  @Test
  void reportsRetiredBlobWithoutTheAnswersOfOtherStores(@TempDir Path directory)
      throws IOException {
    try (var fixture = new StoreFixture(directory);
        NodeContext silentStore = fixture.openContext("c", NodeRole.STORE, "c", directory)) {
      silentStore
          .getRouter()
          .registerFamily(StoreProtocol.ReadBlob.class, (_, _) -> new CompletableFuture<>());
      fixture.registerStore(silentStore);
      fixture.startStore("a", "a");
      fixture.verdicts.put(BLOB.blobId(), Verdict.DEAD);

      assertThatThrownBy(() -> new BlobClient(fixture.coordinator).read(BLOB))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND)
          .hasMessageContaining("retired");
    }
  }
}
