package io.fenceline.coordinator.backup;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A backup in a directory, which a file lock protects. */
public final class BackupDirectory extends BackupRepository {
  private final Path path;
  private final String readerId;
  private final DirectoryReaders readers;

  public BackupDirectory(Path path) {
    this(path, UUID.randomUUID().toString());
  }

  /** A restore continues an interrupted one that has the same {@code readerId}. */
  public BackupDirectory(Path path, String readerId) {
    this.path = path;
    this.readerId = readerId;
    readers = new DirectoryReaders(path);
  }

  @Override
  public BackupSummary readSummary() throws IOException {
    if (!Files.exists(getSummaryFile())) {
      throw createMissingBackupError();
    }
    BackupSummary summary = Codec.fromJson(Files.readString(getSummaryFile()), BackupSummary.class);
    BackupSummary.checkFormatVersion(summary.formatVersion(), toString());
    return summary;
  }

  /** Needs no write access. */
  @Override
  public CompleteBackup openForRestore(BooleanSupplier isUnfinished) throws IOException {
    Optional<Path> retained =
        readers.findRetainedBackup(readerId).filter(_ -> isUnfinished.getAsBoolean());
    BackupDirectory source = retained.map(BackupDirectory::new).orElse(this);
    Closeable lock = source.lockForReading();
    try {
      long startTime = source.readSummary().startTime();
      if (retained.isEmpty()) {
        readers.deleteMarkers(readerId);
      }
      readers.writeMarker(readerId, startTime);
      PeriodicTask renewals =
          PeriodicTask.start(
              "reader-marker",
              ReaderMarker.RENEWAL_INTERVAL,
              () -> readers.renewMarker(readerId, startTime));
      return source
      .new DirectoryBackup(() -> {
        try (lock) {
          renewals.close();
          if (!isUnfinished.getAsBoolean()) {
            readers.deleteMarkers(readerId);
          }
        }
      });
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public void close() {}

  @Override
  public String toString() {
    return path.toString();
  }

  @Override
  BackupDirectory getLocalDirectory() {
    return this;
  }

  @Override
  Closeable lockForWriting() throws IOException {
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.exists(getLockFile()) && !RaftDirectory.listFiles(path).isEmpty()) {
      throw createForeignContentError();
    }
    FileChannel channel =
        FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  @Override
  BackupSession startSession(Consumer<CompleteBackup> check) throws IOException {
    if (Files.exists(getSummaryFile())) {
      check.accept(new DirectoryBackup(() -> {}));
      readers.retainBackup(
          readSummary().startTime(),
          List.of(getSummaryFile(), getStateDirectory(), getBlobDirectory()),
          getWorkDirectory());
    }
    Files.createDirectories(getBlobDirectory());
    return new DirectorySession(
        new BackupBlobs(new DirectoryPacks(getBlobDirectory()), getWorkDirectory(), null));
  }

  /** Makes the checkpoints of the summary's start time the backup, and deletes the earlier ones. */
  void commitSummary(BackupSummary summary) throws IOException {
    DurableFiles.syncPath(getStateDirectory());
    DurableFiles.writeAtomically(
        getSummaryFile(), Codec.toJson(summary).getBytes(StandardCharsets.UTF_8));
    for (Path checkpoint : RaftDirectory.listFiles(getStateDirectory())) {
      if (!checkpoint.getFileName().toString().startsWith(summary.startTime() + "-")) {
        Directories.deleteRecursively(checkpoint);
      }
    }
    readers.deleteUnusedFiles();
  }

  Path getLockFile() {
    return path.resolve("backup.lock");
  }

  Path getWorkDirectory() {
    return path.resolve("work");
  }

  Path getSummaryFile() {
    return path.resolve("backup.json");
  }

  /** Returns a group's checkpoint in the complete backup, if there is one. */
  @Nullable Path findCompleteCheckpoint(GroupId groupId) throws IOException {
    return Files.exists(getSummaryFile())
        ? getCheckpoint(readSummary().startTime(), groupId)
        : null;
  }

  Path getCheckpoint(long startTime, GroupId groupId) {
    return getStateDirectory().resolve(startTime + "-" + groupId);
  }

  private Path getBlobDirectory() {
    return path.resolve("blobs");
  }

  private Path getStateDirectory() {
    return path.resolve("state");
  }

  private Closeable lockForReading() throws IOException {
    if (!Files.exists(getLockFile())) {
      // A writer refuses a backup without this file.
      return () -> {};
    }
    return tryLock(FileChannel.open(getLockFile()), /* isShared= */ true)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.INVALID_STATE,
                "The backup in %s is being written. Repeat the restore once 'cluster backup' has ended"
                    .formatted(path)));
  }

  /** Returns {@code channel} with a lock, or closes it. */
  static Optional<FileChannel> tryLock(FileChannel channel, boolean isShared) throws IOException {
    try {
      if (channel.tryLock(0, Long.MAX_VALUE, isShared) != null) {
        return Optional.of(channel);
      }
    } catch (OverlappingFileLockException _) {
      // This process has the lock.
    }
    channel.close();
    return Optional.empty();
  }

  private final class DirectoryBackup extends CompleteBackup {
    private final Closeable lock;

    DirectoryBackup(Closeable lock) throws IOException {
      super(BackupDirectory.this, readSummary());
      this.lock = lock;
    }

    @Override
    Path fetchCheckpoint(GroupId groupId) {
      return getCheckpoint(getSummary().startTime(), groupId);
    }

    @Override
    PackIndex openIndex(Path workDirectory) throws IOException {
      var index = new PackIndex(new DirectoryPacks(getBlobDirectory()), workDirectory, null);
      index.salvageLocations(index.reconcilePacks());
      return index;
    }

    @Override
    public void close() throws IOException {
      lock.close();
    }
  }

  /** Checkpoints share their tables through hard links, so each round takes new ones. */
  private final class DirectorySession implements BackupSession {
    private final BackupBlobs blobs;

    DirectorySession(BackupBlobs blobs) {
      this.blobs = blobs;
    }

    @Override
    public BackupBlobs getBlobs() {
      return blobs;
    }

    @Override
    public void commitCheckpoints(BackupSummary summary) throws IOException {
      commitSummary(summary);
    }

    @Override
    public boolean commitRound(BackupSummary summary, Map<GroupId, RecordingStore> stores)
        throws IOException {
      stores.entrySet().stream()
          .map(store ->
              store.getValue().startCheckpoint(getCheckpoint(summary.startTime(), store.getKey())))
          .toList()
          .forEach(Futures::await);
      commitSummary(summary);
      return true;
    }

    @Override
    public boolean hasReaders() {
      return false;
    }

    @Override
    public void close() throws IOException {
      blobs.close();
    }
  }
}
