package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the records of old packs out of the {@link BlobIndex}. A pack is <i>settled</i> while a
 * {@link PackIndexFile} lists its blobs, and otherwise <i>loaded</i>.
 *
 * <p>Invariant: a settled pack is sealed, has only committed blobs and does not change. Any change
 * to one of its blobs first loads it, and deletes its index file. Lookups take no lock, and find a
 * blob throughout both transitions. A failed read is not damage: a pack that cannot be loaded stays
 * settled, and the operation that needed it throws {@code UNAVAILABLE}. Thread-safe.
 */
public final class SettledPacks {
  private static final Logger LOGGER = LoggerFactory.getLogger(SettledPacks.class);

  /** Called under the lock that {@link #changeBlob} takes. */
  public interface Listener {
    default void onSettled(SettledPack pack, List<BlobId> blobIds) {}

    /** Called while the blobs still count as settled. */
    default void onLoaded(SettledPack pack, List<BlobId> blobIds) {}
  }

  /**
   * {@code writeTime} is the wall time of the pack's last write, and {@code number} is never
   * reused.
   */
  public record SettledPack(
      int number, long writeTime, long liveByteCount, Set<GroupId> groupIds) {}

  private record Pack(PackIndexFile indexFile, int blobCount, SettledPack description) {}

  private final BlobIndex index;
  private final SettledBlobTable table = new SettledBlobTable();

  /** By a number that rises with each settlement. */
  private final NavigableMap<Integer, Pack> packs = new ConcurrentSkipListMap<>();

  private final Set<Integer> unreadablePackNumbers = new HashSet<>();
  private final AtomicInteger nextPackNumber = new AtomicInteger();
  private final Map<GroupId, Long> initialFenceTokens = new HashMap<>();
  private final LongAdder lostBlobCount = new LongAdder();
  private volatile Listener listener = new Listener() {};
  private volatile long loadCount;

  SettledPacks(BlobIndex index) {
    this.index = index;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public int getBlobCount() {
    return table.getBlobCount();
  }

  /** Reads no file. */
  public boolean isSettled(BlobId blobId) {
    return table.findLocation(blobId) != null;
  }

  /** Returns the greatest fence tokens of the blobs that were settled at the start. */
  public synchronized Map<GroupId, Long> getInitialFenceTokens() {
    return Map.copyOf(initialFenceTokens);
  }

  /**
   * Returns the blobs whose index files and packs were both found damaged or unreadable since the
   * last call.
   */
  public long takeLostBlobCount() {
    return lostBlobCount.sumThenReset();
  }

  /** Runs {@code change} while the blob's pack, if it has one, is loaded and cannot settle. */
  public synchronized <R> R changeBlob(BlobId blobId, Supplier<R> change) {
    SettledBlobTable.Location location = table.findLocation(blobId);
    if (location != null) {
      loadPack(location.packNumber());
    }
    return change.get();
  }

  /** Settles the packs that have been idle for longest, until few enough blobs are loaded. */
  public void settlePacks(long maxLoadedCount, Predicate<BlobId> isCommitted) {
    if (index.getBlobIds().size() <= maxLoadedCount) {
      return;
    }
    List<PackUsage> candidates = new ArrayList<>(index.listPacks());
    candidates.sort(Comparator.comparingLong(PackUsage::idleNanos).reversed());
    for (PackUsage usage : candidates) {
      if (index.getBlobIds().size() > maxLoadedCount && PackSelection.canSettle(usage)) {
        try {
          settlePack(usage, isCommitted);
        } catch (IOException e) {
          LOGGER.warn("Cannot write the index of {}: {}", usage.pack().path(), e.toString());
          return;
        }
      }
    }
  }

  public List<SettledPack> listPacks() {
    return packs.values().stream().map(Pack::description).toList();
  }

  /** Call it before listing the loaded blobs. Both then cover all blobs that stay on the disk. */
  public Cursor openCursor() {
    return new Cursor();
  }

  /** Takes packs from their index files at the start, and returns those that must be scanned. */
  List<PackFile> restorePacks(List<PackFile> allPacks) {
    table.reserveCapacity(
        allPacks.parallelStream()
            .map(PackIndexFile::new)
            .mapToInt(PackIndexFile::estimateBlobCount)
            .sum());
    return allPacks.parallelStream().filter(pack -> !restorePack(pack)).toList();
  }

  private boolean restorePack(PackFile pack) {
    var indexFile = new PackIndexFile(pack);
    if (!indexFile.exists()) {
      return false;
    }
    try {
      PackIndexFile.Summary summary = indexFile.readSummary();
      if (addPack(indexFile, summary) != null) {
        index.addSettledPack(summary.usage());
        recordFenceTokens(summary);
        return true;
      }
    } catch (IOException e) {
      LOGGER.warn("Scanning {} instead of its index: {}", pack.path(), e.toString());
    }
    deleteIndex(indexFile);
    return false;
  }

  private static void deleteIndex(PackIndexFile indexFile) {
    try {
      indexFile.deleteFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the record of a loaded or a settled blob. */
  @Nullable PackRecord findRecord(BlobId blobId) {
    while (true) {
      long oldLoadCount = loadCount;
      PackRecord record = index.findRecord(blobId);
      SettledBlobTable.Location location = record == null ? table.findLocation(blobId) : null;
      if (location != null) {
        record = readRecord(location);
      }
      if (record != null && record.header().blobId().equals(blobId)) {
        return record;
      }
      if (loadCount == oldLoadCount && (location == null || record != null)) {
        return null;
      }
    }
  }

  /** As {@link #findRecord}, without reading a file. It may mistake a blob for an equal hash. */
  boolean containsBlob(BlobId blobId) {
    long oldLoadCount = loadCount;
    return index.findRecord(blobId) != null
        || isSettled(blobId)
        || (loadCount != oldLoadCount && containsBlob(blobId));
  }

  /** As {@link BlobIndex#putRecord}. A new blob waits for no lock. */
  void putRecord(PackRecord record, @Nullable PackRecord original) {
    BlobId blobId = record.header().blobId();
    if (containsBlob(blobId)) {
      changeBlob(blobId, () -> index.putRecord(record, original));
    } else {
      index.putRecord(record, original);
    }
  }

  /** Returns null once the pack is loaded, as it is if its index file is damaged. */
  private @Nullable PackRecord readRecord(SettledBlobTable.Location location) {
    Pack pack = packs.get(location.packNumber());
    try {
      return pack == null ? null : pack.indexFile().readRecord(location.entryOffset());
    } catch (IOException _) {
      loadPack(location.packNumber());
      return null;
    }
  }

  private void settlePack(PackUsage usage, Predicate<BlobId> isCommitted) throws IOException {
    if (!index.isUnchangedAndLoaded(usage)) {
      return;
    }
    List<PackRecord> records = index.listRecords(usage.pack());
    List<BlobId> blobIds = listBlobIds(records);
    if (!blobIds.stream().allMatch(isCommitted)) {
      return;
    }
    var indexFile = new PackIndexFile(usage.pack());
    try {
      PackIndexFile.Summary summary = indexFile.writeDraft(usage, records);
      synchronized (this) {
        if (index.isUnchangedAndLoaded(usage) && blobIds.stream().allMatch(isCommitted)) {
          indexFile.publishDraft();
          SettledPack pack = addPack(indexFile, summary);
          if (pack != null) {
            index.unloadPack(usage.pack(), records);
            listener.onSettled(pack, blobIds);
          } else {
            indexFile.deleteFile();
          }
        }
      }
    } finally {
      indexFile.deleteDraft();
    }
  }

  /** Returns null if a blob's hash collides with a settled one. */
  private @Nullable SettledPack addPack(PackIndexFile indexFile, PackIndexFile.Summary summary) {
    var pack =
        new SettledPack(
            nextPackNumber.getAndIncrement(),
            indexFile.pack().path().toFile().lastModified() * Times.MILLISECOND,
            summary.usage().liveByteCount(),
            Set.copyOf(summary.maxFenceTokens().keySet()));
    packs.put(pack.number(), new Pack(indexFile, summary.hashes().length, pack));
    if (!table.addBlobs(pack.number(), summary)) {
      packs.remove(pack.number());
      return null;
    }
    return pack;
  }

  private synchronized void recordFenceTokens(PackIndexFile.Summary summary) {
    summary
        .maxFenceTokens()
        .forEach((group, token) -> initialFenceTokens.merge(group, token, Math::max));
  }

  /** Does nothing if the pack is no longer settled. */
  public synchronized void loadPack(int packNumber) {
    Pack pack = packs.get(packNumber);
    if (pack == null) {
      return;
    }
    List<PackRecord> records;
    try {
      records = readRecords(packNumber, pack);
      pack.indexFile().deleteFile();
    } catch (IOException e) {
      Path path = pack.indexFile().pack().path();
      if (unreadablePackNumbers.add(packNumber)) {
        LOGGER.error("Cannot load {}: {}", path, e.toString());
        lostBlobCount.add(pack.blobCount());
      }
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot read %s: %s".formatted(path, e), e);
    }
    unreadablePackNumbers.remove(packNumber);
    List<BlobId> blobIds = listBlobIds(records);
    index.loadPack(pack.indexFile().pack(), records);
    listener.onLoaded(pack.description(), blobIds);
    loadCount++;
    if (records.size() == pack.blobCount()) {
      blobIds.forEach(blobId -> table.removeBlob(SettledBlobTable.computeHash(blobId)));
    } else {
      table.removePack(packNumber);
      lostBlobCount.add(pack.blobCount() - records.size());
    }
    packs.remove(packNumber);
  }

  private List<PackRecord> readRecords(int packNumber, Pack pack) throws IOException {
    try {
      return pack.indexFile().readRecords();
    } catch (IOException _) {
      try {
        return scanRecords(packNumber, pack);
      } catch (NoSuchFileException _) {
        return List.of();
      }
    }
  }

  /** Returns the last record of each blob that the table has for the pack. */
  private List<PackRecord> scanRecords(int packNumber, Pack pack) throws IOException {
    Map<BlobId, PackRecord> records = new LinkedHashMap<>();
    PackFile file = pack.indexFile().pack();
    PackFile.Scan scan = file.scanRecords();
    for (PackRecord record : scan.records()) {
      SettledBlobTable.Location location = table.findLocation(record.header().blobId());
      if (location != null && location.packNumber() == packNumber) {
        records.put(record.header().blobId(), record);
      }
    }
    if (!scan.isComplete() && records.size() < pack.blobCount()) {
      throw new IOException("A part of the file is unreadable");
    }
    LOGGER.warn("Scanned {} instead of its index", file.path());
    return List.copyOf(records.values());
  }

  private static List<BlobId> listBlobIds(List<PackRecord> records) {
    return records.stream().map(record -> record.header().blobId()).toList();
  }

  /**
   * Lists the settled blobs a pack at a time, including those that settle meanwhile. If a pack has
   * been loaded meanwhile, it ends with all loaded blobs. Not thread-safe.
   */
  public final class Cursor {
    private final Set<Integer> unreadPackNumbers = new TreeSet<>();
    private long listedLoadCount = loadCount;
    private int lastPackNumber = -1;
    private boolean isFinished;

    /**
     * Returns the next blobs, or none after the last. A pack that cannot be read is tried again by
     * each call after the last of the others.
     */
    public List<BlobId> readBlobIds() {
      for (Map.Entry<Integer, Pack> next; (next = findNextPack()) != null; ) {
        lastPackNumber = next.getKey();
        List<BlobId> blobIds = readPack(lastPackNumber);
        if (!blobIds.isEmpty()) {
          return blobIds;
        }
      }
      for (int packNumber : List.copyOf(unreadPackNumbers)) {
        List<BlobId> blobIds = readPack(packNumber);
        if (!blobIds.isEmpty()) {
          return blobIds;
        }
      }
      synchronized (SettledPacks.this) {
        if (findNextPack() != null) {
          return readBlobIds();
        }
        boolean listsLoadedBlobs = !isFinished && loadCount != listedLoadCount;
        listedLoadCount = loadCount;
        isFinished = !hasUnreadPacks();
        return listsLoadedBlobs ? List.copyOf(index.getBlobIds()) : List.of();
      }
    }

    public boolean hasUnreadPacks() {
      return !unreadPackNumbers.isEmpty();
    }

    /** Returns the settled blobs that remain, and at least 1 unless it has listed all. */
    public long countRemainingBlobs() {
      synchronized (SettledPacks.this) {
        isFinished |= findNextPack() == null && !hasUnreadPacks() && loadCount == listedLoadCount;
        return isFinished
            ? 0
            : Math.max(
                1,
                Stream.concat(
                        packs.tailMap(lastPackNumber, false).values().stream(),
                        unreadPackNumbers.stream()
                            .flatMap(number -> Stream.ofNullable(packs.get(number))))
                    .mapToLong(Pack::blobCount)
                    .sum());
      }
    }

    /** Returns no blob if the pack is loaded or unreadable. */
    private List<BlobId> readPack(int packNumber) {
      unreadPackNumbers.remove(packNumber);
      Pack pack = packs.get(packNumber);
      try {
        return pack == null ? List.of() : listBlobIds(pack.indexFile().readRecords());
      } catch (IOException _) {
        try {
          loadPack(packNumber);
        } catch (FencelineException _) {
          unreadPackNumbers.add(packNumber);
        }
        return List.of();
      }
    }

    private Map.@Nullable Entry<Integer, Pack> findNextPack() {
      return isFinished ? null : packs.higherEntry(lastPackNumber);
    }
  }
}
