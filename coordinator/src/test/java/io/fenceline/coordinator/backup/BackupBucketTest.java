package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of round n references the blobs n and n + 1, and blob 0. */
class BackupBucketTest {
  private static final Duration NO_TIMEOUT = Duration.ofDays(1);

  private final MemoryStorage storage = new MemoryStorage();
  @TempDir private Path directory;
  private int directoryCount;

  @Test
  void restoresTheLastRoundAndDeletesWhatItNoLongerNeeds() throws IOException {
    try (var follower = new Follower()) {
      for (int round = 1; round <= 12; round++) {
        follower.commitRound(round);
        assertThat(verifyRestore()).isEqualTo(round);
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            follower.commitRound(12);
            return storage.listKeys("logs/").size() <= 4;
          });
    }

    assertThat(storage.listKeys("blobs/")).hasSizeLessThanOrEqualTo(3);
    assertThat(storage.listKeys("readers/")).isEmpty();
  }

  /** Each follower fails at a later write than the one before it. */
  @Test
  void keepsACompleteBackupWhereverAWriterEnds() throws IOException {
    var round = new AtomicInteger(1);
    try (var follower = new Follower()) {
      follower.commitRound(round.get());
    }
    for (int writeCount = 0; writeCount < 36; writeCount += 1 + writeCount / 16) {
      var remainingCount = new AtomicInteger(writeCount);
      int committedRound = verifyRestore();
      storage.setWriteListener(_ -> {
        if (remainingCount.getAndDecrement() <= 0) {
          throw new FencelineException(ErrorCode.CANCELLED, "The writer has ended");
        }
      });

      assertThatThrownBy(
              () -> {
                try (var follower = new Follower()) {
                  while (true) {
                    follower.commitRound(round.incrementAndGet());
                  }
                }
              })
          .hasMessageContaining("The writer has ended");

      storage.setWriteListener(_ -> {});
      assertThat(verifyRestore()).isBetween(committedRound, round.get());
    }
    assertThat(verifyRestore()).isGreaterThan(1);
  }

  /** The first writer is paused between its commit and its deletions. */
  @Test
  void supersededWriterCannotCommitAndDeletesNothingThatItsSuccessorUses() throws IOException {
    try (var first = new Follower()) {
      first.commitRound(1);
      first.commitState(5);
      try (var second = new Follower()) {
        second.commitState(1);

        assertThat(first.blobs.hasRetiredPacks()).isTrue();
        first.blobs.deleteRetiredPacks(NO_TIMEOUT);
        assertThatThrownBy(() -> first.commitRound(7))
            .hasMessageContaining("Another 'cluster backup'");
        assertThatThrownBy(() -> first.bucket.startSession(_ -> {}))
            .hasMessageContaining("Another 'cluster backup'");

        assertThat(verifyRestore()).isEqualTo(1);
      }
    }
  }

  @Test
  void unfinishedRestoreKeepsItsBackupForADay() throws IOException {
    Path restoreDirectory = createDirectory();
    try (var follower = new Follower()) {
      follower.commitRound(1);
      try (var bucket = new BackupBucket(storage, restoreDirectory)) {
        bucket.openForRestore(() -> true).close();
      }
      for (int round = 2; round <= 8; round++) {
        follower.commitRound(round);
      }

      assertThat(verifyRestore(restoreDirectory, true)).isEqualTo(1);

      int packCount = storage.listKeys("blobs/").size();
      storage.advanceTime(Duration.ofDays(1));
      follower.commitRound(8);
      assertThat(storage.listKeys("blobs/")).hasSizeLessThan(packCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"blobs/", "state/", "logs/"})
  void verifyingWriterReplacesCorruptObjects(String prefix) throws IOException {
    try (var follower = new Follower()) {
      follower.commitRound(1);
      follower.commitRound(2);
    }
    storage.listKeys(prefix).forEach(storage::corruptObject);
    assertThatThrownBy(this::verifyRestore)
        .isInstanceOfAny(FencelineException.class, AssertionError.class);

    try (var follower = new Follower()) {
      follower.blobs.verifyPacks(Long.MAX_VALUE);
      follower.session.verifyTables();
      follower.commitRound(2);
    }

    assertThat(verifyRestore()).isEqualTo(2);
  }

  @Test
  void refusesAPrefixWithOtherObjects() {
    storage.putObject("notes.txt", 0, InputStream::nullInputStream);

    assertThatThrownBy(() -> new Follower().close())
        .hasMessageContaining("neither empty nor a backup");
    assertThatThrownBy(this::verifyRestore).hasMessageContaining("no complete backup");
    assertThat(storage.listKeys("")).containsExactly("notes.txt");
  }

  private int verifyRestore() throws IOException {
    return verifyRestore(createDirectory(), false);
  }

  /** Checks the backup's state and blobs, and returns its round. */
  private int verifyRestore(Path workDirectory, boolean isUnfinished) throws IOException {
    try (var bucket = new BackupBucket(storage, workDirectory);
        CompleteBackup backup = bucket.openForRestore(() -> isUnfinished);
        PackIndex index = backup.openIndex(createDirectory())) {
      int round = (int) backup.getSummary().startTime();
      List<BlobRef> blobs =
          backup.readCheckpoint(
              GroupId.CATALOG,
              store -> new RecordStore(store).listPrefix(Key.of(1), BlobRef.class));
      assertThat(blobs)
          .isEqualTo(listNumbers(round).stream().map(BackupBucketTest::createReference).toList());
      for (BlobRef blob : blobs) {
        PackIndex.Location location = index.findLocation(blob.contentHash()).orElseThrow();
        assertThat(
                BackupPack.readEntries(
                    index.getStorage(),
                    location.packName(),
                    List.of(location.toEntry(blob.contentHash()))))
            .containsKey(blob.contentHash());
      }
      return round;
    }
  }

  private Path createDirectory() {
    return directory.resolve("work-" + directoryCount++);
  }

  private static List<Integer> listNumbers(int round) {
    return List.of(0, round, round + 1);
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

  /** Uploads new checkpoints after two rounds. */
  private final class Follower implements Closeable {
    final BackupBucket bucket = new BackupBucket(storage, createDirectory(), 2);
    final BackupSession session = bucket.startSession(_ -> {});
    final BackupBlobs blobs = session.getBlobs();
    private final RecordingStore store = new RecordingStore(createDirectory(), null);
    private List<Integer> numbers = List.of();

    Follower() throws IOException {}

    void commitRound(int round) throws IOException {
      commitState(round);
      if (!session.hasReaders()) {
        blobs.deleteRetiredPacks(NO_TIMEOUT);
      }
    }

    void commitState(int round) throws IOException {
      var records = new RecordStore(store);
      for (int number : numbers) {
        blobs.markUnused(createReference(number));
        records.delete(Key.of(1).add(number));
      }
      numbers = listNumbers(round);
      for (int number : numbers) {
        blobs.addBlob(createReference(number), createContent(number));
        records.put(Key.of(1).add(number), createReference(number));
      }
      var summary = new BackupSummary(BackupSummary.FORMAT_VERSION, round, 0, 3, 0, null, null, 0);
      do {
        blobs.finishPacks(NO_TIMEOUT);
      } while (!session.commitRound(summary, Map.of(GroupId.CATALOG, store)));
    }

    @Override
    public void close() throws IOException {
      try (bucket;
          store) {
        session.close();
      }
    }
  }
}
