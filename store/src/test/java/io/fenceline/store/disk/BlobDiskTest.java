package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.GroupId;
import io.fenceline.rpc.transport.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobDiskTest {
  @TempDir Path directory;

  @Test
  void readsConcurrentWritesAfterRestart() throws IOException {
    try (BlobDisk disk = openDisk()) {
      IntStream.range(0, 400)
          .parallel()
          .forEach(index -> disk.writeBlob(createId(index / 2), createContent(index / 2, 1_000)));
      disk.writeBlob(createId(200), createContent(200, 2 << 20));
    }

    try (BlobDisk disk = openDisk()) {
      assertContents(disk, IntStream.range(0, 200));
      assertThat(disk.readVerifiedContent(createId(200))).contains(createContent(200, 2 << 20));
      assertThat(disk.getStoredByteCount()).isEqualTo(200 * 1_000 + (2 << 20));
      assertThat(PackFile.listPacks(directory)).hasSize(2);
    }
  }

  @Test
  void losesOnlyTheRecordsThatAreDamagedOrTruncated() throws IOException {
    writeBlobs(5);
    PackDamage.flipBit(directory, createContent(1, 1_000), -10);
    PackDamage.flipBit(directory, createContent(2, 1_000), 500);
    try (var channel =
        FileChannel.open(
            PackFile.listPacks(directory).getFirst().path(), StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - 1);
    }

    try (BlobDisk disk = openDisk()) {
      assertThat(disk.deleteIfCorrupt(createId(0))).isFalse();
      assertThat(disk.deleteIfCorrupt(createId(2))).isTrue();
      assertThat(disk.getBlobIds()).containsOnly(createId(0), createId(3));
      assertContents(disk, IntStream.of(0, 3));
    }
  }

  @Test
  void prefersTheRepairedCopyAfterRestart() throws IOException {
    writeBlobs(1);
    for (int repairCount = 0; repairCount < 6; repairCount++) {
      PackDamage.flipBit(directory, createContent(0, 1_000), 0);
      writeBlobs(1);

      try (BlobDisk disk = openDisk()) {
        assertContents(disk, IntStream.of(0));
      }
    }
  }

  @Test
  void reclaimsGarbageDuringWritesAndKeepsSurvivors() throws IOException {
    try (BlobDisk disk = openDisk()) {
      disk.writeBlob(createId(0), createContent(0, 1_000));
      Payload queuedRead = disk.findContent(createId(0)).orElseThrow();
      IntStream.range(1, 300)
          .parallel()
          .forEach(index -> {
            disk.writeBlob(createId(index), createContent(index, 1_000));
            if (index % 10 != 0) {
              disk.deleteBlob(createId(index));
              disk.reclaimSpace(0.2);
            }
          });
      disk.reclaimSpace(0);

      var output = new ByteArrayOutputStream();
      queuedRead.writeTo(output);
      assertThat(output.toByteArray()).isEqualTo(createContent(0, 1_000));
    }

    try (BlobDisk disk = openDisk()) {
      assertThat(disk.getStoredByteCount()).isEqualTo(30 * 1_000);
      assertContents(disk, IntStream.range(0, 30).map(index -> index * 10));
    }
  }

  @Test
  void refusesOtherContentUnderOneId() throws IOException {
    writeBlobs(1);
    try (BlobDisk disk = openDisk()) {
      assertThatThrownBy(() -> disk.writeBlob(createId(0), createContent(1, 1_000)))
          .hasMessageContaining("other content");
      assertContents(disk, IntStream.of(0));
    }
  }

  @Test
  void refusesWritesPastCapacityUntilSpaceIsReclaimed() throws IOException {
    writeBlobs(2);
    try (BlobDisk disk = BlobDisk.open(directory, 2_500)) {
      assertThatThrownBy(() -> disk.writeBlob(createId(2), createContent(2, 1_000)))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);

      disk.deleteBlob(createId(0));
      disk.reclaimSpace(0.1);
      disk.writeBlob(createId(2), createContent(2, 1_000));

      assertContents(disk, IntStream.of(1, 2));
    }
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    Files.createFile(directory.resolve("0123456789abcdef.pack2"));

    assertThatThrownBy(this::openDisk)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNSUPPORTED_FORMAT);
  }

  private BlobDisk openDisk() throws IOException {
    return BlobDisk.open(directory, Long.MAX_VALUE);
  }

  private void writeBlobs(int blobCount) throws IOException {
    try (BlobDisk disk = openDisk()) {
      IntStream.range(0, blobCount)
          .forEach(index -> disk.writeBlob(createId(index), createContent(index, 1_000)));
    }
  }

  private static void assertContents(BlobDisk disk, IntStream indexes) {
    indexes.forEach(index ->
        assertThat(disk.readVerifiedContent(createId(index)))
            .contains(createContent(index, 1_000)));
  }

  private static BlobId createId(int part) {
    return new BlobId(GroupId.CATALOG, "import", 1, part);
  }

  private static byte[] createContent(int seed, int byteCount) {
    byte[] content = new byte[byteCount];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }
}
