package io.fenceline.store.disk;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.disk.LinuxCalls;
import io.fenceline.core.disk.PacedDisk;
import io.fenceline.core.disk.PacedDisk.Caching;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * The blobs in one directory of pack files.
 *
 * <p>Deletions are not logged: a blob whose bytes still exist reappears after a restart, and its
 * group declares it dead again. Small blobs share their fsyncs. A large blob is written in paced
 * pieces, and its deletion leaves a hole in its pack and copies nothing. Thread-safe.
 */
public final class BlobDisk implements Closeable {
  static final long SHARED_PACK_BYTE_COUNT = 32 << 20;
  static final long LARGE_PACK_BYTE_COUNT = 1 << 30;

  /** A settled blob takes 21 to 43 bytes of heap, and a loaded one 455. */
  private static final int SETTLED_BLOBS_PER_LOADED_BLOB = 11;

  /** The large blobs of one urgency that are written at once. */
  private static final int MAX_LARGE_WRITE_COUNT = 8;

  /**
   * Left free for evictions, for rewriting packs, and for other nodes' logs on the same file
   * system.
   */
  private static final long RESERVED_BYTE_COUNT = 256 << 20;

  private interface Write {
    void appendBlobs() throws IOException;
  }

  private record LargeWrites(LargeBlobWriter writer, ExecutorService executor) {}

  private final PackDirectory directory;
  private final long capacityByteCount;
  private final Executor bulkExecutor;
  private final FileStore fileStore;
  private final BlobIndex index;
  private final SettledPacks settledPacks;
  private final StallTimer stallTimer;
  private final DiskProbe probe;
  private final PackReader reader;
  private final PackRewriter rewriter;
  private final ExecutorService queueExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("store-write-", 0).daemon().factory());
  private final WriteQueue foregroundQueue;

  /** Has its own packs and fsyncs, so that a repair delays no commit. */
  private final WriteQueue backgroundQueue;

  private final Map<Urgency, LargeWrites> largeWrites = new EnumMap<>(Urgency.class);
  private final PagePool pages = new PagePool(MemoryUse.RECENT_BLOBS.getLimit());
  private final Map<BlobId, CompletableFuture<Ack>> activeWrites = new ConcurrentHashMap<>();
  private volatile BiConsumer<Urgency, PhaseTimes> largeWriteListener = (_, _) -> {};

  private BlobDisk(
      PacedDisk disk, long capacityByteCount, Executor bulkExecutor, TimeSource timeSource)
      throws IOException {
    this.capacityByteCount = capacityByteCount;
    this.bulkExecutor = bulkExecutor;
    fileStore = Files.getFileStore(disk.getDirectory());
    boolean canPunchHoles = LinuxCalls.canPunchHoles(disk.getDirectory());
    index = new BlobIndex(timeSource, canPunchHoles);
    settledPacks = new SettledPacks(index);
    stallTimer = new StallTimer(timeSource);
    probe = new DiskProbe(disk.getDirectory(), timeSource, this::isFileSystemFull);
    directory = new PackDirectory(disk, index, settledPacks, stallTimer, new PackDeleter(disk));
    List<OpenPacks> writers = new ArrayList<>();
    foregroundQueue = createQueue(Urgency.LIVE, writers);
    backgroundQueue = createQueue(Urgency.BACKGROUND, writers);
    for (Urgency urgency : Urgency.values()) {
      // Without holes, only a pack of its own lets a blob be deleted without copying others.
      var writer =
          new LargeBlobWriter(directory, canPunchHoles ? LARGE_PACK_BYTE_COUNT : 0, urgency);
      writers.add(writer);
      largeWrites.put(
          urgency,
          new LargeWrites(
              writer,
              Executors.newFixedThreadPool(
                  MAX_LARGE_WRITE_COUNT,
                  Thread.ofPlatform().name("store-large-", 0).daemon().factory())));
    }
    reader = new PackReader(directory, pages);
    rewriter = new PackRewriter(directory, writers, this::getFreeByteCount);
  }

  /**
   * Opens or creates {@code directory}, and indexes the blobs in it.
   *
   * @param bulkExecutor compares a repeated blob with its stored copy
   */
  public static BlobDisk open(
      Path directory, long capacityByteCount, Executor bulkExecutor, TimeSource timeSource)
      throws IOException {
    DurableFiles.createDirectories(directory);
    return open(new PacedDisk(directory), capacityByteCount, bulkExecutor, timeSource);
  }

  static BlobDisk open(
      PacedDisk pacedDisk, long capacityByteCount, Executor bulkExecutor, TimeSource timeSource)
      throws IOException {
    Path directory = pacedDisk.getDirectory();
    var disk = new BlobDisk(pacedDisk, capacityByteCount, bulkExecutor, timeSource);
    PackIndexFile.deleteStrayFiles(directory);
    for (PackFile pack : disk.settledPacks.restorePacks(PackFile.listPacks(directory))) {
      disk.indexPack(pack);
    }
    DurableFiles.syncPath(directory);
    return disk;
  }

  /**
   * Completes once {@code content} is durable. Writing the same blob again changes nothing. Never
   * blocks, and neither may the future's callbacks.
   */
  public CompletableFuture<Ack> writeBlob(BlobId blobId, Payload content, Urgency urgency) {
    if (content.getByteCount() < RecordHeader.MIN_LARGE_BYTE_COUNT) {
      return writeEntry(PackAppender.Entry.of(blobId, content.getBytes()), urgency);
    }
    PagedContent paged = pages.retainContent(content);
    var header = new RecordHeader(blobId, paged.getByteCount(), paged.getChecksum());
    return writeEntry(new PackAppender.Entry(header, paged, null), urgency)
        .whenComplete((_, _) -> paged.releaseMemory());
  }

  /** Keeps a result that has just been written from {@code content} in memory, for its readers. */
  public void cacheBlob(BlobId blobId, Payload content) {
    if (content.getSource() instanceof PagedContent paged) {
      var header = new RecordHeader(blobId, paged.getByteCount(), paged.getChecksum());
      if (header.selectCaching() == Caching.DIRECT) {
        pages.cacheBlob(header, paged);
      }
    }
  }

  /** {@code listener} gets the times of each large blob's write. */
  public void setLargeWriteListener(BiConsumer<Urgency, PhaseTimes> listener) {
    largeWriteListener = listener;
  }

  /** Receives payloads so that {@link #writeBlob} need not copy them. */
  public Payload.Reader getPayloadReader() {
    return pages;
  }

  private CompletableFuture<Ack> writeEntry(PackAppender.Entry entry, Urgency urgency) {
    BlobId blobId = entry.header().blobId();
    var ownWrite = new CompletableFuture<Ack>();
    CompletableFuture<Ack> previousWrite = activeWrites.put(blobId, ownWrite);
    return Objects.requireNonNullElseGet(
            previousWrite, () -> CompletableFuture.completedFuture(Ack.INSTANCE))
        .thenCompose(_ -> checkForEqualCopy(entry))
        .thenCompose(isStored ->
            isStored ? CompletableFuture.completedFuture(Ack.INSTANCE) : startWrite(entry, urgency))
        .whenComplete((_, _) -> {
          activeWrites.remove(blobId, ownWrite);
          ownWrite.complete(Ack.INSTANCE);
        });
  }

  /**
   * Deletes the blob. The {@link #getRewriter rewriter} frees its bytes.
   *
   * @param isOrphan whether it was never committed, so that its bytes must be freed soon
   */
  public void deleteBlob(BlobId blobId, boolean isOrphan) {
    settledPacks.changeBlob(blobId, () -> index.removeBlob(blobId, isOrphan));
  }

  public PackReader getReader() {
    return reader;
  }

  public PackRewriter getRewriter() {
    return rewriter;
  }

  public SettledPacks getSettledPacks() {
    return settledPacks;
  }

  /** Returns a live view of the ids of the blobs that are not settled. */
  public Set<BlobId> getLoadedBlobIds() {
    return index.getBlobIds();
  }

  /** Reads no file. */
  public boolean containsBlob(BlobId blobId) {
    return settledPacks.containsBlob(blobId);
  }

  public int getBlobCount() {
    return index.getBlobIds().size() + settledPacks.getBlobCount();
  }

  /** Returns the number of loaded blobs that would take as much heap as all the stored ones. */
  public int getIndexWeight() {
    return index.getBlobIds().size() + settledPacks.getBlobCount() / SETTLED_BLOBS_PER_LOADED_BLOB;
  }

  /** Returns the blob's size, or 0 if it is absent. */
  public int getByteCount(BlobId blobId) {
    PackRecord record = settledPacks.findRecord(blobId);
    return record == null ? 0 : record.header().byteCount();
  }

  /** Returns the content bytes on disk, including garbage that is not yet reclaimed. */
  public long getStoredByteCount() {
    return index.getStoredByteCount();
  }

  /** Returns the stored bytes without the garbage that is about to be reclaimed. */
  public long countRetainedBytes() {
    List<PackUsage> packs = index.listPacks();
    return packs.stream().mapToLong(PackUsage::getByteCount).sum()
        - PackSelection.countGarbageBytes(PackSelection.selectGarbage(packs, true));
  }

  /** Returns the loaded blobs by the wall time at which their packs were last written. */
  public SortedMap<Long, List<BlobId>> listBlobsByWriteTime() throws IOException {
    SortedMap<Long, List<BlobId>> blobIds = new TreeMap<>();
    for (PackUsage usage : index.listPacks()) {
      long writeTime = Times.toNanos(Files.getLastModifiedTime(usage.pack().path()).toInstant());
      for (PackRecord record : index.listRecords(usage.pack())) {
        blobIds.computeIfAbsent(writeTime, _ -> new ArrayList<>()).add(record.header().blobId());
      }
    }
    return blobIds;
  }

  public DiskProbe getProbe() {
    return probe;
  }

  /** Returns how long writes have been in progress, or have failed, without any completing. */
  public DiskStall measureStall() {
    DiskStall stall = stallTimer.measureStall();
    long failureNanos = probe.getFailureNanos();
    return new DiskStall(
        Math.max(stall.currentNanos(), failureNanos), Math.max(stall.recentNanos(), failureNanos));
  }

  /** Returns the bytes appended to packs at {@code urgency} since this process started. */
  public long getWrittenByteCount(Urgency urgency) {
    return directory.disk().getWrittenByteCount(urgency);
  }

  public int getFileCount() {
    return index.getPackCount();
  }

  public long getFreeByteCount() {
    return Math.max(0, computeBalance());
  }

  /** An eviction must write before it frees space, so it may exceed {@link #getFreeByteCount}. */
  public long getEvictionByteCount() {
    return Math.max(0, computeBalance() + RESERVED_BYTE_COUNT / 2);
  }

  private long computeBalance() {
    try {
      return Math.min(
          capacityByteCount - getStoredByteCount(),
          fileStore.getUsableSpace() - RESERVED_BYTE_COUNT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    queueExecutor.close();
    largeWrites.values().forEach(writes -> writes.executor().close());
    rewriter.close();
  }

  private boolean isFileSystemFull() {
    try {
      return fileStore.getUsableSpace() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  private void indexPack(PackFile pack) throws IOException {
    // A killed process can leave complete records that exist only in the page cache.
    DurableFiles.syncPath(pack.path());
    PackFile.Scan scan = pack.scanRecords();
    for (PackRecord record : scan.records()) {
      PackRecord duplicate = settledPacks.findRecord(record.header().blobId());
      if (duplicate == null || record.isIntact(directory.disk())) {
        settledPacks.putRecord(record, null);
      } else {
        index.addGarbage(record);
      }
    }
    // Only sealed packs are deleted, and the next start may read the records that this one missed.
    if (scan.isComplete()) {
      index.sealPack(pack);
    }
  }

  private CompletableFuture<Ack> startWrite(PackAppender.Entry entry, Urgency urgency) {
    RecordHeader.checkBlobId(entry.header().blobId());
    if (!entry.header().isLarge()) {
      return (urgency == Urgency.BACKGROUND ? backgroundQueue : foregroundQueue).submitEntry(entry);
    }
    LargeWrites writes = requireNonNull(largeWrites.get(urgency));
    long arrivalNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(
        () -> {
          var queueTime = new PhaseTimes(Map.of(Phase.QUEUE, System.nanoTime() - arrivalNanos));
          try (var _ = Trace.start();
              var _ = Trace.enterPhase(Phase.FSYNC)) {
            runWrite(List.of(entry), () -> writes.writer().appendBlob(entry));
            largeWriteListener.accept(urgency, queueTime.addTimes(Trace.readTimes()));
          }
          return Ack.INSTANCE;
        },
        writes.executor());
  }

  private WriteQueue createQueue(Urgency urgency, List<OpenPacks> writers) {
    var appender = new PackAppender(directory, SHARED_PACK_BYTE_COUNT, Caching.PAGE_CACHE, urgency);
    writers.add(appender);
    return new WriteQueue(
        queueExecutor, entries -> runWrite(entries, () -> appender.appendBlobs(entries)));
  }

  private void runWrite(List<PackAppender.Entry> entries, Write write) {
    long byteCount =
        entries.stream()
            .filter(entry -> !entry.header().blobId().isOfEviction())
            .mapToLong(entry -> entry.header().byteCount())
            .sum();
    checkFreeSpace(byteCount);
    try (var _ = stallTimer.startOperation(0)) {
      write.appendBlobs();
    } catch (IOException e) {
      checkFreeSpace(byteCount);
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot write to %s: %s".formatted(directory.getPath(), e), e);
    }
  }

  private CompletableFuture<Boolean> checkForEqualCopy(PackAppender.Entry entry) {
    return !containsBlob(entry.header().blobId())
        ? CompletableFuture.completedFuture(false)
        : CompletableFuture.supplyAsync(() -> hasEqualCopy(entry), bulkExecutor);
  }

  private boolean hasEqualCopy(PackAppender.Entry entry) {
    BlobId blobId = entry.header().blobId();
    Optional<byte[]> existing = reader.readVerifiedContent(blobId);
    if (existing.isPresent() && !Arrays.equals(existing.get(), entry.copyContent())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE, "Blob %s already exists with other content".formatted(blobId));
    }
    return existing.isPresent();
  }

  private void checkFreeSpace(long byteCount) {
    long freeByteCount = getFreeByteCount();
    if (byteCount > freeByteCount) {
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The disk is full: the write has %d bytes and %d are free"
              .formatted(byteCount, freeByteCount));
    }
  }
}
