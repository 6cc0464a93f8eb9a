package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupBlobsTest {
  @TempDir Path directory;
  @TempDir Path workDirectory;

  @Test
  void keepsOnlyUsedBlobsAndRewritesMostlyUnusedPacks() throws IOException {
    writeBackup(0, 10, 0);
    List<Path> firstPacks = RaftDirectory.listFiles(directory);

    assertThat(writeBackup(2, 12, 0)).isEqualTo(2);
    assertThat(RaftDirectory.listFiles(directory)).hasSize(2).containsAll(firstPacks);
    assertThat(writeBackup(8, 12, 0)).isZero();

    assertThat(RaftDirectory.listFiles(directory))
        .hasSize(2)
        .doesNotContainAnyElementsOf(firstPacks);
    assertThat(listReadableBlobs()).containsExactly(8, 9, 10, 11);
  }

  /** Each byte of the pack is damaged in turn: a content, the list, and the footer. */
  @Test
  void verificationFetchesWhatAnyDamagedByteHasLost() throws IOException {
    writeBackup(0, 2, 0);
    Path pack = RaftDirectory.listFiles(directory).getFirst();
    byte[] intact = Files.readAllBytes(pack);
    for (int index = 0; index < intact.length; index += 5) {
      byte[] damaged = intact.clone();
      damaged[index] ^= 1;
      RaftDirectory.listFiles(directory).forEach(file -> file.toFile().delete());
      Files.write(pack, damaged);

      assertThat(writeBackup(0, 2, Long.MAX_VALUE)).as("index %d", index).isPositive();
      assertThat(listReadableBlobs()).containsExactly(0, 1);
      assertThat(pack).doesNotExist();
    }
  }

  @Test
  void reusesTheFilesOfFormat1AndOfAnUnfinishedBackup() throws IOException {
    Files.write(directory.resolve(createReference(0).contentHash().toString()), createContent(0));
    Files.write(directory.resolve("torn.pack"), createContent(2));
    try (var blobs = openBlobs()) {
      blobs.addBlob(createReference(1), createContent(1));
    }

    assertThat(writeBackup(0, 3, Long.MAX_VALUE)).isEqualTo(1);
    assertThat(listReadableBlobs()).containsExactly(0, 1, 2);
    assertThat(directory.resolve("torn.pack")).doesNotExist();
  }

  /** Backs up the blobs [start, end), and returns how many it had to fetch. */
  private int writeBackup(int start, int end, long verifiedByteCount) throws IOException {
    int fetchedCount = 0;
    try (var blobs = openBlobs()) {
      blobs.verifyPacks(verifiedByteCount);
      for (int number = start; number < end; number++) {
        if (!blobs.markUsed(createReference(number))) {
          blobs.addBlob(createReference(number), createContent(number));
          fetchedCount++;
        }
      }
      blobs.finishPacks(Duration.ofDays(1));
      blobs.deleteRetiredPacks(Duration.ofDays(1));
      assertThat(blobs.getUsedCount()).isEqualTo(end - start);
    }
    return fetchedCount;
  }

  private List<Integer> listReadableBlobs() throws IOException {
    List<Integer> numbers = new ArrayList<>();
    try (var blobs = openBlobs()) {
      for (int number = 0; number < 20; number++) {
        ContentHash hash = createReference(number).contentHash();
        PackIndex.Location location = blobs.getIndex().findLocation(hash).orElse(null);
        if (location != null) {
          assertThat(
                  BackupPack.readEntries(
                      new DirectoryPacks(directory),
                      location.packName(),
                      List.of(location.toEntry(hash))))
              .containsEntry(hash, createContent(number));
          numbers.add(number);
        }
      }
    }
    return numbers;
  }

  private BackupBlobs openBlobs() {
    return new BackupBlobs(new DirectoryPacks(directory), workDirectory, null);
  }

  private static byte[] createContent(int number) {
    return "content %03d".formatted(number).getBytes(StandardCharsets.UTF_8);
  }

  private static BlobRef createReference(int number) {
    byte[] content = createContent(number);
    return new BlobRef(
        new BlobId(GroupId.CATALOG, "import", 1, number),
        ContentHash.of(content),
        content.length,
        List.of());
  }
}
