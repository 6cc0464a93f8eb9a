package io.fenceline.store.disk;

import io.fenceline.core.disk.LinuxCalls;
import io.fenceline.core.disk.PacedDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Frees the blocks of packs and of large records in pieces, because a device that discards them
 * delays fsyncs by about a millisecond for each MiB. Thread-safe.
 */
final class PackDeleter {
  private static final long PIECE_BYTE_COUNT = PacedDisk.PIECE_BYTE_COUNT;

  private final PacedDisk disk;
  private final Map<PackRecord, Integer> readerCounts = new ConcurrentHashMap<>();

  PackDeleter(PacedDisk disk) {
    this.disk = disk;
  }

  /** Keeps a record whole for a reader that opens its pack before it closes the result. */
  Closeable pinRecord(PackRecord record) {
    readerCounts.merge(record, 1, Integer::sum);
    return () -> readerCounts.computeIfPresent(record, (_, count) -> count == 1 ? null : count - 1);
  }

  boolean isPinned(PackRecord record) {
    return readerCounts.containsKey(record);
  }

  /** {@code storedByteCount} excludes the pack's holes, which cost nothing to free. */
  void deletePack(PackFile pack, long storedByteCount, RateLimiter byteLimiter) throws IOException {
    try (FileChannel channel =
        FileChannel.open(pack.path(), StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
      boolean isLastLink = isLastLink(pack);
      Files.delete(pack.path());
      long size = channel.size();
      long piecePermitCount = storedByteCount / Math.max(1, Math.ceilDiv(size, PIECE_BYTE_COUNT));
      for (; isLastLink && size > 0 && !isPinned(pack); size -= PIECE_BYTE_COUNT) {
        byteLimiter.acquirePermits(piecePermitCount);
        try (var _ = disk.startDiscard()) {
          channel.truncate(Math.max(0, size - PIECE_BYTE_COUNT));
        }
      }
    }
  }

  /**
   * Turns deleted records of {@code pack} into gaps, and returns false if it has another hard link.
   * A gap's header is durable before its content goes, so that no start indexes a corrupt copy.
   */
  boolean freeRecords(PackFile pack, List<PackRecord> records, RateLimiter byteLimiter)
      throws IOException {
    if (!isLastLink(pack)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(pack.path(), StandardOpenOption.WRITE)) {
      for (PackRecord record : records) {
        long offset = record.getHeaderOffset();
        var header = GapHeader.encode(pack.packId(), (int) (record.getEndOffset() - offset));
        while (header.hasRemaining()) {
          channel.write(header, offset + header.position());
        }
      }
      channel.force(false);
    }
    for (PackRecord record : records) {
      long end = record.getEndOffset() - record.getEndOffset() % PacedDisk.BLOCK_BYTE_COUNT;
      for (long offset = PacedDisk.alignUp(record.contentOffset());
          offset < end;
          offset += PIECE_BYTE_COUNT) {
        long byteCount = Math.min(PIECE_BYTE_COUNT, end - offset);
        byteLimiter.acquirePermits(byteCount);
        try (var _ = disk.startDiscard()) {
          LinuxCalls.punchHole(pack.path(), offset, byteCount);
        }
      }
    }
    return true;
  }

  private boolean isPinned(PackFile pack) {
    return readerCounts.keySet().stream().anyMatch(record -> record.pack().equals(pack));
  }

  /** Freeing blocks would also destroy the content under another hard link. */
  private static boolean isLastLink(PackFile pack) throws IOException {
    return Files.getAttribute(pack.path(), "unix:nlink").equals(1);
  }
}
