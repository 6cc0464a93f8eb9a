package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.rpc.blob.BlobClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobAvailabilityTest {
  @Test
  void reportsBlobAsLostOnlyIfEveryStoreAnswers(@TempDir Path directory) throws IOException {
    var blob =
        new BlobRef(
            new BlobId(GroupId.CATALOG, "import", 1, 0),
            ContentHash.ZERO,
            1,
            List.of(new NodeId("a"), new NodeId("b")));
    try (var fixture = new StoreFixture(directory)) {
      fixture.startStore("a", "a");
      fixture.startStore("b", "b");
      var client = new BlobClient(fixture.coordinator);
      assertThatThrownBy(() -> client.read(blob))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND);

      fixture.stopStore("b");

      assertThatThrownBy(() -> client.read(blob))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_UNAVAILABLE);
    }
  }
}
