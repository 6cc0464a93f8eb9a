package io.fenceline.store.disk;

import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.core.BlobId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties packs by moving their live blobs, to reclaim garbage and to bound the number of files.
 * Each call does a bounded amount of paced work, and a later one continues it.
 *
 * <p>Invariant: a pack is deleted only once it is sealed and holds no indexed record. Thread-safe.
 */
public final class PackRewriter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackRewriter.class);
  private static final long RECLAIM_STEP_BYTE_COUNT = 256 << 20;
  private static final long ARCHIVE_STEP_BYTE_COUNT = 16 << 20;
  private static final long DELETION_STEP_SECONDS = 8;
  private static final long COPY_BYTES_PER_SECOND = 64 << 20;

  private final BlobIndex index;
  private final PackDeleter deleter;
  private final FileStore fileStore;
  private final long capacityByteCount;
  private final LongSupplier freeByteCount;
  private final PackAppender survivorAppender;
  private final PackAppender archiveAppender;
  private final List<PackAppender> appenders = new ArrayList<>();
  private final RateLimiter copyLimiter = new RateLimiter(COPY_BYTES_PER_SECOND);
  private RateLimiter deletionLimiter =
      new RateLimiter(PackSelection.MIN_DELETION_BYTES_PER_SECOND);

  PackRewriter(
      PackDirectory directory,
      List<PackAppender> writers,
      long capacityByteCount,
      LongSupplier freeByteCount)
      throws IOException {
    this.capacityByteCount = capacityByteCount;
    this.freeByteCount = freeByteCount;
    index = directory.index();
    deleter = directory.deleter();
    fileStore = Files.getFileStore(directory.path());
    survivorAppender = new PackAppender(directory, BlobDisk.SHARED_PACK_BYTE_COUNT, false);
    archiveAppender = new PackAppender(directory, PackSelection.ARCHIVE_BYTE_COUNT, false);
    appenders.addAll(writers);
    appenders.addAll(List.of(survivorAppender, archiveAppender));
  }

  /** Deletes the packs that {@link PackSelection#selectGarbage} returns. */
  public synchronized void reclaimSpace(boolean isThorough) {
    List<PackUsage> allPacks = index.listPacks();
    long freeBytes = freeByteCount.getAsLong();
    boolean isShortOfSpace = PackSelection.countGarbageBytes(allPacks) > freeBytes;
    List<PackUsage> packs = PackSelection.selectGarbage(allPacks, isThorough || isShortOfSpace);
    long deletionRate = PackSelection.computeDeletionRate(packs, freeBytes);
    deletionLimiter = new RateLimiter(deletionRate);
    long copyBudget = RECLAIM_STEP_BYTE_COUNT;
    long deletionBudget = DELETION_STEP_SECONDS * deletionRate;
    for (PackUsage usage : packs) {
      if (copyBudget > 0 && deletionBudget > 0) {
        PackAppender target = PackSelection.isArchive(usage) ? archiveAppender : survivorAppender;
        copyBudget -= emptyPack(usage, target, copyBudget);
        deletionBudget -= usage.getByteCount();
      }
    }
  }

  /** Merges old packs whose blobs are all committed into archives, which are large packs. */
  public synchronized void archivePacks(Predicate<BlobId> isCommitted) {
    long remainingByteCount = ARCHIVE_STEP_BYTE_COUNT;
    for (PackUsage usage : PackSelection.selectForArchiving(index.listPacks(), capacityByteCount)) {
      if (remainingByteCount > 0
          && index.listRecords(usage.pack()).stream()
              .allMatch(record -> isCommitted.test(record.header().blobId()))) {
        remainingByteCount -= emptyPack(usage, archiveAppender, usage.getByteCount());
      }
    }
  }

  /** Seals every open pack. */
  @Override
  public synchronized void close() throws IOException {
    for (PackAppender appender : appenders) {
      appender.close();
    }
  }

  /** Returns the bytes moved. Stops early once they reach {@code maxByteCount}. */
  private long emptyPack(PackUsage usage, PackAppender target, long maxByteCount) {
    PackFile pack = usage.pack();
    try {
      for (PackAppender appender : appenders) {
        appender.sealPack(pack);
      }
      if (!index.isSealed(pack) || 2 * usage.liveByteCount() > fileStore.getUsableSpace()) {
        return 0;
      }
      long movedByteCount = 0;
      for (List<PackRecord> batch :
          BlobBatches.splitBlobs(index.listRecords(pack), record -> record.header().byteCount())) {
        if (movedByteCount >= maxByteCount) {
          return movedByteCount;
        }
        movedByteCount += moveSurvivors(pack, batch, target);
      }
      deleter.deletePack(pack, deletionLimiter);
      index.removePack(pack);
      return movedByteCount;
    } catch (IOException e) {
      LOGGER.warn("Cannot rewrite pack {}: {}", pack.path(), e.toString());
      return 0;
    }
  }

  private long moveSurvivors(PackFile pack, List<PackRecord> records, PackAppender target)
      throws IOException {
    long byteCount = records.stream().mapToLong(record -> record.header().byteCount()).sum();
    copyLimiter.acquirePermits(byteCount);
    try (FileChannel channel = pack.openForReading()) {
      // A header keeps its checksum, so corrupt content stays detectable.
      target.appendBlobs(
          records.stream()
              .map(record ->
                  new PackAppender.Entry(
                      record.header(), output -> record.copyContent(channel, output), record))
              .toList());
    }
    return byteCount;
  }
}
