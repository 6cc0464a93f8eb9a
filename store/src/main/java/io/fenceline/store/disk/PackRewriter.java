package io.fenceline.store.disk;

import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk.Caching;
import io.fenceline.store.disk.BlobIndex.DeletedRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims garbage: it punches holes for large blobs, and empties other packs by moving their live
 * blobs. Each call does a bounded amount of paced work, and a later one continues it.
 *
 * <p>Invariant: a pack is deleted only once it is sealed and holds no indexed record. Thread-safe.
 */
public final class PackRewriter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackRewriter.class);
  private static final long RECLAIM_STEP_BYTE_COUNT = 256 << 20;

  private static final long DELETION_STEP_SECONDS = 8;
  private static final long COPY_BYTES_PER_SECOND = 64 << 20;

  private final BlobIndex index;
  private final PackDeleter deleter;
  private final FileStore fileStore;

  private final LongSupplier freeByteCount;
  private final PackAppender survivorAppender;
  private final PackAppender largePackAppender;
  private final List<OpenPacks> appenders = new ArrayList<>();
  private final RateLimiter copyLimiter = new RateLimiter(COPY_BYTES_PER_SECOND);
  private RateLimiter deletionLimiter =
      new RateLimiter(PackSelection.MIN_DELETION_BYTES_PER_SECOND);

  PackRewriter(PackDirectory directory, List<OpenPacks> writers, LongSupplier freeByteCount)
      throws IOException {

    this.freeByteCount = freeByteCount;
    index = directory.index();
    deleter = directory.deleter();
    fileStore = Files.getFileStore(directory.getPath());
    survivorAppender =
        new PackAppender(
            directory, BlobDisk.SHARED_PACK_BYTE_COUNT, Caching.PAGE_CACHE, Urgency.BACKGROUND);
    largePackAppender =
        new PackAppender(
            directory, BlobDisk.LARGE_PACK_BYTE_COUNT, Caching.DIRECT, Urgency.BACKGROUND);
    appenders.addAll(writers);
    appenders.addAll(List.of(survivorAppender, largePackAppender));
  }

  /** Deletes the packs that {@link PackSelection#selectGarbage} returns, and punches holes. */
  public synchronized void reclaimSpace(boolean isThorough) {
    List<PackUsage> allPacks = index.listPacks();
    long freeBytes = freeByteCount.getAsLong();
    boolean isShortOfSpace = PackSelection.countGarbageBytes(allPacks) > freeBytes;
    List<PackUsage> packs = PackSelection.selectGarbage(allPacks, isThorough || isShortOfSpace);
    long deletionRate = PackSelection.computeDeletionRate(packs, allPacks, freeBytes);
    deletionLimiter = new RateLimiter(deletionRate);
    long stepByteCount = DELETION_STEP_SECONDS * deletionRate;
    punchHoles(allPacks, stepByteCount);
    long copyBudget = RECLAIM_STEP_BYTE_COUNT;
    long deletionBudget = stepByteCount;
    for (PackUsage usage : packs) {
      if (copyBudget > 0 && deletionBudget > 0) {
        boolean isLarge = usage.getByteCount() > 2L * BlobDisk.SHARED_PACK_BYTE_COUNT;
        copyBudget -= emptyPack(usage, isLarge ? largePackAppender : survivorAppender, copyBudget);
        deletionBudget -= usage.getByteCount() + usage.punchableByteCount();
      }
    }
  }

  /** Seals every open pack. */
  @Override
  public synchronized void close() throws IOException {
    for (OpenPacks appender : appenders) {
      appender.close();
    }
  }

  /** Frees the oldest punchable records, except in packs that are deleted whole. */
  private void punchHoles(List<PackUsage> packs, long maxByteCount) {
    long remainingByteCount = maxByteCount;
    for (PackUsage usage :
        packs.stream()
            .filter(pack -> pack.punchableByteCount() > 0 && pack.liveBlobCount() > 0)
            .sorted(Comparator.comparingLong(PackUsage::punchableNanos).reversed())
            .toList()) {
      List<DeletedRecord> records =
          index.listPunchableRecords(usage.pack()).stream()
              .filter(deleted -> !deleter.isPinned(deleted.record()))
              .toList();
      for (List<DeletedRecord> batch :
          BlobBatches.splitBlobs(records, DeletedRecord::getByteCount)) {
        if (remainingByteCount <= 0) {
          return;
        }
        index.removePunchableRecords(usage.pack(), batch, freeRecords(usage.pack(), batch));
        remainingByteCount -= batch.stream().mapToLong(DeletedRecord::getByteCount).sum();
      }
    }
  }

  private boolean freeRecords(PackFile pack, List<DeletedRecord> records) {
    try {
      return deleter.freeRecords(
          pack, records.stream().map(DeletedRecord::record).toList(), deletionLimiter);
    } catch (IOException e) {
      LOGGER.warn("Cannot punch holes in pack {}: {}", pack.path(), e.toString());
      return false;
    }
  }

  /** Returns the bytes moved. Stops early once they reach {@code maxByteCount}. */
  private long emptyPack(PackUsage usage, PackAppender target, long maxByteCount) {
    PackFile pack = usage.pack();
    try {
      for (OpenPacks appender : appenders) {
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
      if (index.hasLiveBlobs(pack)) {
        // Appends diluted its garbage after its selection, and it has settled.
        return movedByteCount;
      }
      deleter.deletePack(pack, usage.getByteCount() + usage.punchableByteCount(), deletionLimiter);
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
                      record.header(), output -> record.copyContent(channel::read, output), record))
              .toList());
    }
    return byteCount;
  }
}
