package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Payload;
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
        Futures.await(inventory.addBlob(blobId, Payload.of(new byte[1]), Urgency.SHORT));
      }
      inventory.applyVerdict(retiredId, Verdict.COMMITTED);
      clock.nowNanos().addAndGet(10 * Times.SECOND);
      assertThat(inventory.pollBlobsDueForRecheck(GroupId.CATALOG, 10)).containsExactly(retiredId);

      inventory.applyVerdict(retiredId, Verdict.DEAD);
      inventory.applyVerdict(orphanId, Verdict.DEAD);
      inventory.deleteDeadBlobs(GroupId.CATALOG, createStatus(10, 10));
      assertThat(disk.getLoadedBlobIds()).containsExactly(retiredId);

      clock.nowNanos().addAndGet(20 * Times.SECOND);
      inventory.deleteDeadBlobs(GroupId.CATALOG, createStatus(10, 10));
      assertThat(disk.getLoadedBlobIds()).isEmpty();
    }
  }

  @Test
  void asksAboutACommittedBlobAtOnceOnRequest(@TempDir Path directory) throws IOException {
    var clock = new ManualTimeSource(new AtomicLong());
    try (BlobDisk disk = BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, clock)) {
      var inventory = new Inventory(disk, clock, _ -> {});
      var blobId = new BlobId(GroupId.CATALOG, "import", 1, 0);
      Futures.await(inventory.addBlob(blobId, Payload.of(new byte[1]), Urgency.SHORT));
      inventory.applyVerdict(blobId, Verdict.COMMITTED);

      inventory.scheduleRechecks(List.of(blobId, new BlobId(GroupId.CATALOG, "absent", 2, 0)));

      assertThat(inventory.pollBlobsDueForRecheck(GroupId.CATALOG, 10)).containsExactly(blobId);
    }
  }

  @Test
  void keepsDeadBlobUntilEveryVoterHasItsEntry(@TempDir Path directory) throws IOException {
    var clock = new ManualTimeSource(new AtomicLong());
    try (BlobDisk disk = BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, clock)) {
      Inventory inventory = createInventoryWithRetiredBlob(disk, clock);

      inventory.deleteDeadBlobs(GroupId.CATALOG, createStatus(10, 0));
      clock.nowNanos().addAndGet(Times.DAY);
      inventory.deleteDeadBlobs(GroupId.CATALOG, createStatus(50, 9));
      assertThat(disk.getLoadedBlobIds()).hasSize(1);

      inventory.deleteDeadBlobs(GroupId.CATALOG, createStatus(60, 10));
      assertThat(disk.getLoadedBlobIds()).isEmpty();
    }
  }

  @Test
  void asksAboutDeadBlobAgainAfterForcedRecovery(@TempDir Path directory) throws IOException {
    var clock = new ManualTimeSource(new AtomicLong());
    try (BlobDisk disk = BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, clock)) {
      Inventory inventory = createInventoryWithRetiredBlob(disk, clock);
      clock.nowNanos().addAndGet(Times.DAY);
      var history = new GroupHistory(List.of(1L), List.of(2L, 900L), List.of(900L));

      inventory.deleteDeadBlobs(
          GroupId.CATALOG, new GroupStatus(history, 1, 9, 20, 20, 0, List.of()));

      assertThat(inventory.getStagedBlobs(GroupId.CATALOG))
          .hasSize(1)
          .isEqualTo(disk.getLoadedBlobIds());
    }
  }

  private static Inventory createInventoryWithRetiredBlob(BlobDisk disk, ManualTimeSource clock) {
    var blobId = new BlobId(GroupId.CATALOG, "import", 1, 0);
    var inventory = new Inventory(disk, clock, _ -> {});
    Futures.await(inventory.addBlob(blobId, Payload.of(new byte[1]), Urgency.SHORT));
    inventory.applyVerdict(blobId, Verdict.COMMITTED);
    inventory.applyVerdict(blobId, Verdict.DEAD);
    return inventory;
  }

  static GroupStatus createStatus(long committedIndex, long replicatedIndex) {
    return new GroupStatus(
        new GroupHistory(List.of(1L), List.of(2L), List.of()),
        3,
        1,
        committedIndex,
        replicatedIndex,
        0,
        List.of());
  }
}
