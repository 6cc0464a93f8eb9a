package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.disk.PacedDisk;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.transport.Payload;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies blobs while their packs are rewritten. Thread-safe. */
public final class PackReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackReader.class);

  private final BlobIndex index;
  private final SettledPacks settledPacks;
  private final PackDeleter deleter;
  private final PacedDisk disk;
  private final PagePool pages;

  /** They stay indexed until they are replaced, because an I/O error can be temporary. */
  private final Set<PackRecord> unreadableRecords = ConcurrentHashMap.newKeySet();

  private final Set<BlobId> suspectBlobIds = ConcurrentHashMap.newKeySet();

  PackReader(PackDirectory directory, PagePool pages) {
    this.pages = pages;
    disk = directory.disk();
    index = directory.index();
    settledPacks = directory.settledPacks();
    deleter = directory.deleter();
  }

  /**
   * Returns the copy's size and checksum as one number, or {@link FindBlobs#NO_COPY} if it is
   * absent, or its lookup or its last verification met an I/O error.
   */
  public long getFingerprint(BlobId blobId) {
    PackRecord record;
    try {
      record = settledPacks.findRecord(blobId);
    } catch (FencelineException _) {
      return FindBlobs.NO_COPY;
    }
    if (record == null || unreadableRecords.contains(record)) {
      return FindBlobs.NO_COPY;
    }
    RecordHeader header = record.header();
    return ((long) header.byteCount() << Integer.SIZE) | Integer.toUnsignedLong(header.checksum());
  }

  /**
   * Deletes an intact copy that does not have the hash of {@code blob}, and returns whether it did.
   */
  public boolean discardOtherContent(BlobRef blob) {
    PackRecord record = settledPacks.findRecord(blob.blobId());
    return record != null
        && readVerifiedContent(blob.blobId())
            .filter(content -> !ContentHash.of(content).equals(blob.contentHash()))
            .isPresent()
        && removeRecord(record);
  }

  /** Returns the blob's unverified content, which is read from disk only as it is sent. */
  public Optional<Payload> findContent(BlobId blobId) {
    return Optional.ofNullable(settledPacks.findRecord(blobId))
        .map(
            record -> streamRanges(record, List.of(new ByteRange(0, record.header().byteCount()))));
  }

  /** As {@link #findContent}, for the concatenation of {@code ranges}. */
  public Optional<Payload> findRanges(BlobId blobId, List<ByteRange> ranges) {
    return Optional.ofNullable(settledPacks.findRecord(blobId))
        .map(record -> streamRanges(record, ranges));
  }

  /** Returns the blob's content if it is present, is readable and matches its checksum. */
  public Optional<byte[]> readVerifiedContent(BlobId blobId) {
    PackRecord record = settledPacks.findRecord(blobId);
    if (record == null) {
      return Optional.empty();
    }
    try (var _ = deleter.pinRecord(record)) {
      byte[] content = record.readContent(disk);
      unreadableRecords.remove(record);
      return RecordHeader.computeChecksum(ByteBuffer.wrap(content)) == record.header().checksum()
          ? Optional.of(content)
          : Optional.empty();
    } catch (IOException _) {
      boolean hasMoved = !record.equals(settledPacks.findRecord(blobId));
      return hasMoved ? readVerifiedContent(blobId) : Optional.empty();
    }
  }

  /**
   * Deletes a copy that does not match its checksum, and marks one that cannot be read. Returns
   * whether it did either.
   */
  public boolean detectDamage(BlobId blobId) {
    PackRecord record = settledPacks.findRecord(blobId);
    if (record == null) {
      return false;
    }
    try (var _ = deleter.pinRecord(record)) {
      boolean isIntact = record.isIntact(disk);
      unreadableRecords.remove(record);
      return !isIntact && removeRecord(record);
    } catch (IOException e) {
      if (!record.equals(settledPacks.findRecord(blobId))) {
        return detectDamage(blobId);
      }
      LOGGER.warn("Cannot read {}: {}", record.pack().path(), e.toString());
      return unreadableRecords.add(record);
    }
  }

  /** Returns the blobs whose transfer to a reader has failed since the last call. */
  public List<BlobId> takeSuspectBlobIds() {
    List<BlobId> blobIds = List.copyOf(suspectBlobIds);
    blobIds.forEach(suspectBlobIds::remove);
    return blobIds;
  }

  /** Returns whether finding the blob reads a file. */
  public boolean isSettled(BlobId blobId) {
    return index.findRecord(blobId) == null && settledPacks.isSettled(blobId);
  }

  private boolean removeRecord(PackRecord record) {
    return settledPacks.changeBlob(record.header().blobId(), () -> index.removeRecord(record));
  }

  PackRecord requireRecord(BlobId blobId) {
    PackRecord record = settledPacks.findRecord(blobId);
    if (record == null) {
      throw new FencelineException(
          ErrorCode.BLOB_NOT_FOUND, "The store has no copy of blob " + blobId);
    }
    return record;
  }

  byte[] readRange(PackRecord record, ByteRange range) {
    var output = new ByteArrayOutputStream(range.byteCount());
    try {
      copyRanges(record, List.of(range), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private Payload streamRanges(PackRecord record, List<ByteRange> ranges) {
    int byteCount = ranges.stream().mapToInt(ByteRange::byteCount).sum();
    return Payload.ofSource(byteCount, output -> copyRanges(record, ranges, output));
  }

  private void copyRanges(PackRecord record, List<ByteRange> ranges, OutputStream output)
      throws IOException {
    PagedContent content =
        record.header().isLarge() ? pages.retainCachedBlob(record.header()) : null;
    if (content == null) {
      copyStoredRanges(record, ranges, output);
      return;
    }
    try (Closeable _ = content::releaseMemory) {
      PackRecord.copyRanges(content::read, content.getByteCount(), ranges, output);
    }
  }

  /** Follows a blob that has moved. A deleted one reads as zeros, which fail the reader's hash. */
  private void copyStoredRanges(PackRecord record, List<ByteRange> ranges, OutputStream output)
      throws IOException {
    try (var _ = deleter.pinRecord(record);
        FileChannel channel = record.pack().openForReading()) {
      record.copyRanges(channel::read, ranges, output);
    } catch (NoSuchFileException _) {
      PackRecord current = settledPacks.findRecord(record.header().blobId());
      if (current == null || current.equals(record) || !current.header().equals(record.header())) {
        for (ByteRange range : ranges) {
          output.write(new byte[range.byteCount()]);
        }
      } else {
        copyRanges(current, ranges, output);
      }
    } catch (IOException e) {
      suspectBlobIds.add(record.header().blobId());
      throw e;
    }
  }
}
