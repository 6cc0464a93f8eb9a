package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.disk.PacedDisk.Caching;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header before each blob in a pack file, as specified in docs/formats/store.md.
 *
 * @param checksum the CRC-32C of the blob's content
 */
record RecordHeader(BlobId blobId, int byteCount, int checksum) {
  static final int MAX_BYTE_COUNT = 1_024;
  private static final int FIXED_BYTE_COUNT = 42;

  /** A smaller blob shares its fsync with others, and would waste too much in padding. */
  static final int MIN_LARGE_BYTE_COUNT = 256 << 10;

  boolean isLarge() {
    return byteCount >= MIN_LARGE_BYTE_COUNT;
  }

  /** Every worker reads a new segment, whereas two of a result's three copies are seldom read. */
  Caching selectCaching() {
    return isLarge() && !blobId.groupId().equals(GroupId.CATALOG)
        ? Caching.DIRECT
        : Caching.PAGE_CACHE;
  }

  /** Refuses an id that does not fit in a header. */
  static void checkBlobId(BlobId blobId) {
    int resourceByteCount = blobId.resource().getBytes(StandardCharsets.UTF_8).length;
    if (FIXED_BYTE_COUNT + resourceByteCount > MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A blob's resource has %d bytes; the limit is %d"
              .formatted(resourceByteCount, MAX_BYTE_COUNT - FIXED_BYTE_COUNT));
    }
  }

  /** Encodes the header. It starts with {@code packId}, by which a scan finds it after damage. */
  byte[] encode(long packId) {
    byte[] resource = blobId.resource().getBytes(StandardCharsets.UTF_8);
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTE_COUNT + resource.length);
    buffer.putLong(packId).putChar((char) resource.length).put(resource);
    buffer.putInt(blobId.groupId().index()).putLong(blobId.fenceToken()).putLong(blobId.part());
    buffer.putInt(byteCount).putInt(checksum);
    return buffer.putInt(computeChecksum(buffer.slice(0, buffer.position()))).array();
  }

  /**
   * Reads the header at the start of {@code buffer}. Returns null unless an intact one is there.
   */
  static @Nullable RecordHeader decode(ByteBuffer buffer, long packId) {
    if (buffer.limit() < FIXED_BYTE_COUNT || buffer.getLong() != packId) {
      return null;
    }
    byte[] resource = new byte[buffer.getChar()];
    if (buffer.limit() < FIXED_BYTE_COUNT + resource.length) {
      return null;
    }
    buffer.get(resource);
    var blobId =
        new BlobId(
            new GroupId(buffer.getInt()),
            new String(resource, StandardCharsets.UTF_8),
            buffer.getLong(),
            buffer.getLong());
    var header = new RecordHeader(blobId, buffer.getInt(), buffer.getInt());
    return computeChecksum(buffer.slice(0, buffer.position())) == buffer.getInt() ? header : null;
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
