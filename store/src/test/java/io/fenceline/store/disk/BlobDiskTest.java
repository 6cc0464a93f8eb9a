package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Urgency;
import io.fenceline.store.ManualTimeSource;
import io.fenceline.transport.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobDiskTest {
  private static final int LARGE_BYTE_COUNT = 1_500_001;

  @TempDir Path directory;
  private final AtomicLong nowNanos = new AtomicLong();
  private final TimeSource clock = new ManualTimeSource(nowNanos);

  @Test
  void readsConcurrentWritesAfterRestart() throws IOException {
    try (BlobDisk disk = openDisk()) {
      IntStream.range(0, 400)
          .parallel()
          .forEach(index -> writeBlob(disk, createId(index / 2), createContent(index / 2, 1_000)));
      writeBlob(disk, createId(200), createContent(200, 2 << 20));
    }

    try (BlobDisk disk = openDisk()) {
      assertContents(disk, IntStream.range(0, 200));
      assertThat(disk.getReader().readVerifiedContent(createId(200)))
          .contains(createContent(200, 2 << 20));
      assertThat(disk.getStoredByteCount()).isEqualTo(200 * 1_000 + (2 << 20));
      assertThat(PackFile.listPacks(directory)).hasSize(2);
    }
  }

  @Test
  void scanSkipsUnreadableSector() throws IOException {
    writeBlobs(12);
    PackFile pack = PackFile.listPacks(directory).getFirst();

    try (FileChannel channel = pack.openForReading()) {
      PackFile.Scan scan =
          pack.scanRecords(
              (buffer, position) -> {
                if (position < 4_096) {
                  throw new IOException("Input/output error");
                }
                return channel.read(buffer, position);
              },
              channel.size());

      assertThat(scan.isComplete()).isFalse();
      assertThat(scan.records()).isEqualTo(pack.scanRecords().records().subList(4, 12));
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
      assertThat(disk.getReader().detectDamage(createId(0))).isFalse();
      assertThat(disk.getReader().detectDamage(createId(2))).isTrue();
      assertThat(disk.getLoadedBlobIds()).containsOnly(createId(0), createId(3));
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
      writeBlob(disk, createId(0), createContent(0, 1_000));
      Payload queuedRead = disk.getReader().findContent(createId(0)).orElseThrow();
      IntStream.range(1, 300)
          .parallel()
          .forEach(index -> {
            writeBlob(disk, createId(index), createContent(index, 1_000));
            if (index % 10 != 0) {
              disk.deleteBlob(createId(index), true);
              disk.getRewriter().reclaimSpace(true);
            }
          });
      disk.getRewriter().reclaimSpace(true);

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
  void rewritesAPackForFewOrphansButNotForFewRetiredBlobs() throws IOException {
    writeBlobs(10);
    try (BlobDisk disk = openDisk()) {
      disk.deleteBlob(createId(0), false);
      disk.getRewriter().reclaimSpace(true);
      assertThat(disk.getStoredByteCount()).isEqualTo(10_000);

      disk.deleteBlob(createId(1), true);
      disk.getRewriter().reclaimSpace(true);
      assertThat(disk.getStoredByteCount()).isEqualTo(8_000);
      assertContents(disk, IntStream.range(2, 10));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void freesLargeBlobsInASharedPackWithoutCopyingTheOthers(int groupIndex) throws IOException {
    IntFunction<BlobId> ids = part -> new BlobId(new GroupId(groupIndex), "task", 1, part);
    try (BlobDisk disk = openDisk()) {
      for (int index = 0; index < 6; index++) {
        writeBlob(disk, ids.apply(index), createContent(index, LARGE_BYTE_COUNT));
      }
      List<PackFile> packs = PackFile.listPacks(directory);
      IntStream.of(0, 2, 3, 5).forEach(index -> disk.deleteBlob(ids.apply(index), true));
      disk.getRewriter().reclaimSpace(true);
      writeBlob(disk, ids.apply(6), createContent(6, LARGE_BYTE_COUNT));

      assertThat(PackFile.listPacks(directory)).hasSize(1).isEqualTo(packs);
      assertThat(disk.getStoredByteCount()).isEqualTo(3 * LARGE_BYTE_COUNT);
      assertThat(Arrays.copyOfRange(Files.readAllBytes(packs.getFirst().path()), 4_096, 1 << 20))
          .isEqualTo(new byte[(1 << 20) - 4_096]);
    }

    try (BlobDisk disk = openDisk()) {
      assertThat(disk.getLoadedBlobIds()).containsOnly(ids.apply(1), ids.apply(4), ids.apply(6));
      for (int index : new int[] {1, 4, 6}) {
        assertThat(disk.getReader().readVerifiedContent(ids.apply(index)))
            .contains(createContent(index, LARGE_BYTE_COUNT));
      }
    }
  }

  @Test
  void rewritesAPackWithAnotherHardLinkInsteadOfPunchingHoles() throws IOException {
    try (BlobDisk disk = openDisk()) {
      writeBlob(disk, createId(0), createContent(0, LARGE_BYTE_COUNT));
      writeBlob(disk, createId(1), createContent(1, LARGE_BYTE_COUNT));
      Path link =
          Files.createLink(
              directory.resolve("link"), PackFile.listPacks(directory).getFirst().path());
      byte[] expected = Files.readAllBytes(link);

      disk.deleteBlob(createId(0), true);
      disk.getRewriter().reclaimSpace(true);
      disk.getRewriter().reclaimSpace(true);

      assertThat(link).hasBinaryContent(expected);
      assertThat(disk.getStoredByteCount()).isEqualTo(LARGE_BYTE_COUNT);
      assertThat(disk.getReader().readVerifiedContent(createId(1)))
          .contains(createContent(1, LARGE_BYTE_COUNT));
    }
  }

  @Test
  void finishesAReadThatStartedBeforeItsBlobWasDeletedFromASharedPack() throws IOException {
    try (BlobDisk disk = openDisk()) {
      writeBlob(disk, createId(1), createContent(1, LARGE_BYTE_COUNT));
      assertReadSurvivesDeletion(disk);

      disk.getRewriter().reclaimSpace(true);
      assertThat(disk.getStoredByteCount()).isEqualTo(LARGE_BYTE_COUNT);
    }
  }

  @Test
  void finishesAReadThatStartedBeforeItsPackWasDeleted() throws IOException {
    try (BlobDisk disk = openDisk()) {
      assertReadSurvivesDeletion(disk);

      assertThat(PackFile.listPacks(directory)).isEmpty();
    }
  }

  @Test
  void refusesOtherContentUnderOneId() throws IOException {
    writeBlobs(1);
    try (BlobDisk disk = openDisk()) {
      assertThatThrownBy(() -> writeBlob(disk, createId(0), createContent(1, 1_000)))
          .hasMessageContaining("other content");
      assertContents(disk, IntStream.of(0));
    }
  }

  @Test
  void refusesWritesPastCapacityUntilSpaceIsReclaimed() throws IOException {
    writeBlobs(2);
    try (BlobDisk disk = BlobDisk.open(directory, 2_500, Runnable::run, clock)) {
      assertThatThrownBy(() -> writeBlob(disk, createId(2), createContent(2, 1_000)))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);

      disk.deleteBlob(createId(0), true);
      disk.getRewriter().reclaimSpace(true);
      writeBlob(disk, createId(2), createContent(2, 1_000));

      assertContents(disk, IntStream.of(1, 2));
    }
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    Files.createFile(directory.resolve("0123456789abcdef.pack2"));

    assertThatThrownBy(this::openDisk)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNSUPPORTED_FORMAT);
  }

  @Test
  void countsGarbageAsRetainedUntilItsPackIsWorthReclaiming() throws IOException {
    writeBlobs(10);
    try (BlobDisk disk = openDisk()) {
      IntStream.range(0, 4).forEach(index -> disk.deleteBlob(createId(index), false));
      assertThat(disk.countRetainedBytes()).isEqualTo(10_000);

      disk.deleteBlob(createId(4), false);
      assertThat(disk.countRetainedBytes()).isEqualTo(5_000);
    }
  }

  private static void assertReadSurvivesDeletion(BlobDisk disk) throws IOException {
    byte[] content = createContent(0, 3 << 20);
    writeBlob(disk, createId(0), content);
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            disk.deleteBlob(createId(0), true);
            disk.getRewriter().reclaimSpace(true);
            super.write(bytes, offset, length);
          }
        };

    disk.getReader().findContent(createId(0)).orElseThrow().writeTo(output);

    assertThat(output.toByteArray()).isEqualTo(content);
  }

  private BlobDisk openDisk() throws IOException {
    return BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, clock);
  }

  private void writeBlobs(int blobCount) throws IOException {
    try (BlobDisk disk = openDisk()) {
      IntStream.range(0, blobCount)
          .forEach(index -> writeBlob(disk, createId(index), createContent(index, 1_000)));
    }
  }

  private static void writeBlob(BlobDisk disk, BlobId blobId, byte[] content) {
    Futures.await(disk.writeBlob(blobId, Payload.of(content), Urgency.SHORT));
  }

  private static void assertContents(BlobDisk disk, IntStream indexes) {
    indexes.forEach(index ->
        assertThat(disk.getReader().readVerifiedContent(createId(index)))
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
