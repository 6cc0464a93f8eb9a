package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.store.disk.BlobDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryTest {
  @Test
  void deletesAnOrphanAtOnceAndARetiredBlobAfterADelay(@TempDir Path directory) throws IOException {
    var clock = new ManualTimeSource(new AtomicLong());
    var retiredId = new BlobId(GroupId.CATALOG, "import", 1, 0);
    var orphanId = new BlobId(GroupId.CATALOG, "import", 1, 1);
    try (BlobDisk disk = BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, clock)) {
      var inventory = new Inventory(disk, clock, _ -> {});
      for (BlobId blobId : List.of(retiredId, orphanId)) {
        Futures.await(inventory.addBlob(blobId, new byte[1], BlobDisk.WriteKind.STAGING));
      }
      inventory.applyVerdict(retiredId, Verdict.COMMITTED);
      clock.nowNanos().addAndGet(10 * Times.SECOND);
      assertThat(inventory.pollBlobsDueForRecheck(GroupId.CATALOG, 10)).containsExactly(retiredId);

      inventory.applyVerdict(retiredId, Verdict.DEAD);
      inventory.applyVerdict(orphanId, Verdict.DEAD);
      inventory.deleteRetiredBlobs(GroupId.CATALOG);
      assertThat(disk.getBlobIds()).containsExactly(retiredId);

      clock.nowNanos().addAndGet(20 * Times.SECOND);
      inventory.deleteRetiredBlobs(GroupId.CATALOG);
      assertThat(disk.getBlobIds()).isEmpty();
    }
  }
}
