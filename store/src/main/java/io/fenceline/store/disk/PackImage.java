package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * A pack of stored blobs that exists only as a stream, for a copy elsewhere. Its content is read
 * from the disk in pieces and is unverified. Thread-safe.
 */
public final class PackImage {
  private static final int PIECE_BYTE_COUNT = 256 << 10;

  private final List<Supplier<byte[]>> pieces = new ArrayList<>();
  private final List<Integer> contentOffsets = new ArrayList<>();
  private int byteCount;

  /** Fails with {@code BLOB_NOT_FOUND} if the disk lacks one of the blobs. */
  public PackImage(PackReader reader, long packId, List<BlobId> blobIds) {
    for (BlobId blobId : blobIds) {
      PackRecord record = reader.requireRecord(blobId);
      byte[] header = record.header().encode(packId);
      pieces.add(() -> header);
      int contentByteCount = record.header().byteCount();
      for (int offset = 0; offset < contentByteCount; offset += PIECE_BYTE_COUNT) {
        var range = new ByteRange(offset, Math.min(PIECE_BYTE_COUNT, contentByteCount - offset));
        pieces.add(() -> reader.readRange(record, range));
      }
      contentOffsets.add(byteCount + header.length);
      byteCount += header.length + contentByteCount;
    }
  }

  /**
   * Passes on the blobs of a pack's bytes that match their checksums, up to a damaged header.
   * Returns whether the whole pack is intact.
   */
  public static boolean readBlobs(byte[] pack, long packId, BiConsumer<BlobId, byte[]> consumer) {
    boolean isIntact = true;
    for (ByteBuffer remaining = ByteBuffer.wrap(pack);
        remaining.hasRemaining();
        remaining = remaining.slice()) {
      RecordHeader header = RecordHeader.decode(remaining, packId);
      if (header == null || header.byteCount() > remaining.remaining()) {
        return false;
      }
      byte[] content = new byte[header.byteCount()];
      remaining.get(content);
      if (RecordHeader.computeChecksum(ByteBuffer.wrap(content)) == header.checksum()) {
        consumer.accept(header.blobId(), content);
      } else {
        isIntact = false;
      }
    }
    return isIntact;
  }

  public int getByteCount() {
    return byteCount;
  }

  public List<Integer> getContentOffsets() {
    return Collections.unmodifiableList(contentOffsets);
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes only an Enumeration.
  public InputStream openStream() {
    Iterator<Supplier<byte[]>> remaining = pieces.iterator();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return remaining.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(remaining.next().get());
          }
        }) {
      // The superclass would read all the remaining pieces in order to close them.
      @Override
      public void close() {}
    };
  }
}
