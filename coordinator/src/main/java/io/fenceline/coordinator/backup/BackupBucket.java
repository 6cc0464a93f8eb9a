package io.fenceline.coordinator.backup;

import io.fenceline.cluster.blob.ConditionalWrites;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.cluster.blob.ObjectStorage.Revision;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A backup under a prefix of a bucket. A bucket has no locks, so each session first replaces the
 * {@link BucketHead}, after which no earlier session can commit. Not thread-safe.
 */
public final class BackupBucket extends BackupRepository {
  /** A follower that has not replaced the head for this long counts as ended. */
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(6);

  private final BackupObjects objects;
  private final Path workDirectory;
  private final BackupDirectory local;
  private final FileChannel lock;
  private final int maxLogCount;
  private final String writerId = UUID.randomUUID().toString();
  private boolean hasWritten;

  /** Owns {@code storage}, and locks {@code workDirectory} for its temporary files. */
  public BackupBucket(ObjectStorage storage, Path workDirectory) throws IOException {
    this(storage, workDirectory, BucketSession.DEFAULT_MAX_LOG_COUNT);
  }

  /** A follower uploads new checkpoints after {@code maxLogCount} rounds. */
  public BackupBucket(ObjectStorage storage, Path workDirectory, int maxLogCount)
      throws IOException {
    objects = new BackupObjects(storage);
    this.workDirectory = workDirectory;
    this.maxLogCount = maxLogCount;
    local = new BackupDirectory(workDirectory.resolve("backup"));
    Files.createDirectories(workDirectory);
    lock =
        BackupDirectory.tryLock(
                FileChannel.open(
                    workDirectory.resolve("lock"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE),
                /* isShared= */ false)
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.ALREADY_EXISTS,
                    "Another backup or restore with %s is running on this host"
                        .formatted(storage.formatUrl(""))));
    Directories.deleteRecursively(workDirectory.resolve("backup"));
  }

  @Override
  public BackupSummary readSummary() {
    return readCommit().summary();
  }

  @Override
  public CompleteBackup openForRestore(BooleanSupplier isUnfinished) throws IOException {
    Path directory = workDirectory.resolve("restore");
    if (!isUnfinished.getAsBoolean()) {
      Directories.deleteRecursively(directory);
    }
    // Leaves no marker under a prefix without a backup.
    readCommit();
    Files.createDirectories(directory);
    var marker =
        new ReaderMarker(
            objects.storage(), readOrCreateFile(workDirectory.resolve("reader"), () -> writerId));
    var commit =
        Codec.fromJson(
            readOrCreateFile(directory.resolve("commit.json"), () -> Codec.toJson(readCommit())),
            BucketHead.Commit.class);
    return new BucketBackup(this, objects, commit, directory) {
      @Override
      public void close() {
        marker.close();
        if (!isUnfinished.getAsBoolean()) {
          marker.deleteMarker();
          Directories.deleteRecursively(directory);
        }
      }
    };
  }

  @Override
  public void close() throws IOException {
    try (lock;
        var _ = objects.storage()) {
      Directories.deleteRecursively(workDirectory.resolve("backup"));
    }
  }

  @Override
  public String toString() {
    return objects.storage().formatUrl("");
  }

  @Override
  BackupDirectory getLocalDirectory() {
    return local;
  }

  @Override
  Closeable lockForWriting() {
    return () -> {};
  }

  @Override
  BackupSession startSession(Consumer<CompleteBackup> check) throws IOException {
    Revision revision = objects.findRevision(BucketHead.KEY).orElse(null);
    if (revision == null && objects.streamObjects("").findAny().isPresent()) {
      throw createForeignContentError();
    }
    BucketHead head =
        revision == null
            ? new BucketHead(BackupSummary.FORMAT_VERSION, writerId, 0, false, null)
            : BucketHead.parseHead(revision.text(), toString());
    if (revision != null && !head.writerId().equals(writerId)) {
      checkWriterHasEnded(head, revision);
    }
    Path downloadDirectory = local.getWorkDirectory().resolve("download");
    Directories.deleteRecursively(downloadDirectory);
    BucketBackup earlier =
        head.backup() == null
            ? null
            : new BucketBackup(this, objects, head.backup(), downloadDirectory);
    if (earlier != null) {
      check.accept(earlier);
    }
    var ownHead =
        new BucketHead(
            BackupSummary.FORMAT_VERSION, writerId, head.epoch() + 1, false, head.backup());
    Revision ownRevision = replaceHead(revision, ownHead);
    if (!hasWritten) {
      hasWritten = true;
      ConditionalWrites.checkConditions(objects.storage(), BucketHead.KEY, ownRevision.text());
    }
    try {
      return new BucketSession(this, objects, ownHead, ownRevision, earlier, maxLogCount);
    } finally {
      Directories.deleteRecursively(downloadDirectory);
    }
  }

  /** Fails with {@code ALREADY_EXISTS} if another process has replaced the head. */
  Revision replaceHead(@Nullable Revision expected, BucketHead head) {
    return objects
        .replaceRevision(BucketHead.KEY, expected, Codec.toJson(head))
        .orElseThrow(() ->
            findHead().filter(current -> current.writerId().equals(writerId)).isPresent()
                ? new FencelineException(
                    ErrorCode.UNAVAILABLE,
                    "The bucket has not confirmed the write of " + BucketHead.KEY)
                : createOtherWriterError());
  }

  /** Two followers under supervisors would otherwise supersede each other forever. */
  private void checkWriterHasEnded(BucketHead head, Revision revision) {
    if (hasWritten) {
      throw createOtherWriterError();
    }
    if (head.isFollowing()) {
      Duration age = objects.measureAge(revision.modifiedTime());
      Futures.sleep(age.isNegative() ? FOLLOWER_TIMEOUT : FOLLOWER_TIMEOUT.minus(age));
      if (!findHead().equals(Optional.of(head))) {
        throw createOtherWriterError();
      }
    }
  }

  private FencelineException createOtherWriterError() {
    return new FencelineException(
        ErrorCode.ALREADY_EXISTS,
        "Another 'cluster backup' writes to %s. End it, or use another prefix".formatted(this));
  }

  private Optional<BucketHead> findHead() {
    return objects
        .findRevision(BucketHead.KEY)
        .map(revision -> BucketHead.parseHead(revision.text(), toString()));
  }

  private BucketHead.Commit readCommit() {
    return findHead().map(BucketHead::backup).orElseThrow(this::createMissingBackupError);
  }

  private static String readOrCreateFile(Path file, Supplier<String> content) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.writeAtomically(file, content.get().getBytes(StandardCharsets.UTF_8));
    }
    return Files.readString(file);
  }
}
