package io.fenceline.worker.memory;

import io.fenceline.core.segment.DiskSpace;
import java.nio.file.Path;

/** Opens host caches in a test's directory. */
public final class TestHostCaches {
  static final DiskSpace AMPLE_SPACE = new DiskSpace(1L << 40, 1L << 39);

  private TestHostCaches() {}

  public static HostCache openCache(Path path, long maxByteCount) {
    return openCache(path, maxByteCount, false);
  }

  public static HostCache openCache(Path path, long maxByteCount, boolean hasOtherHosts) {
    return new HostCache(
        new HostCache.Settings(
            path, maxByteCount, 1, () -> AMPLE_SPACE, System::currentTimeMillis, hasOtherHosts));
  }

  /** Returns a cache without a directory, as on a system that has no /dev/shm. */
  public static HostCache openUnavailableCache() {
    return openCache(Path.of("/dev/null/cache"), 1 << 30);
  }
}
