package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Directories;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  @TempDir private Path directory;
  @TempDir private Path workDirectory;

  @Test
  void interruptedRestoreContinuesFromItsOwnBackup() throws IOException {
    writeBackup(1);
    openBackup("interrupted", /* isUnfinished= */ true).close();
    writeBackup(2);
    writeBackup(3);

    try (CompleteBackup backup = openBackup("interrupted", true);
        PackIndex index = backup.openIndex(workDirectory)) {
      assertThat(backup.getSummary().startTime()).isEqualTo(1);
      assertThat(backup.fetchCheckpoint(GroupId.CATALOG).resolve("CURRENT")).hasContent("1");
      assertThat(index.findLocation(ContentHash.of("1"))).isPresent();
    }
    try (CompleteBackup backup = openBackup("other", false)) {
      assertThat(backup.getSummary().startTime()).isEqualTo(3);
    }
  }

  @Test
  void keepsNothingForFinishedOrExpiredRestore() throws IOException {
    writeBackup(1);
    List<Path> files = RaftDirectory.listFiles(directory);
    openBackup("finished", true).close();
    writeBackup(2);
    openBackup("expired", true).close();
    writeBackup(3);

    openBackup("finished", false).close();
    Files.setLastModifiedTime(directory.resolve("reader-2-expired"), FileTime.fromMillis(1));
    writeBackup(4);

    assertThat(RaftDirectory.listFiles(directory)).isEqualTo(files);
  }

  private CompleteBackup openBackup(String readerId, boolean isUnfinished) throws IOException {
    return new BackupDirectory(directory, readerId).openForRestore(() -> isUnfinished);
  }

  /** Its checkpoint and its only blob have {@code startTime} as their text. */
  private void writeBackup(long startTime) throws IOException {
    var backup = new BackupDirectory(directory);
    String text = Long.toString(startTime);
    try (var _ = backup.lockForWriting();
        BackupSession session = backup.startSession(_ -> {})) {
      Path checkpoint = Files.createDirectories(backup.getCheckpoint(startTime, GroupId.CATALOG));
      Files.writeString(checkpoint.resolve("CURRENT"), text);
      var blobId = new BlobId(GroupId.CATALOG, "test", startTime, 0);
      BackupBlobs blobs = session.getBlobs();
      blobs.addBlob(
          new BlobRef(blobId, ContentHash.of(text), text.length(), List.of()),
          text.getBytes(StandardCharsets.UTF_8));
      blobs.finishPacks(Duration.ofMinutes(1));
      session.commitCheckpoints(
          new BackupSummary(BackupSummary.FORMAT_VERSION, startTime, 0, 1, 1, null, null, 0));
      blobs.deleteRetiredPacks(Duration.ofMinutes(1));
    }
    Directories.deleteRecursively(backup.getWorkDirectory());
  }
}
