package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceGuardTest {
  @ParameterizedTest
  @CsvSource({"BULK, 36", "CONTINUOUS, 39", "FEED, 40"})
  void refusesOnlyNewBlobsWhileTheIndexIsFull(
      SpacePriority priority, int expectedCount, @TempDir Path directory) throws IOException {
    try (BlobDisk disk = BlobDisk.open(directory, 1 << 20, Runnable::run, TimeSource.SYSTEM)) {
      var inventory = new Inventory(disk, TimeSource.SYSTEM, _ -> {});
      var guard = new SpaceGuard(disk, inventory, 40);
      for (int part = 0; part < expectedCount; part++) {
        addBlob(guard, part, priority);
      }

      assertThatThrownBy(() -> addBlob(guard, expectedCount, priority))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL)
          .hasMessageContaining("-Xmx");

      addBlob(guard, 0, priority);
      inventory.deleteBlob(createId(0));
      addBlob(guard, expectedCount, priority);
      assertThat(disk.getLoadedBlobIds()).hasSize(expectedCount).contains(createId(expectedCount));
    }
  }

  @Test
  void refusesWritesWithTheRemedyUntilAbsentVoterIsRemoved(@TempDir Path directory)
      throws IOException {
    try (BlobDisk disk = BlobDisk.open(directory, 1 << 20, Runnable::run, TimeSource.SYSTEM)) {
      var inventory = new Inventory(disk, TimeSource.SYSTEM, _ -> {});
      var guard = new SpaceGuard(disk, inventory, 1);
      addBlob(guard, 0, SpacePriority.FEED);
      inventory.deleteDeadBlobs(GroupId.CATALOG, InventoryTest.createStatus(10, 0));
      inventory.applyVerdict(createId(0), Verdict.DEAD);

      assertThatThrownBy(() -> addBlob(guard, 1, SpacePriority.FEED))
          .hasMessageContaining("cluster remove");

      inventory.deleteDeadBlobs(GroupId.CATALOG, InventoryTest.createStatus(12, 12));
      addBlob(guard, 1, SpacePriority.FEED);
      assertThat(disk.getLoadedBlobIds()).containsExactly(createId(1));
    }
  }

  @Test
  void admitsOnlyAnEvictionToAFullStore(@TempDir Path directory) throws IOException {
    try (BlobDisk disk = BlobDisk.open(directory, 1 << 20, Runnable::run, TimeSource.SYSTEM)) {
      var guard = new SpaceGuard(disk, new Inventory(disk, TimeSource.SYSTEM, _ -> {}), 1);
      guard
          .addBlob(createId(0), Payload.of(new byte[1 << 20]), Urgency.LIVE, SpacePriority.FEED)
          .join();
      var hashesId = new BlobId(GroupId.ofGateShard(0), "eviction-0-abc", 2, 0);

      guard
          .addBlob(
              hashesId, Payload.of(new byte[500_000]), Urgency.BACKGROUND, SpacePriority.CONTINUOUS)
          .join();

      assertThatThrownBy(() -> addBlob(guard, 1, SpacePriority.FEED))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);
      assertThat(disk.getLoadedBlobIds()).containsExactlyInAnyOrder(createId(0), hashesId);
    }
  }

  private static void addBlob(SpaceGuard guard, int part, SpacePriority priority) {
    guard.addBlob(createId(part), Payload.of(new byte[1]), Urgency.BACKGROUND, priority).join();
  }

  private static BlobId createId(int part) {
    return new BlobId(GroupId.CATALOG, "import", 1, part);
  }
}
