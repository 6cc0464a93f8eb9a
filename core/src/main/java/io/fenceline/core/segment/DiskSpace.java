package io.fenceline.core.segment;

import java.io.File;
import java.nio.file.Path;

/**
 * The state of a file system, which other nodes of the host may need for durable data. Caches yield
 * to them first, and spill files next.
 */
public record DiskSpace(long totalByteCount, long freeByteCount) {
  private static final long MAX_CACHE_MARGIN_BYTE_COUNT = 8L << 30;

  public static DiskSpace measure(Path directory) {
    File file = directory.toFile();
    return new DiskSpace(file.getTotalSpace(), file.getUsableSpace());
  }

  /** Returns the bytes that caches may add, or if negative, that they must free. */
  public long getCacheAllowance() {
    return freeByteCount - getCacheMargin();
  }

  /** Returns the bytes that spill files may add. */
  public long getSpillAllowance() {
    return freeByteCount - getCacheMargin() / 2;
  }

  private long getCacheMargin() {
    return Math.min(totalByteCount / 10, MAX_CACHE_MARGIN_BYTE_COUNT);
  }
}
