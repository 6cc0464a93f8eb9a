package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.transport.Ack;
import io.fenceline.rpc.transport.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The blobs in one directory of pack files.
 *
 * <p>Deletions are not logged: a blob whose pack still exists reappears after a restart, and its
 * group declares it dead again. Thread-safe, but an interrupt fails the writes that share a pack.
 */
public final class BlobDisk implements Closeable {
  /** Left free for rewriting packs, and for other nodes' logs on the same file system. */
  private static final long RESERVED_BYTE_COUNT = 256 << 20;

  private final BlobIndex index = new BlobIndex();
  private final PackAppender appender;
  private final PackAppender survivorAppender;
  private final FileStore fileStore;
  private final long capacityByteCount;
  private final Map<BlobId, CompletableFuture<Ack>> activeWrites = new ConcurrentHashMap<>();

  private BlobDisk(Path directory, long capacityByteCount) throws IOException {
    this.capacityByteCount = capacityByteCount;
    appender = new PackAppender(directory, index);
    survivorAppender = new PackAppender(directory, index);
    fileStore = Files.getFileStore(directory);
  }

  /** Opens or creates {@code directory}, and indexes the blobs in it. */
  public static BlobDisk open(Path directory, long capacityByteCount) throws IOException {
    DurableFiles.createDirectories(directory);
    var disk = new BlobDisk(directory, capacityByteCount);
    for (PackFile pack : PackFile.listPacks(directory)) {
      disk.indexPack(pack);
    }
    DurableFiles.syncPath(directory);
    return disk;
  }

  /** Returns once {@code content} is durable. Writing the same blob again changes nothing. */
  public void writeBlob(BlobId blobId, byte[] content) {
    var ownWrite = new CompletableFuture<Ack>();
    CompletableFuture<Ack> otherWrite;
    while ((otherWrite = activeWrites.putIfAbsent(blobId, ownWrite)) != null) {
      otherWrite.join();
    }
    try {
      if (!hasEqualCopy(blobId, content)) {
        checkFreeSpace(content.length);
        var header =
            new RecordHeader(
                blobId, content.length, RecordHeader.computeChecksum(ByteBuffer.wrap(content)));
        appender.appendBlobs(List.of(new PackAppender.Entry(header, content)));
      }
    } catch (IOException e) {
      checkFreeSpace(content.length);
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot write blob %s: %s".formatted(blobId, e), e);
    } finally {
      activeWrites.remove(blobId);
      ownWrite.complete(Ack.INSTANCE);
    }
  }

  /** Returns the blob's unverified content, which is read from disk only as it is sent. */
  public Optional<Payload> findContent(BlobId blobId) {
    return Optional.ofNullable(index.findRecord(blobId))
        .map(record ->
            Payload.ofSource(record.header().byteCount(), output -> copyContent(record, output)));
  }

  /** Returns the blob's content if it is present and matches its checksum. */
  public Optional<byte[]> readVerifiedContent(BlobId blobId) {
    PackRecord record = index.findRecord(blobId);
    if (record == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(record.readContent())
          .filter(content ->
              RecordHeader.computeChecksum(ByteBuffer.wrap(content)) == record.header().checksum());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the blob and returns true if its content does not match its checksum. */
  public boolean deleteIfCorrupt(BlobId blobId) {
    PackRecord record = index.findRecord(blobId);
    try {
      return record != null && !record.isIntact() && index.removeRecord(record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the blob. {@link #reclaimSpace} frees its bytes. */
  public void deleteBlob(BlobId blobId) {
    // Excludes the rewrite of a pack, which would index the blob again.
    synchronized (survivorAppender) {
      PackRecord record = index.findRecord(blobId);
      if (record != null) {
        index.removeRecord(record);
      }
    }
  }

  /** Rewrites or deletes each pack in which garbage is at least {@code minGarbageFraction}. */
  public synchronized void reclaimSpace(double minGarbageFraction) {
    try {
      for (PackFile pack : index.listPacksWithGarbage(minGarbageFraction)) {
        appender.sealPack(pack);
        survivorAppender.sealPack(pack);
        if (!index.isPinned(pack)) {
          moveSurvivors(pack);
          Files.deleteIfExists(pack.path());
          index.removePack(pack);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a live view of the stored blobs' ids. */
  public Set<BlobId> getBlobIds() {
    return index.getBlobIds();
  }

  /** Returns the blob's size, or 0 if it is absent. */
  public int getByteCount(BlobId blobId) {
    PackRecord record = index.findRecord(blobId);
    return record == null ? 0 : record.header().byteCount();
  }

  /** Returns the content bytes on disk, including garbage that is not yet reclaimed. */
  public long getStoredByteCount() {
    return index.getStoredByteCount();
  }

  public int getFileCount() {
    return index.getPackCount();
  }

  public long getFreeByteCount() {
    try {
      return Math.max(
          0,
          Math.min(
              capacityByteCount - getStoredByteCount(),
              fileStore.getUsableSpace() - RESERVED_BYTE_COUNT));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    appender.sealPack();
    survivorAppender.sealPack();
  }

  private void indexPack(PackFile pack) throws IOException {
    // A killed process can leave complete records that exist only in the page cache.
    DurableFiles.syncPath(pack.path());
    index.pinPack(pack);
    for (PackRecord record : pack.scanRecords()) {
      PackRecord duplicate = index.findRecord(record.header().blobId());
      index.putRecord(record);
      if (duplicate != null && !record.isIntact()) {
        index.putRecord(duplicate);
      }
    }
    index.unpinPack(pack);
  }

  private boolean hasEqualCopy(BlobId blobId, byte[] content) {
    Optional<byte[]> existing = readVerifiedContent(blobId);
    if (existing.isPresent() && !Arrays.equals(existing.get(), content)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE, "Blob %s already exists with other content".formatted(blobId));
    }
    return existing.isPresent();
  }

  private void checkFreeSpace(int byteCount) {
    long freeByteCount = getFreeByteCount();
    if (byteCount > freeByteCount) {
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The disk is full: the blob has %d bytes and %d are free"
              .formatted(byteCount, freeByteCount));
    }
  }

  private void moveSurvivors(PackFile pack) throws IOException {
    synchronized (survivorAppender) {
      List<PackAppender.Entry> survivors = new ArrayList<>();
      for (PackRecord record : index.listRecords(pack)) {
        // The header keeps its checksum, so corrupt content stays detectable.
        survivors.add(new PackAppender.Entry(record.header(), record.readContent()));
      }
      survivorAppender.appendBlobs(survivors);
    }
  }

  /** Follows a blob that has moved. A deleted one reads as zeros, which fail the reader's hash. */
  private void copyContent(PackRecord record, OutputStream output) throws IOException {
    try (FileChannel channel = record.pack().openForReading()) {
      record.copyContent(channel, output);
    } catch (NoSuchFileException _) {
      PackRecord current = index.findRecord(record.header().blobId());
      if (current == null || current.equals(record) || !current.header().equals(record.header())) {
        output.write(new byte[record.header().byteCount()]);
      } else {
        copyContent(current, output);
      }
    }
  }
}
