package io.fenceline.raft.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Distinguishes a corrupt record header in RocksDB's write-ahead log from a torn last write.
 * RocksDB accepts both as the end of the log.
 */
final class WriteAheadLogs {
  private static final int BLOCK_BYTE_COUNT = 32 << 10;

  /** A masked CRC-32C of the type and payload (4 bytes), the length (2) and the type (1). */
  private static final int HEADER_BYTE_COUNT = 7;

  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int FULL_TYPE = 1;
  private static final int FIRST_TYPE = 2;

  private WriteAheadLogs() {}

  /** Throws {@link StorageException} if a complete write is at or after an invalid record. */
  static void verifyLogs(Path directory) {
    if (!Files.isDirectory(directory)) {
      return;
    }
    for (Path file : RaftDirectory.listFiles(directory)) {
      if (file.toString().endsWith(".log")) {
        verifyLog(file);
      }
    }
  }

  private static void verifyLog(Path file) {
    ByteBuffer log;
    try {
      log = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int offset = 0;
    while (isIntactRecord(log, offset)) {
      offset = getRecordEnd(log, offset);
      int remainingByteCount = BLOCK_BYTE_COUNT - offset % BLOCK_BYTE_COUNT;
      if (remainingByteCount < HEADER_BYTE_COUNT) {
        offset += remainingByteCount;
      }
    }
    // A last record with a corrupt length still has the checksum of the rest of the file.
    if (hasValidChecksum(log, offset, log.limit())
        || IntStream.range(offset + 1, log.limit() - HEADER_BYTE_COUNT)
            .anyMatch(laterOffset -> isWriteStart(log, laterOffset))) {
      throw new StorageException(
          "%s has a corrupt record at offset %d".formatted(file, offset), true, null);
    }
  }

  /** Later fragments do not count, because a torn write can persist them without its first. */
  private static boolean isWriteStart(ByteBuffer log, int offset) {
    int type = log.get(offset + TYPE_OFFSET);
    return (type == FULL_TYPE || type == FIRST_TYPE) && isIntactRecord(log, offset);
  }

  private static boolean isIntactRecord(ByteBuffer log, int offset) {
    return offset + HEADER_BYTE_COUNT <= log.limit()
        && hasValidChecksum(log, offset, getRecordEnd(log, offset));
  }

  private static int getRecordEnd(ByteBuffer log, int offset) {
    return offset + HEADER_BYTE_COUNT + Short.toUnsignedInt(log.getShort(offset + LENGTH_OFFSET));
  }

  private static boolean hasValidChecksum(ByteBuffer log, int offset, int endOffset) {
    if (endOffset > log.limit() || endOffset < offset + HEADER_BYTE_COUNT) {
      return false;
    }
    var checksum = new CRC32C();
    checksum.update(log.slice(offset + TYPE_OFFSET, endOffset - offset - TYPE_OFFSET));
    return Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8 == log.getInt(offset);
  }
}
