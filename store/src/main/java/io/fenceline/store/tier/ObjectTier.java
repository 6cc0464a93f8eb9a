package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.blob.ConditionalWrites;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A store's part in the object-store tier: it moves, reads and collects. Thread-safe. */
public final class ObjectTier implements AutoCloseable {
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(10);
  private static final Duration MAX_COLLECTION_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_CONCURRENT_MOVE_COUNT = 4;
  private static final int MAX_RECORD_INDEX_PERCENT = 5;
  private static final int MAX_RECORD_INDEX_COUNT = 100_000;

  private final NodeContext context;
  private final TierSettings settings;
  private final LocalCopies copies;
  private final Bucket bucket;
  private final KnownNamespaces namespaces;
  private final MoveScheduler scheduler;
  private final Mover mover;
  private final MovedBlobReader reader;
  private final BlobDisk disk;
  private final RecordIndexFiles recordIndexes;
  private final Semaphore movePermits = new Semaphore(MAX_CONCURRENT_MOVE_COUNT, true);
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private final Map<GroupId, BucketOwnership> ownerships = new HashMap<>();

  /** For each group whose moves are failing, the monotonic time of the first failure. */
  private final Map<GroupId, Long> firstFailureNanosByGroup = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  /** Contacts nothing, so a store starts while its bucket is down. */
  public ObjectTier(NodeContext context, TierSettings settings, BlobDisk disk, LocalCopies copies)
      throws IOException {
    this.context = context;
    this.settings = settings;
    this.copies = copies;
    bucket = new Bucket(settings, context.getMetrics());
    scheduler = new MoveScheduler(context, settings, disk, copies);
    namespaces = new KnownNamespaces(context.getDataDirectory().resolve("namespaces"));
    mover = new Mover(context, bucket, disk, copies, namespaces);
    reader = new MovedBlobReader(context, bucket);
    this.disk = disk;
    recordIndexes =
        new RecordIndexFiles(
            context.getDataDirectory().resolve("record-indexes"),
            () -> MAX_RECORD_INDEX_PERCENT * scheduler.getPercentByteCount(),
            MAX_RECORD_INDEX_COUNT);
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      ownerships.put(
          groupId,
          new BucketOwnership(context.getGroupClient(), groupId, bucket, mover::checkBucket));
    }
    context.getMetrics().registerGauge(TierMetrics.FAILING_SECONDS, this::getFailingSeconds);
    context
        .getMetrics()
        .registerGauge(
            "object_store_active_moves",
            () -> MAX_CONCURRENT_MOVE_COUNT - movePermits.availablePermits());
  }

  /** Fails with {@code INVALID_ARGUMENT} unless the bucket can be listed with these settings. */
  public static void checkAccess(TierSettings settings) {
    BucketCredentials.read(settings);
    try (var bucket = new Bucket(settings, new NodeMetrics())) {
      bucket.listKeys("", "");
    } catch (FencelineException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          e.getMessage()
              + ". Check that the bucket exists, and its endpoint, region and credentials");
    }
  }

  /** Fails with {@code INVALID_ARGUMENT} if the bucket accepts a write whose condition is false. */
  public static void checkConditionalWrites(TierSettings settings) {
    String key = "probe-" + UUID.randomUUID();
    try (var bucket = new Bucket(settings, new NodeMetrics())) {
      bucket.replaceRevision(key, null, key);
      try {
        ConditionalWrites.checkConditions(bucket, key, key);
      } finally {
        try {
          bucket.deleteObject(key);
        } catch (FencelineException _) {
          // Credentials need no right to delete, and this error must not replace the refusal.
        }
      }
    } catch (FencelineException e) {
      // A bucket that takes no write, as at its quota, must still serve a restored cluster.
      if (e.getErrorCode() == ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  public static ObjectStorage openBucket(TierSettings settings) {
    return new Bucket(settings, new NodeMetrics());
  }

  public void startTasks() {
    ownerships.forEach((groupId, ownership) -> {
      tasks.add(
          PeriodicTask.startOnPlatformThread(
              "move-" + groupId, MOVE_INTERVAL, () -> moveDueBlobs(groupId, ownership)));
      tasks.add(
          PeriodicTask.start(
              "collect-objects-" + groupId,
              settings.scaleDelay(MAX_COLLECTION_INTERVAL),
              new ObjectCollector(context, settings, groupId, bucket, copies, namespaces, ownership)
                  ::collectNextPages));
    });
  }

  /** Returns whether the group's owner marker is verified, or cannot be read. */
  public boolean isOwnerChecked(GroupId groupId) {
    return requireNonNull(ownerships.get(groupId)).isChecked();
  }

  public boolean hasKnownNamespace(GroupId groupId) {
    return !namespaces.listNamespaces(groupId).isEmpty();
  }

  public MovedBlobReader getReader() {
    return reader;
  }

  /** Precedes the deletion of a moved blob's copy. */
  public void keepRecordIndex(BlobId blobId) {
    if (blobId.groupId().isCatalog()) {
      recordIndexes.addIndex(blobId, () -> disk.getReader().readVerifiedContent(blobId));
    }
  }

  public Optional<byte[]> findRecordIndex(BlobId blobId) {
    return recordIndexes.findIndex(blobId);
  }

  /** Starts the wait of a committed blob for its move. */
  public void addBlob(BlobId blobId) {
    scheduler.addBlob(blobId);
  }

  public SettledPacks.Listener getPackListener() {
    return scheduler;
  }

  /**
   * Loads the oldest settled packs that are due, until about {@code blobCount} blobs await their
   * moves. Returns a test for those blobs, which must stay loaded.
   */
  public Predicate<BlobId> loadDuePacks(long blobCount) {
    return scheduler.loadDuePacks(blobCount);
  }

  public void removeBlob(BlobId blobId) {
    scheduler.removeBlob(blobId);
  }

  @Override
  public void close() {
    isClosed = true;
    tasks.forEach(PeriodicTask::close);
    mover.close();
    bucket.close();
  }

  private void moveDueBlobs(GroupId groupId, BucketOwnership ownership) {
    if (!ownership.isChecked()) {
      // Supersedes the images that were taken while the cluster was stopped.
      ownership.advanceToken();
    }
    if (!scheduler.hasDueBlobs(groupId)) {
      firstFailureNanosByGroup.remove(groupId);
      return;
    }
    if (firstFailureNanosByGroup.containsKey(groupId)) {
      Futures.sleep(Duration.ofSeconds(Math.min(getFailingSeconds() / 4, MAX_BACKOFF.toSeconds())));
    }
    boolean hasMoved = true;
    while (hasMoved && !isClosed) {
      movePermits.acquireUninterruptibly();
      try {
        hasMoved = moveNextObject(groupId, ownership);
      } finally {
        movePermits.release();
      }
    }
  }

  private boolean moveNextObject(GroupId groupId, BucketOwnership ownership) {
    List<BlobId> blobIds = scheduler.selectBlobs(groupId);
    if (blobIds.isEmpty()) {
      return false;
    }
    try {
      ownership.verifyOwner();
      mover.moveBlobs(groupId, blobIds);
      firstFailureNanosByGroup.remove(groupId);
      return true;
    } catch (FencelineException e) {
      firstFailureNanosByGroup.putIfAbsent(groupId, System.nanoTime());
      throw e;
    }
  }

  private long getFailingSeconds() {
    return Stream.concat(
            firstFailureNanosByGroup.values().stream(),
            ownerships.values().stream()
                .flatMap(ownership -> Stream.ofNullable(ownership.findSupersededNanos())))
        .mapToLong(startNanos -> 1 + (System.nanoTime() - startNanos) / Times.SECOND)
        .max()
        .orElse(0);
  }
}
