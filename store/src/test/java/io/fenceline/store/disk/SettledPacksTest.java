package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.store.ManualTimeSource;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts with three settled packs of ten blobs, of which the last has large ones. */
class SettledPacksTest {
  private static final int BLOB_COUNT = 30;
  private static final int FIRST_LARGE_PART = 20;

  @TempDir Path directory;
  private final AtomicLong nowNanos = new AtomicLong();
  private BlobDisk disk;

  @BeforeEach
  void settleAllPacks() throws IOException {
    disk = openDisk();
    for (int part = 0; part < BLOB_COUNT; part++) {
      writeBlob(part);
      if (part % 10 == 9) {
        restartDisk();
      }
    }
    settlePacks();
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void servesSettledBlobsAfterARestartWithoutLoadingThem() throws IOException {
    long storedByteCount = disk.getStoredByteCount();
    restartDisk();
    writeBlob(3);

    assertBlobs(IntStream.range(0, BLOB_COUNT));
    assertThat(disk.getLoadedBlobIds()).isEmpty();
    assertThat(disk.containsBlob(createId(BLOB_COUNT))).isFalse();
    assertThat(disk.getStoredByteCount()).isEqualTo(storedByteCount);
    assertThat(disk.getSettledPacks().getInitialFenceTokens())
        .containsEntry(GroupId.CATALOG, 19L)
        .containsEntry(new GroupId(1), 29L);
  }

  @Test
  void keepsAPackWithAnUncommittedBlobLoaded() {
    loadPacks();
    nowNanos.addAndGet(Times.MINUTE);

    disk.getSettledPacks().settlePacks(0, blobId -> blobId.part() != 4);

    assertThat(disk.getLoadedBlobIds()).hasSize(10).contains(createId(4));
  }

  @Test
  void forgetsDeletedBlobsAndReclaimsTheirSpace() throws IOException {
    IntStream.of(0, 10, 11, 12, 13, 14, 15, 25)
        .forEach(part -> disk.deleteBlob(createId(part), false));
    disk.getRewriter().reclaimSpace(true);
    settlePacks();
    long storedByteCount = disk.getStoredByteCount();
    restartDisk();

    assertBlobs(
        IntStream.range(1, BLOB_COUNT).filter(part -> (part < 10 || part > 15) && part != 25));
    assertThat(disk.getSettledPacks().getBlobCount()).isEqualTo(18);
    assertThat(disk.getStoredByteCount())
        .isEqualTo(storedByteCount)
        .isEqualTo(14 * 1_000 + 9L * RecordHeader.MIN_LARGE_BYTE_COUNT);
  }

  @Test
  void indexesNoHoleAfterACrashThatFollowsADeletion() throws IOException {
    disk.deleteBlob(createId(25), false);
    disk.getRewriter().reclaimSpace(true);
    restartDisk();

    assertBlobs(IntStream.range(0, BLOB_COUNT).filter(part -> part != 25));
  }

  @Test
  void doesNotSettleAPackThatLosesABlobWhileItsIndexIsWritten() throws IOException {
    loadPacks();
    nowNanos.addAndGet(Times.MINUTE);

    disk.getSettledPacks()
        .settlePacks(
            0,
            blobId -> {
              if (blobId.part() == 29) {
                disk.deleteBlob(createId(25), false);
              }
              return true;
            });
    disk.getRewriter().reclaimSpace(true);
    restartDisk();

    assertBlobs(IntStream.range(0, BLOB_COUNT).filter(part -> part != 25));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, 400, -1})
  void scansPacksWhoseIndexesAreDamaged(int offset) throws IOException {
    for (boolean restarts : new boolean[] {false, true}) {
      for (Path path : listIndexFiles()) {
        flipBit(path, offset);
      }
      if (restarts) {
        restartDisk();
      }

      assertBlobs(IntStream.range(0, BLOB_COUNT));
      assertThat(listAllBlobs()).containsAll(listIds(IntStream.range(0, BLOB_COUNT)));
      assertThat(disk.getSettledPacks().takeLostBlobCount()).isZero();
      settlePacks();
    }
  }

  @Test
  void reportsABlobWhoseIndexAndHeaderAreBothLost() throws IOException {
    PackDamage.flipBit(directory, createContent(4), -10);
    for (Path path : listIndexFiles()) {
      Files.delete(path);
    }

    assertBlobs(IntStream.range(0, BLOB_COUNT).filter(part -> part != 4));
    assertThat(disk.getSettledPacks().takeLostBlobCount()).isEqualTo(1);
  }

  @Test
  void keepsItsBlobsThroughFailedReads() throws IOException {
    Path pack = disk.getReader().requireRecord(createId(4)).pack().path();
    List<Path> files =
        List.of(pack, Path.of(pack.toString().replace(PackFile.EXTENSION, ".index1")));
    for (Path file : files) {
      Files.move(file, Path.of(file + ".hidden"));
      Files.createDirectory(file);
    }
    SettledPacks.Cursor cursor = disk.getSettledPacks().openCursor();

    assertThatThrownBy(() -> disk.getReader().findContent(createId(4)))
        .hasMessageContaining("Cannot read");
    assertThat(disk.getReader().getFingerprint(createId(4))).isEqualTo(FindBlobs.NO_COPY);
    assertThat(disk.getSettledPacks().takeLostBlobCount()).isEqualTo(10);
    assertThat(cursor.readBlobIds()).hasSize(10);
    assertThat(cursor.readBlobIds()).hasSize(10);
    assertThat(cursor.readBlobIds()).isEmpty();
    assertThat(cursor.countRemainingBlobs()).isEqualTo(10);

    for (Path file : files) {
      Files.delete(file);
      Files.move(Path.of(file + ".hidden"), file);
    }
    assertBlobs(IntStream.range(0, BLOB_COUNT));
    assertThat(cursor.readBlobIds()).isEqualTo(listIds(IntStream.range(0, 10)));
    assertThat(cursor.countRemainingBlobs()).isZero();
  }

  @Test
  void ignoresTheIndexOfATruncatedOrMissingPack() throws IOException {
    Path truncatedPack = disk.getReader().requireRecord(createId(0)).pack().path();
    try (var file = new RandomAccessFile(truncatedPack.toFile(), "rw")) {
      file.setLength(file.length() - 1);
    }
    Files.delete(disk.getReader().requireRecord(createId(10)).pack().path());
    restartDisk();

    assertBlobs(IntStream.range(0, BLOB_COUNT).filter(part -> part < 9 || part >= 20));
    assertThat(listIndexFiles()).hasSize(1);
  }

  @Test
  void replacesACorruptSettledCopy() throws IOException {
    PackDamage.flipBit(directory, createContent(4), 0);
    PackDamage.flipBit(directory, createContent(14), 0);

    assertThat(disk.getReader().detectDamage(createId(4))).isTrue();
    writeBlob(4);
    writeBlob(14);
    settlePacks();
    restartDisk();

    assertBlobs(IntStream.range(0, BLOB_COUNT));
  }

  @Test
  void listsBlobsThatAreLoadedAndMovedDuringAPass() {
    SettledPacks.Cursor cursor = disk.getSettledPacks().openCursor();
    IntStream.of(0, 1, 2, 3, 4, 5).forEach(part -> disk.deleteBlob(createId(part), false));
    disk.getRewriter().reclaimSpace(true);

    List<BlobId> blobIds = new ArrayList<>();
    while (cursor.countRemainingBlobs() > 0) {
      blobIds.addAll(cursor.readBlobIds());
    }

    assertThat(blobIds)
        .containsExactlyInAnyOrderElementsOf(listIds(IntStream.range(6, BLOB_COUNT)));
  }

  @Test
  void findsEveryBlobWhilePacksSettleAndLoad() {
    CompletableFuture<?> changes =
        CompletableFuture.runAsync(() -> {
          for (int round = 0; round < 40; round++) {
            loadPacks();
            settlePacks();
          }
        });

    for (int part = 0; !changes.isDone(); part = (part + 7) % BLOB_COUNT) {
      assertThat(disk.containsBlob(createId(part))).isTrue();
      assertThat(disk.getByteCount(createId(part))).isPositive();
    }
    changes.join();
  }

  private List<BlobId> listAllBlobs() {
    SettledPacks.Cursor cursor = disk.getSettledPacks().openCursor();
    List<BlobId> blobIds = new ArrayList<>(disk.getLoadedBlobIds());
    Stream.generate(cursor::readBlobIds).takeWhile(ids -> !ids.isEmpty()).forEach(blobIds::addAll);
    return blobIds;
  }

  private void assertBlobs(IntStream expectedParts) {
    List<BlobId> expected = listIds(expectedParts);
    for (BlobId blobId : listIds(IntStream.range(0, BLOB_COUNT))) {
      assertThat(disk.getReader().readVerifiedContent(blobId).orElse(null))
          .isEqualTo(expected.contains(blobId) ? createContent((int) blobId.part()) : null);
      assertThat(disk.containsBlob(blobId)).isEqualTo(expected.contains(blobId));
    }
    assertThat(disk.getBlobCount()).isEqualTo(expected.size());
  }

  private void loadPacks() {
    disk.getSettledPacks()
        .listPacks()
        .forEach(pack -> disk.getSettledPacks().loadPack(pack.number()));
  }

  private void settlePacks() {
    nowNanos.addAndGet(Times.MINUTE);
    disk.getSettledPacks().settlePacks(0, _ -> true);
  }

  private List<Path> listIndexFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().contains(".index")).toList();
    }
  }

  private static void flipBit(Path path, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[Math.floorMod(offset, bytes.length)] ^= 1;
    Files.write(path, bytes);
  }

  private void restartDisk() throws IOException {
    disk.close();
    disk = openDisk();
  }

  private BlobDisk openDisk() throws IOException {
    return BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, new ManualTimeSource(nowNanos));
  }

  private void writeBlob(int part) {
    Futures.await(disk.writeBlob(createId(part), Payload.of(createContent(part)), Urgency.SHORT));
  }

  private static List<BlobId> listIds(IntStream parts) {
    return parts.mapToObj(SettledPacksTest::createId).toList();
  }

  private static BlobId createId(int part) {
    return new BlobId(new GroupId(part < FIRST_LARGE_PART ? 0 : 1), "task", part, part);
  }

  private static byte[] createContent(int part) {
    byte[] content = new byte[part < FIRST_LARGE_PART ? 1_000 : RecordHeader.MIN_LARGE_BYTE_COUNT];
    new SplittableRandom(part).nextBytes(content);
    return content;
  }
}
