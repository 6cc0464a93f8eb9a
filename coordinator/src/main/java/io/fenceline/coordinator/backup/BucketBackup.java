package io.fenceline.coordinator.backup;

import io.fenceline.core.Directories;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** A commit in a bucket. It downloads each database once, and applies the commit's logs to it. */
class BucketBackup extends CompleteBackup {
  /** The database of the {@link PackIndex}. The others have their groups' names. */
  static final String INDEX_DATABASE = "blobs";

  private static final int CONCURRENT_LOG_COUNT = 16;

  private final BackupObjects objects;
  private final BucketHead.Commit commit;
  private final Path directory;
  private boolean hasLogs;

  /** {@code directory} holds only this commit's downloads, which survive the process. */
  BucketBackup(
      BackupBucket bucket, BackupObjects objects, BucketHead.Commit commit, Path directory) {
    super(bucket, commit.summary());
    this.objects = objects;
    this.commit = commit;
    this.directory = directory;
  }

  CheckpointManifest readManifest() {
    return objects.readRecord(commit.manifestKey(), CheckpointManifest.class);
  }

  @Override
  Path fetchCheckpoint(GroupId groupId) {
    return fetchDatabase(groupId.toString());
  }

  @Override
  PackIndex openIndex(Path workDirectory) {
    return new PackIndex(
        new BucketPacks(objects, workDirectory), workDirectory, fetchDatabase(INDEX_DATABASE));
  }

  Path fetchDatabase(String database) {
    Path checkpoint = directory.resolve(database);
    if (!Files.exists(checkpoint)) {
      try {
        buildCheckpoint(database, checkpoint);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return checkpoint;
  }

  @Override
  public void close() {}

  private void buildCheckpoint(String database, Path checkpoint) throws IOException {
    Path logDirectory = fetchLogs();
    Path workDirectory = directory.resolve("work");
    Directories.deleteRecursively(workDirectory);
    readManifest().downloadCheckpoint(database, workDirectory.resolve("base"), objects);
    try (var store =
        new RecordingStore(workDirectory.resolve("state"), workDirectory.resolve("base"))) {
      for (long number = commit.firstLog(); number < commit.endLog(); number++) {
        store.applyChanges(Files.readAllBytes(getChangesFile(logDirectory, number, database)));
      }
      Futures.await(store.startCheckpoint(workDirectory.resolve("result")));
    }
    RaftDirectory.syncTree(workDirectory.resolve("result"));
    Files.move(workDirectory.resolve("result"), checkpoint);
    Directories.deleteRecursively(workDirectory);
  }

  /** These files are not synced, so only the process that has written them uses them. */
  private Path fetchLogs() throws IOException {
    Path logDirectory = directory.resolve("logs");
    if (!hasLogs || !Files.exists(logDirectory)) {
      Files.createDirectories(logDirectory);
      Iterator<BucketHead.RedoLog> logs =
          LongStream.range(commit.firstLog(), commit.endLog())
              .mapToObj(number -> BucketHead.Commit.formatLogKey(commit.logDirectory(), number))
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_LOG_COUNT,
                      key -> objects.readRecord(key, BucketHead.RedoLog.class)))
              .iterator();
      for (long number = commit.firstLog(); logs.hasNext(); number++) {
        for (Map.Entry<String, byte[]> changes : logs.next().changes().entrySet()) {
          Files.write(getChangesFile(logDirectory, number, changes.getKey()), changes.getValue());
        }
      }
      hasLogs = true;
    }
    return logDirectory;
  }

  private static Path getChangesFile(Path logDirectory, long number, String database) {
    return logDirectory.resolve(Path.of(number + "-" + database).getFileName());
  }
}
