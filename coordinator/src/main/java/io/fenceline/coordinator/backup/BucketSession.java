package io.fenceline.coordinator.backup;

import io.fenceline.cluster.blob.ObjectStorage.ListedObject;
import io.fenceline.cluster.blob.ObjectStorage.Revision;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to a bucket. A round uploads only its changes, as one redo log. New checkpoints are
 * uploaded beside the rounds, so that their size delays no commit.
 *
 * <p>Invariant: it deletes only objects of its own or an earlier epoch that its last commit does
 * not reference. A later session starts from that commit, or from a later one.
 */
final class BucketSession implements BackupSession {
  /** Ten minutes of rounds. */
  static final int DEFAULT_MAX_LOG_COUNT = 300;

  private static final Logger LOGGER = LoggerFactory.getLogger(BucketSession.class);
  private static final long MAX_LOG_BYTE_COUNT = 256 << 20;
  private static final String LOG_DIRECTORY = "logs/";
  private static final Pattern EPOCH_KEY = Pattern.compile("(?:state|logs)/(\\d{1,18})-.*");

  /** Uploaded checkpoints, which have the changes of all logs before {@code firstLog}. */
  private record Base(String manifestKey, CheckpointManifest manifest, long firstLog) {}

  private final BackupBucket bucket;
  private final BackupObjects objects;
  private final int maxLogCount;
  private final Path workDirectory;
  private final String logDirectory;
  private final BackupBlobs blobs;
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private BucketHead head;
  private Revision revision;

  /** That of the head's commit, whose tables new checkpoints share. */
  private CheckpointManifest manifest = CheckpointManifest.EMPTY;

  private @Nullable Base base;
  private @Nullable Future<Base> upload;
  private long nextLog;
  private long logByteCount;

  BucketSession(
      BackupBucket bucket,
      BackupObjects objects,
      BucketHead head,
      Revision revision,
      @Nullable BucketBackup earlier,
      int maxLogCount) {
    this.bucket = bucket;
    this.objects = objects;
    this.head = head;
    this.revision = revision;
    this.maxLogCount = maxLogCount;
    workDirectory = bucket.getLocalDirectory().getWorkDirectory();
    logDirectory = createKey(LOG_DIRECTORY) + "/";
    Path indexCheckpoint = null;
    if (earlier != null) {
      try {
        manifest = earlier.readManifest();
        indexCheckpoint = earlier.fetchDatabase(BucketBackup.INDEX_DATABASE);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.CORRUPT_DATA) {
          throw e;
        }
        LOGGER.warn("{}. The index is rebuilt from the packs", e.getMessage());
        manifest = CheckpointManifest.EMPTY;
      }
    }
    blobs =
        new BackupBlobs(
            new BucketPacks(objects, workDirectory.resolve("spool")),
            workDirectory,
            indexCheckpoint);
  }

  @Override
  public BackupBlobs getBlobs() {
    return blobs;
  }

  @Override
  public void verifyTables() {
    manifest = manifest.filterFiles(part -> CheckpointManifest.isIntact(part, objects));
  }

  @Override
  public void commitCheckpoints(BackupSummary summary) throws IOException {
    Map<String, Path> checkpoints =
        createCheckpoints(Map.of(BucketBackup.INDEX_DATABASE, blobs.getIndex().getStore()));
    BackupDirectory local = bucket.getLocalDirectory();
    for (GroupId groupId : GroupId.listGroupIds(summary.gateShardCount())) {
      checkpoints.put(groupId.toString(), local.getCheckpoint(summary.startTime(), groupId));
    }
    Base uploaded = uploadBase(checkpoints, manifest, 0);
    commitHead(summary, uploaded, /* isFollowing= */ false);
    local.commitSummary(summary);
    deleteUnusedObjects(uploaded);
  }

  @Override
  public boolean commitRound(BackupSummary summary, Map<GroupId, RecordingStore> stores)
      throws IOException {
    Map<String, RecordingStore> databases = new TreeMap<>();
    stores.forEach((groupId, store) -> databases.put(groupId.toString(), store));
    databases.put(BucketBackup.INDEX_DATABASE, blobs.getIndex().getStore());
    Map<String, byte[]> changes = new TreeMap<>();
    databases.forEach((name, store) -> changes.put(name, store.takeChanges()));
    logByteCount +=
        objects.putRecord(
            BucketHead.Commit.formatLogKey(logDirectory, nextLog), new BucketHead.RedoLog(changes));
    nextLog++;

    if (upload == null
        && (base == null
            || nextLog - base.firstLog() >= maxLogCount
            || logByteCount >= MAX_LOG_BYTE_COUNT)) {
      startUpload(databases);
    }
    if (upload != null && (upload.isDone() || (base == null && awaitFirstUpload(upload)))) {
      Base uploaded = Futures.await(upload);
      upload = null;
      commitHead(summary, uploaded, /* isFollowing= */ true);
      // The next upload queues behind this, so its objects are not listed.
      background.execute(() -> deleteUnusedObjects(uploaded));
    } else if (base != null) {
      commitHead(summary, base, /* isFollowing= */ true);
    }
    return base != null;
  }

  @Override
  public boolean hasReaders() {
    return ReaderMarker.hasReaders(objects);
  }

  @Override
  public void close() throws IOException {
    try (blobs;
        background) {
      background.shutdownNow();
    }
  }

  /** Spares a small backup the wait for the next round. */
  private static boolean awaitFirstUpload(Future<Base> upload) {
    for (int pollCount = 0; pollCount < 50 && !upload.isDone(); pollCount++) {
      Futures.sleep(Duration.ofMillis(20));
    }
    return upload.isDone();
  }

  private void startUpload(Map<String, RecordingStore> databases) throws IOException {
    Map<String, Path> checkpoints = createCheckpoints(databases);
    CheckpointManifest shared = manifest;
    long firstLog = nextLog;
    logByteCount = 0;
    upload = background.submit(() -> uploadBase(checkpoints, shared, firstLog));
  }

  private Map<String, Path> createCheckpoints(Map<String, RecordingStore> databases)
      throws IOException {
    Files.createDirectories(getUploadDirectory());
    Map<String, Path> checkpoints = new TreeMap<>();
    List<Future<?>> writes = new ArrayList<>();
    databases.forEach((name, store) -> {
      checkpoints.put(name, getUploadDirectory().resolve(name));
      writes.add(store.startCheckpoint(getUploadDirectory().resolve(name)));
    });
    writes.forEach(Futures::await);
    return checkpoints;
  }

  private Base uploadBase(Map<String, Path> checkpoints, CheckpointManifest shared, long firstLog) {
    Set<String> storedKeys =
        objects
            .streamObjects(CheckpointManifest.DIRECTORY)
            .map(ListedObject::key)
            .collect(Collectors.toSet());
    CheckpointManifest uploaded =
        shared
            .filterFiles(part -> storedKeys.contains(part.key()))
            .uploadCheckpoints(checkpoints, objects, () -> createKey(CheckpointManifest.DIRECTORY));
    String manifestKey = createKey(CheckpointManifest.DIRECTORY);
    objects.putRecord(manifestKey, uploaded);
    Directories.deleteRecursively(getUploadDirectory());
    return new Base(manifestKey, uploaded, firstLog);
  }

  private void commitHead(BackupSummary summary, Base newBase, boolean isFollowing) {
    var commit =
        new BucketHead.Commit(
            summary, newBase.manifestKey(), logDirectory, newBase.firstLog(), nextLog);
    revision =
        bucket.replaceHead(
            revision,
            new BucketHead(
                head.formatVersion(), head.writerId(), head.epoch(), isFollowing, commit));
    base = newBase;
    manifest = newBase.manifest();
  }

  /** What it leaves is deleted after the next upload of checkpoints. */
  private void deleteUnusedObjects(Base committed) {
    Set<String> usedKeys = new HashSet<>(Set.of(committed.manifestKey()));
    committed.manifest().streamParts().forEach(part -> usedKeys.add(part.key()));
    String firstLogKey = BucketHead.Commit.formatLogKey(logDirectory, committed.firstLog());
    try {
      if (!hasReaders()) {
        Stream.concat(
                objects.streamObjects(CheckpointManifest.DIRECTORY),
                objects.streamObjects(LOG_DIRECTORY))
            .map(ListedObject::key)
            .filter(key -> isOfThisOrEarlierEpoch(key) && !usedKeys.contains(key))
            .filter(key -> !key.startsWith(logDirectory) || key.compareTo(firstLogKey) < 0)
            .forEach(objects::deleteObject);
      }
    } catch (FencelineException e) {
      LOGGER.warn("The backup keeps unused objects: {}", e.getMessage());
    }
  }

  private boolean isOfThisOrEarlierEpoch(String key) {
    Matcher matcher = EPOCH_KEY.matcher(key);
    return matcher.matches() && Long.parseLong(matcher.group(1)) <= head.epoch();
  }

  private String createKey(String directory) {
    return directory + head.epoch() + "-" + UUID.randomUUID();
  }

  private Path getUploadDirectory() {
    return workDirectory.resolve("upload");
  }
}
