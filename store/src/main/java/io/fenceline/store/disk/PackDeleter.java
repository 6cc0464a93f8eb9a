package io.fenceline.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Deletes packs and frees their blocks in pieces, because a device that discards them delays fsyncs
 * by about a millisecond for each MiB. Thread-safe.
 */
final class PackDeleter {
  private static final long PIECE_BYTE_COUNT = 1 << 20;

  private final Map<PackFile, Integer> readerCounts = new ConcurrentHashMap<>();

  /** Keeps a pack whole for a reader that opens it before it closes the result. */
  Closeable pinPack(PackFile pack) {
    readerCounts.merge(pack, 1, Integer::sum);
    return () -> readerCounts.computeIfPresent(pack, (_, count) -> count == 1 ? null : count - 1);
  }

  void deletePack(PackFile pack, RateLimiter byteLimiter) throws IOException {
    try (FileChannel channel =
        FileChannel.open(pack.path(), StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
      // Truncation would also destroy the content under another hard link.
      boolean isLastLink = Files.getAttribute(pack.path(), "unix:nlink").equals(1);
      Files.delete(pack.path());
      for (long size = channel.size();
          isLastLink && size > 0 && !readerCounts.containsKey(pack);
          size -= PIECE_BYTE_COUNT) {
        byteLimiter.acquirePermits(Math.min(size, PIECE_BYTE_COUNT));
        channel.truncate(Math.max(0, size - PIECE_BYTE_COUNT));
      }
    }
  }
}
